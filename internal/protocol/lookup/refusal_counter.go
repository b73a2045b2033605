package lookup

// RefusalCounter is a Reader that counts its refusals.
type RefusalCounter interface {
	CountRefusal(path string, code Code)
}

// CountRefusal adds one key of path, which the caller and not reader has refused, to the counters of reader.
func CountRefusal(reader Reader, path string, code Code) {
	if counter, isCounter := reader.(RefusalCounter); isCounter {
		counter.CountRefusal(path, code)
	}
}
