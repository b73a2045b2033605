# Large PostgreSQL transactions on few cores

## Problem

`TestMigrations -long` failed on 8 cores, which PostgreSQL, the load generator and eight nodes share. Reads were refused during the insert of 5 million
rows into an unmapped table, and the `UPDATE` of 500,000 rows (22 MB) delayed orders by 1.8 to 2.2 s.
