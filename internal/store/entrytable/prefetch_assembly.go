//go:build amd64 || arm64

package entrytable

import "unsafe"

// prefetchLines starts to load the cache line at each offset from base. It neither waits nor faults.
//
//go:noescape
func prefetchLines(base unsafe.Pointer, offsets []int)

// prefetchRecord does the same for address and the next three multiples of stride from it. The
// processor's own prefetcher continues a longer record.
//
//go:noescape
func prefetchRecord(address unsafe.Pointer, stride int)
