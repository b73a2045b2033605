# slow-leader
