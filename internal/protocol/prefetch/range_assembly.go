//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func loadRange(address unsafe.Pointer, byteCount int)

// LoadLines starts to load the cache lines at each offset from base, and at the next three multiples of
// stride from there. It neither waits nor faults. Prefetches overlap only in a loop this tight (journal/hit-path.md).
//
//go:noescape
func LoadLines(base unsafe.Pointer, offsets []int, stride int)
