# Loads in key order

**Problem.** `import --rate 0` of random prices reached 109,000 rows/s, and every store rewrote each row several times.
The target is 500,000 rows/s.
