package stream

// SetMaxSpoolMemory replaces maxSpoolMemoryBytes until restore is called.
func SetMaxSpoolMemory(byteCount int) (restore func()) {
	previous := maxSpoolMemoryBytes
	maxSpoolMemoryBytes = byteCount
	return func() { maxSpoolMemoryBytes = previous }
}
