# One short path from socket to reply

## Problem
With 500 TLS clients, each request has a packet to itself, and finds its connection out of the processor's cache.
