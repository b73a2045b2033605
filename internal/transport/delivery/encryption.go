package delivery

import (
	"sync"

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

// maxPooledBytes bounds the size of a buffer that ciphertextPool keeps.
const maxPooledBytes = 2 << 20

var ciphertextPool = sync.Pool{New: func() any { return new(make([]byte, 0, 2*ReadBufferBytes)) }}

// writeEncrypted passes the records of plaintext to write. It counts none of plaintext as written until all is.
func (e *encryption) writeEncrypted(plaintext []byte, write func([]byte) (int, error)) (_ int, err error) {
	if e.unwritten == nil {
		e.unwritten, e.writtenCount, e.plaintextCount = ciphertextPool.Get().(*[]byte), 0, 0
		*e.unwritten = (*e.unwritten)[:0]
	}
	if *e.unwritten, err = e.session.AppendEncrypted(*e.unwritten, plaintext[e.plaintextCount:]); err != nil {
		return 0, err
	}
	byteCount, err := write((*e.unwritten)[e.writtenCount:])
	if e.writtenCount, e.plaintextCount = e.writtenCount+byteCount, len(plaintext); e.writtenCount < len(*e.unwritten) {
		return 0, err
	}
	if cap(*e.unwritten) <= maxPooledBytes {
		ciphertextPool.Put(e.unwritten)
	}
	e.unwritten = nil
	return len(plaintext), err
}

// decryptingReceiver takes ciphertext and passes its plaintext on.
type decryptingReceiver struct {
	Receiver
	session    *tlsconn.Conn
	ciphertext *[]byte
}

// unwrapReceiver returns the Receiver that was passed to Receive.
func unwrapReceiver(receiver Receiver) Receiver {
	if decrypting, isDecrypting := receiver.(*decryptingReceiver); isDecrypting {
		return decrypting.Receiver
	}
	return receiver
}

func (r *decryptingReceiver) AcquireBuffer() []byte {
	r.ciphertext = ciphertextPool.Get().(*[]byte)
	return (*r.ciphertext)[:ReadBufferBytes]
}

func (r *decryptingReceiver) ConsumeInput(byteCount int, isShedding bool) error {
	r.session.Feed((*r.ciphertext)[:byteCount])
	err := r.consumeRecords(isShedding)
	r.session.Feed(nil)
	ciphertextPool.Put(r.ciphertext)
	r.ciphertext = nil
	return err
}

func (r *decryptingReceiver) consumeRecords(isShedding bool) error {
	for {
		plaintext := r.Receiver.AcquireBuffer()
		byteCount, readErr := r.session.ReadFed(plaintext)
		if err := r.Receiver.ConsumeInput(byteCount, isShedding); err != nil {
			return err
		}
		if readErr != nil || byteCount < len(plaintext) {
			return readErr
		}
	}
}
