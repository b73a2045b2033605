//go:build !amd64 && !arm64

package entrytable

import "unsafe"

func prefetchLines(unsafe.Pointer, []int, int) {}
