package resp

import "slices"

const (
	// minReferencedBytes is the size from which a value is sent from its batch instead of being copied.
	minReferencedBytes = 8 << 10
	// maxReferenceCount keeps the parts of one write within IOV_MAX.
	maxReferenceCount = 500
)

// valueReference is a value that belongs before byte offset of outputBuffer.data.
type valueReference struct {
	offset int
	value  []byte
}

// valueReferences are the large values that an outputBuffer omits from its data. They alias a job, so
// they exist only inside writeWithoutWaiting.
type valueReferences struct {
	references      []valueReference
	referencedBytes int
	parts           [][]byte
}

// appendLargeBulk is appendBulk for a value of at least minReferencedBytes.
func (w *replyWriter) appendLargeBulk(data, value []byte) []byte {
	o := w.output
	if !w.allowsReferences || len(o.references) == maxReferenceCount {
		return appendBulk(data, value)
	}
	data = appendNumber(data, '$', uint64(len(value)))
	o.references, o.referencedBytes = append(o.references, valueReference{offset: len(data), value: value}), o.referencedBytes+len(value)
	return append(data, "\r\n"...)
}

// truncateData withdraws the reply that began at offset.
func (o *outputBuffer) truncateData(offset int) {
	for last := len(o.references) - 1; last >= 0 && o.references[last].offset > offset; last-- {
		o.referencedBytes -= len(o.references[last].value)
		o.references = slices.Delete(o.references, last, last+1)
	}
	o.data = o.data[:offset]
}

// tryWriteReferences writes as much of the output as the socket takes, and leaves the rest in its data.
func (w *replyWriter) tryWriteReferences() error {
	o, start := w.output, 0
	for _, reference := range o.references {
		o.parts, start = append(o.parts, o.data[start:reference.offset], reference.value), reference.offset
	}
	o.parts = append(o.parts, o.data[start:])
	writtenCount, err := w.socket.TryWriteParts(o.parts)
	unwrittenCount := len(o.data) + o.referencedBytes - writtenCount
	o.memory.Resize(len(o.data) + unwrittenCount)
	o.data, o.writtenCount = slices.Grow(o.data, unwrittenCount), len(o.data)
	for _, part := range o.parts {
		o.data = append(o.data, part[min(writtenCount, len(part)):]...)
		writtenCount = max(writtenCount-len(part), 0)
	}
	clear(o.references)
	clear(o.parts)
	o.valueReferences = valueReferences{references: o.references[:0], parts: o.parts[:0]}
	return err
}
