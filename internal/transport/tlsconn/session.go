package tlsconn

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// maxControlBytes bounds the answers to key updates that wait for the next write.
const maxControlBytes = 4 << 10

// session is the connection that crypto/tls sees.
type session struct {
	// Conn is read and written only during the handshake.
	net.Conn
	tls           *tls.Conn
	isEstablished bool
	// handshakeOutput holds the records that were written until then.
	handshakeOutput []byte

	// input is that of the tlsconn.Conn. It is passed on record by record, so a handshake takes none that follows it.
	input *memory.InputBuffer
	// recordRemainder is the part of the current record that tls has yet to read.
	recordRemainder int
	// mayHavePlaintext says that the last readPlaintext has filled its buffer.
	mayHavePlaintext bool

	// mutex guards the fields below, because a read can produce a record too.
	mutex        sync.Mutex
	output       []byte
	isEncrypting bool
}

func (s *session) hasInput() bool { return s.recordRemainder > 0 || s.mayHavePlaintext }

func (s *session) readPlaintext(plaintext []byte) (totalCount int, err error) {
	for totalCount < len(plaintext) && err == nil {
		var byteCount int
		byteCount, err = s.tls.Read(plaintext[totalCount:])
		totalCount += byteCount
	}
	s.mayHavePlaintext = err == nil
	if err == os.ErrDeadlineExceeded { //nolint:errorlint // Read returns exactly this value.
		return totalCount, nil
	}
	return totalCount, err
}

func (s *session) Read(ciphertext []byte) (int, error) {
	for len(s.input.Data) == 0 || s.recordRemainder == 0 && len(s.input.Data) < recordHeaderBytes {
		if s.isEstablished {
			// A timeout is the one error after which crypto/tls keeps a partial record and can continue.
			return 0, os.ErrDeadlineExceeded
		}
		byteCount, err := s.Conn.Read(ciphertext[:min(len(ciphertext), maxReadBytes)])
		if byteCount == 0 {
			return 0, err
		}
		s.input.Data = append(s.input.Data, ciphertext[:byteCount]...)
	}
	if s.recordRemainder == 0 {
		s.recordRemainder = measureRecord(s.input.Data)
	}
	byteCount := copy(ciphertext, s.input.Data[:min(len(s.input.Data), s.recordRemainder)])
	s.input.Data, s.recordRemainder = s.input.Data[byteCount:], s.recordRemainder-byteCount
	return byteCount, nil
}

func (s *session) Write(ciphertext []byte) (int, error) {
	if !s.isEstablished {
		s.handshakeOutput = append(s.handshakeOutput, ciphertext...)
		return s.Conn.Write(ciphertext)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isEncrypting && len(s.output) > maxControlBytes {
		return 0, fmt.Errorf("unsent TLS control records exceed the limit of %d bytes", maxControlBytes)
	}
	s.output = append(s.output, ciphertext...)
	return len(ciphertext), nil
}

// SetWriteDeadline ignores the deadlines that crypto/tls sets around close_notify.
func (*session) SetWriteDeadline(time.Time) error { return nil }

func (s *session) beginRecords(ciphertext []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output, s.isEncrypting = append(ciphertext, s.output...), true
}

func (s *session) endRecords() (ciphertext []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ciphertext, s.output, s.isEncrypting = s.output, nil, false
	return ciphertext
}
