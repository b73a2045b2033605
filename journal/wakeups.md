# The wakeups of a lightly loaded node
