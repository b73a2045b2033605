package memoryfile

import "os"

// ReadStart returns the part of buffer that it has filled from the start of file, which is empty after an error. Like
// WriteAt, it does not wake the scheduler's monitor thread.
func ReadStart(file *os.File, buffer []byte) []byte {
	byteCount, isRead := tryReadStart(file.Fd(), buffer)
	if !isRead {
		byteCount, _ = file.ReadAt(buffer, 0)
	}
	return buffer[:byteCount]
}
