# The wakeups of a lightly loaded node

**Problem.** In the fleet shape, the 16 nodes without clients took 0.7 cores for 300 writes and 1,800 fills a second. A
member had 1,500 context switches a second for 65 entries.
