// Package freshpath is the Go client of a freshpath cluster.
//
// A Client routes each key to its cache, multiplexes concurrent calls over one connection per cache,
// and fails over to other caches and regions. A Session orders one user's reads and writes.
//
// The client trusts no delay: it counts the whole round trip as age, and checks the age again just
// before it returns, at Result.MeasuredAt. A Result that is not Degraded reflects every write acknowledged
// more than its path's budget before then.
package freshpath
