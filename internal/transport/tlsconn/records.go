package tlsconn

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
)

// The alerts and the messages that follow a handshake (RFC 8446, sections 4.6 and 6).
const (
	alertLevelWarning = 1
	alertCloseNotify  = 0
	alertUserCanceled = 90

	messageSessionTicket = 4
	messageKeyUpdate     = 24
	messageHeaderBytes   = 4
	maxMessageBytes      = 64 << 10
	updateNotRequested   = 0
	updateRequested      = 1
)

// maxRecordsWithoutData bounds consecutive records that cost work and deliver nothing, as crypto/tls does.
const maxRecordsWithoutData = 16

// maxKeyRecords is below the 2^24.5 records that AES-GCM may protect with one key (RFC 8446, section 5.5).
const maxKeyRecords = 1 << 24

var errRecordAuthentication = errors.New("a TLS record fails authentication")

// recordWriter belongs to the writer of a Conn.
type recordWriter struct {
	// isUpdateRequested is set by the reader.
	isUpdateRequested atomic.Bool
	trafficKey
}

func (w *recordWriter) appendData(output, plaintext []byte) ([]byte, error) {
	if w.isUpdateRequested.Load() || w.sequence >= maxKeyRecords {
		w.isUpdateRequested.Store(false)
		output = w.appendRecord(output, contentHandshake, []byte{messageKeyUpdate, 0, 0, 1, updateNotRequested})
		if err := w.updateSecret(); err != nil {
			return output, err
		}
	}
	for part := range slices.Chunk(plaintext, maxPlaintextBytes) {
		output = w.appendRecord(output, contentData, part)
	}
	return output, nil
}

// recordReader belongs to the reader of a Conn.
type recordReader struct {
	// After a record was opened in place, the input starts with plaintextCount bytes of it, and then its trailer.
	plaintextCount, trailerCount int
	// emptyCount is the number of records since the last one with data.
	emptyCount int
	// message is an incomplete handshake message.
	message        []byte
	err            error
	acceptsTickets bool
	trafficKey
}

// readRecords is ReadFed without a session.
func (c *Conn) readRecords(plaintext []byte) (totalCount int, err error) {
	r, input := &c.reader, &c.input
	for r.err == nil && totalCount < len(plaintext) {
		space := plaintext[totalCount:]
		if r.plaintextCount > 0 {
			byteCount := copy(space, input.Data[:r.plaintextCount])
			totalCount, input.Data = totalCount+byteCount, input.Data[byteCount:]
			if r.plaintextCount -= byteCount; r.plaintextCount == 0 {
				input.Data = input.Data[r.trailerCount:]
			}
			continue
		}
		if len(input.Data) < recordHeaderBytes {
			break
		}
		length := measureRecord(input.Data)
		if contentType(input.Data[0]) != contentData || length > recordHeaderBytes+maxCiphertextBytes {
			r.err = fmt.Errorf("invalid TLS record: type=%d length=%d", input.Data[0], length-recordHeaderBytes)
		} else if length > len(input.Data) {
			break
		} else {
			totalCount += c.readRecord(space, input.Data[:length])
		}
	}
	if r.err != nil {
		input.Data = nil
	}
	return totalCount, r.err
}

// readRecord opens record into space and returns the size of its data, or else in place. It sets reader.err.
func (c *Conn) readRecord(space, record []byte) (byteCount int) {
	r := &c.reader
	isInPlace := len(space) < len(record)-recordHeaderBytes-tagBytes
	if isInPlace {
		space = record[recordHeaderBytes:]
	}
	inner, err := r.openRecord(space[:0], record)
	if err != nil {
		r.err = errRecordAuthentication
		return 0
	}
	unpadded := bytes.TrimRight(inner, "\x00")
	if len(unpadded) == 0 || len(inner) > maxPlaintextBytes+1 {
		r.err = fmt.Errorf("invalid TLS record: plaintext length=%d, without padding %d", len(inner), len(unpadded))
		return 0
	}
	kind, content := contentType(unpadded[len(unpadded)-1]), unpadded[:len(unpadded)-1]
	switch {
	case kind != contentData || len(content) == 0 || len(r.message) > 0:
		r.err = c.receiveControl(kind, content)
	case isInPlace:
		r.emptyCount, r.plaintextCount, r.trailerCount = 0, len(content), len(record)-recordHeaderBytes-len(content)
		record = record[:recordHeaderBytes]
	default:
		r.emptyCount, byteCount = 0, len(content)
	}
	c.input.Data = c.input.Data[len(record):]
	return byteCount
}

// receiveControl takes a record that delivers no data.
func (c *Conn) receiveControl(kind contentType, content []byte) error {
	r := &c.reader
	switch r.emptyCount++; {
	case r.emptyCount > maxRecordsWithoutData:
		return fmt.Errorf("consecutive TLS records without data exceed the limit of %d", maxRecordsWithoutData)
	case kind == contentHandshake && len(content) > 0:
		r.message = append(r.message, content...)
		return c.receiveMessages()
	case len(r.message) > 0 || kind != contentData && (kind != contentAlert || len(content) != 2):
		return fmt.Errorf("unexpected TLS record: type=%d length=%d", kind, len(content))
	case kind == contentData || content[1] == alertUserCanceled:
		return nil
	case content[1] == alertCloseNotify:
		return io.EOF
	}
	return &net.OpError{Op: "remote error", Err: tls.AlertError(content[1])}
}

// receiveMessages handles the complete messages in reader.message.
func (c *Conn) receiveMessages() error {
	r := &c.reader
	for len(r.message) >= messageHeaderBytes {
		kind, length := r.message[0], int(r.message[1])<<16|int(r.message[2])<<8|int(r.message[3])
		switch body := r.message[messageHeaderBytes:]; {
		case length <= maxMessageBytes && length > len(body):
			return nil
		case kind == messageSessionTicket && r.acceptsTickets && length <= maxMessageBytes:
			r.message = body[length:]
		// A message that changes the key must end its record.
		case kind == messageKeyUpdate && length == 1 && len(body) == 1 && body[0] <= updateRequested:
			if r.message = nil; body[0] == updateRequested {
				c.writer.isUpdateRequested.Store(true)
			}
			return r.updateSecret()
		default:
			return fmt.Errorf("unexpected TLS handshake message: type=%d length=%d", kind, length)
		}
	}
	if len(r.message) == 0 {
		r.message = nil
	}
	return nil
}
