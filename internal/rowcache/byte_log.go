package rowcache

import "github.com/betterfield/freshpath/internal/protocol/codec"

// logBlockBytes is the size of the buffers that a byteLog allocates, unless a value needs more.
const logBlockBytes = 32 << 10

// byteLog is a FIFO queue of buffers. Its bytes are never overwritten, so a slice of them outlives their release.
type byteLog struct {
	// The buffers are numbered from firstNumber, modulo 2^32.
	buffers     [][]byte
	firstNumber uint32
}

// logLocation refers to bytes of a byteLog without a pointer.
type logLocation struct{ bufferNumber, offset uint32 }

func (l *byteLog) getEndNumber() uint32 { return l.firstNumber + uint32(len(l.buffers)) }

// getLastLocation returns a location that precedes those of all later values.
func (l *byteLog) getLastLocation() logLocation {
	return logLocation{bufferNumber: l.getEndNumber() - 1}
}

// addBuffer keeps buffer, and returns its number.
func (l *byteLog) addBuffer(buffer []byte) uint32 {
	l.buffers = append(l.buffers, buffer)
	return l.getEndNumber() - 1
}

// addValues copies values, each with a length prefix. It must not follow addBuffer.
func (l *byteLog) addValues(values ...[]byte) logLocation {
	byteCount := 0
	for _, value := range values {
		byteCount += codec.CountUintBytes(len(value)) + len(value)
	}
	last := len(l.buffers) - 1
	if last < 0 || cap(l.buffers[last])-len(l.buffers[last]) < byteCount {
		l.buffers, last = append(l.buffers, make([]byte, 0, max(byteCount, logBlockBytes))), last+1
	}
	location := logLocation{bufferNumber: l.firstNumber + uint32(last), offset: uint32(len(l.buffers[last]))}
	for _, value := range values {
		l.buffers[last] = codec.AppendBytes(l.buffers[last], value)
	}
	return location
}

// getBytes returns the rest of the buffer from location on.
func (l *byteLog) getBytes(location logLocation) []byte {
	return l.buffers[location.bufferNumber-l.firstNumber][location.offset:]
}

// releaseBefore drops the buffers below bufferNumber, if any remain.
func (l *byteLog) releaseBefore(bufferNumber uint32) {
	if count := int32(bufferNumber - l.firstNumber); count > 0 {
		clear(l.buffers[:count])
		l.buffers, l.firstNumber = l.buffers[count:], bufferNumber
	}
}
