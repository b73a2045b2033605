# Range reads

## The problem

A cache knew single keys, so an application read lists as one large row, or from read replicas without a bound.

## A page is the value of its prefix

A range read is an ordinary batch whose header has the range. Routing, hedging, forwarding, delegation, floors,
labels, shedding and the read decision then apply unchanged.
