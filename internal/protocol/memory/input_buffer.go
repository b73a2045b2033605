package memory

import "sync"

// maxRemainderBytes of unconsumed input are copied out of their buffer, and are not charged. That is less than the
// stack of the connection's goroutine.
const maxRemainderBytes = 4 << 10

// BufferPool holds buffers of one size. All connections of a processor take turns with the same one, which
// therefore stays in its cache.
type BufferPool struct {
	bufferBytes int
	buffers     sync.Pool
}

// NewBufferPool returns a pool of buffers of bufferBytes.
func NewBufferPool(bufferBytes int) *BufferPool {
	p := &BufferPool{bufferBytes: bufferBytes}
	p.buffers.New = func() any { return &pooledBuffer{pool: p, storage: make([]byte, bufferBytes)} }
	return p
}

type pooledBuffer struct {
	// pool is nil after InputBuffer.Grow.
	pool    *BufferPool
	storage []byte
}

// InputBuffer holds the unconsumed input of one connection. It has a buffer only from AcquireSpace to Release,
// or while more than maxRemainderBytes are unconsumed. Its zero value is empty.
type InputBuffer struct {
	// Data is the unconsumed input. Its owner consumes it by reslicing.
	Data   []byte
	buffer *pooledBuffer
	// remainder is the memory of Data while buffer is nil.
	remainder []byte
}

// AcquireSpace moves Data to the start of a buffer, and returns the rest of that. It invalidates consumed input.
func (b *InputBuffer) AcquireSpace(pool *BufferPool) []byte {
	if b.buffer == nil {
		b.buffer = pool.buffers.Get().(*pooledBuffer)
	}
	storage := b.buffer.storage
	if cap(b.Data) != len(storage) {
		b.Data = storage[:copy(storage, b.Data)]
	}
	return storage[len(b.Data):]
}

// Extend adds the first byteCount bytes of the result of AcquireSpace to Data.
func (b *InputBuffer) Extend(byteCount int) { b.Data = b.Data[:len(b.Data)+byteCount] }

// GetBufferBytes returns the size of the buffer that b holds, or zero.
func (b *InputBuffer) GetBufferBytes() int {
	if b.buffer == nil {
		return 0
	}
	return len(b.buffer.storage)
}

// Grow moves Data to a buffer of bufferBytes that belongs to no pool.
func (b *InputBuffer) Grow(bufferBytes int) {
	storage := make([]byte, bufferBytes)
	b.Data = storage[:copy(storage, b.Data)]
	b.returnBuffer()
	b.buffer = &pooledBuffer{storage: storage}
}

// Release returns the buffer, unless Data exceeds maxRemainderBytes. It invalidates consumed input.
func (b *InputBuffer) Release() {
	switch {
	case len(b.Data) == 0:
		b.Data = nil
		b.returnBuffer()
	case b.buffer != nil && len(b.Data) <= maxRemainderBytes:
		b.remainder = append(b.remainder[:0], b.Data...)
		b.Data = b.remainder
		b.returnBuffer()
	}
}

func (b *InputBuffer) returnBuffer() {
	if b.buffer != nil && b.buffer.pool != nil {
		b.buffer.pool.buffers.Put(b.buffer)
	}
	b.buffer = nil
}
