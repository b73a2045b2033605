# Comparing upstreams
