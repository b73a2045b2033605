"""The code that the scripts share. PYTHONPATH must contain the parent directory, and Python needs psycopg2 and redis."""
