//go:build !linux || !(amd64 || arm64)

package memoryfile

func tryWriteAt(uintptr, []byte, int64) bool { return false }

func tryReadStart(uintptr, []byte) (int, bool) { return 0, false }
