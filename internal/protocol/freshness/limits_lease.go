package freshness

import "time"

// LimitsLease is how long a watcher or an HTTP cache may call an answer fresh without hearing from a cache again. A
// change of the configuration waits that long after the caches have confirmed it (journal/limits-lease.md).
const LimitsLease = 5 * time.Second

// ApplyLease returns limits under which an answer of this age stays fresh for at most LimitsLease.
func (l Limits) ApplyLease(age time.Duration) Limits {
	if age < l.Budget-LimitsLease {
		l.Budget = age + LimitsLease
	}
	return l
}
