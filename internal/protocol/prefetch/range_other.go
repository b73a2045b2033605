//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func loadRange(unsafe.Pointer, int) {}

// LoadLines does nothing on this processor.
func LoadLines(unsafe.Pointer, []int, int) {}
