package sync

import "runtime"

func preemptSimulated() { runtime.PreemptSimulated() }
