package delivery

import (
	"cmp"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// encryption puts TLS inside a Conn, so that the offsets of the guard count ciphertext, as the kernel's do.
type encryption struct {
	session *tlsconn.Conn
	// unwritten is nil unless the socket has taken only its first writtenCount bytes. It holds the first
	// plaintextCount bytes of the next write.
	unwritten                    *[]byte
	writtenCount, plaintextCount int
}

// maxEncryptedBytes bounds the plaintext of one system call, and so the ciphertext that a connection holds.
const maxEncryptedBytes = 128 << 10

var ciphertextPool = sync.Pool{New: func() any { return new(make([]byte, 0, 2*ReadBufferBytes)) }}

// writeEncrypted passes the records of plaintext to write. It counts a part as written once all of its records are.
func (e *encryption) writeEncrypted(plaintext []byte, write func([]byte) (int, error)) (totalCount int, err error) {
	for totalCount < len(plaintext) {
		if e.unwritten == nil {
			e.unwritten, e.writtenCount, e.plaintextCount = ciphertextPool.Get().(*[]byte), 0, min(len(plaintext)-totalCount, maxEncryptedBytes)
			if *e.unwritten, err = e.session.AppendEncrypted((*e.unwritten)[:0], plaintext[totalCount:][:e.plaintextCount]); err != nil {
				return totalCount, err
			}
		}
		byteCount, err := write((*e.unwritten)[e.writtenCount:])
		if e.writtenCount += byteCount; err != nil || e.writtenCount < len(*e.unwritten) {
			return totalCount, err
		}
		ciphertextPool.Put(e.unwritten)
		e.unwritten, totalCount = nil, totalCount+e.plaintextCount
	}
	return totalCount, nil
}

// decryptingReceiver takes ciphertext and passes its plaintext on.
type decryptingReceiver struct {
	Receiver
	session *tlsconn.Conn
}

func (r *decryptingReceiver) AcquireBuffer() []byte { return r.session.AcquireSpace() }

func (r *decryptingReceiver) ConsumeInput(byteCount int, queueingDelay time.Duration) (bool, error) {
	r.session.Feed(byteCount)
	return r.consumeRecords(queueingDelay)
}

// GetBufferBytes returns the size of the input buffer that the encryption holds, or zero. Only the reader may call it.
func (c *Conn) GetBufferBytes() int {
	if c.encryption == nil {
		return 0
	}
	return c.encryption.session.GetBufferBytes()
}

func (r *decryptingReceiver) consumeRecords(queueingDelay time.Duration) (bool, error) {
	for {
		plaintext := r.Receiver.AcquireBuffer()
		byteCount, readErr := r.session.ReadFed(plaintext)
		if isFull, err := r.Receiver.ConsumeInput(byteCount, queueingDelay); err != nil || readErr != nil || byteCount < len(plaintext) {
			return isFull, cmp.Or(err, readErr)
		}
	}
}
