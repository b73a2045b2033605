package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"regexp"
	"unicode/utf8"

	"github.com/betterfield/freshpath/internal/protocol/jsontext"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// chunkedLength is fasthttp's content length of a chunked body.
	chunkedLength = -1
	// unknownLength is that of any other request without Content-Length.
	unknownLength = -2
	// maxJSONBytes leaves space for a transaction of the largest size in base64.
	maxJSONBytes      = 2 * keyspace.MaxTransactionBytes
	maxSmallBodyBytes = 64 << 10
	// jsonMemoryFactor estimates how many copies of a JSON body exist while it is decoded.
	jsonMemoryFactor = 6
)

var transferEncodingPattern = regexp.MustCompile(`(?im)^transfer-encoding:`)

func newSizeFailure(maxBytes int) error {
	return newInvalidError(http.StatusRequestEntityTooLarge, "the body exceeds the limit of %d bytes", maxBytes)
}

// readBody returns memory that is valid until the next request.
func (c *connection) readBody(maxBytes int) ([]byte, error) {
	length := c.request.Header.ContentLength()
	switch encoding := c.getHeader("Content-Encoding"); {
	case length > maxBytes:
		return nil, newSizeFailure(maxBytes)
	case encoding != "" && encoding != "identity":
		return nil, newInvalidError(http.StatusUnsupportedMediaType, "Content-Encoding=%.40q is not supported", encoding)
	case length == unknownLength && transferEncodingPattern.Match(c.request.Header.RawHeaders()):
		// fasthttp accepts and drops the coding identity, whose body has no end.
		c.isClosing = true
		return nil, newInvalidError(http.StatusLengthRequired,
			"a body needs Content-Length or Transfer-Encoding: chunked")
	case !c.hasUnreadBody:
		return []byte{}, nil
	}
	if c.reader.Buffered() == 0 && c.request.MayContinue() {
		c.appendOutput([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
	}
	c.nextTimeout, c.hasUnreadBody = bodyTimeout, false
	body, err := c.receiveBody(length, maxBytes)
	c.isClosing = c.isClosing || err != nil
	return body, err
}

// receiveBody allocates memory as the bytes arrive. fasthttp would allocate the length that a header or a chunk declares.
func (c *connection) receiveBody(length, maxBytes int) (body []byte, err error) {
	input, endOffset := io.Reader(c.reader), length
	if length == chunkedLength {
		input, endOffset = httputil.NewChunkedReader(c.reader), maxBytes+1
	}
	if endOffset > maxSmallBodyBytes {
		input = &wire.YieldingReader{Reader: input}
	}
	for body = c.smallBody[:0]; len(body) < endOffset && err == nil; {
		if len(body) == cap(body) {
			size := min(max(2*len(body), initialBufferBytes), endOffset)
			if err := c.reserveInput(size); err != nil {
				// Most clients read no reply until they have sent the whole body.
				c.inputMemory.Resize(0)
				_, _ = io.CopyN(io.Discard, input, int64(endOffset-len(body)))
				return nil, err
			}
			if body = append(make([]byte, 0, size), body...); size <= maxSmallBodyBytes {
				c.smallBody = body
			}
		}
		var byteCount int
		byteCount, err = input.Read(body[len(body):min(cap(body), endOffset)])
		body = body[:len(body)+byteCount]
	}
	switch {
	case len(body) > maxBytes:
		return nil, newSizeFailure(maxBytes)
	case len(body) == length:
		return body, nil
	case length == chunkedLength && errors.Is(err, io.EOF):
		err = c.request.Header.ReadTrailer(c.reader)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return body, nil
}

// reserveInput charges the memory of the current request, until endRequest.
func (c *connection) reserveInput(byteCount int) error {
	// One more byte shows that a chunked body exceeds a limit of maxSmallBodyBytes.
	if byteCount <= maxSmallBodyBytes+1 {
		return nil
	}
	if err := c.principal.CheckAnyPath(); err != nil {
		return err
	}
	if !c.inputMemory.TryResize(byteCount - maxSmallBodyBytes) {
		return newUnavailableError(memory.ErrInputMemory.Error())
	}
	return nil
}

// skipBody discards a small body that the handler did not read. After any other, the connection closes.
func (c *connection) skipBody() {
	length := c.request.Header.ContentLength()
	c.nextTimeout, c.hasUnreadBody = bodyTimeout, false
	if length == chunkedLength || length > maxSmallBodyBytes || c.reader.Buffered() < length && c.request.MayContinue() {
		c.isClosing = true
	} else if _, err := c.reader.Discard(length); err != nil {
		c.isClosing = true
	}
}

func (c *connection) readJSONText() ([]byte, error) {
	body, err := c.readBody(maxJSONBytes)
	if err == nil && len(body) > maxSmallBodyBytes {
		err = c.reserveInput(jsonMemoryFactor * len(body))
	}
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(body) {
		err = errors.New("the body is not UTF-8")
	} else if err = jsontext.CheckEscapes(body); err == nil {
		return body, nil
	}
	return nil, fmt.Errorf(`%w: send binary keys and values with "encoding": "base64"`, err)
}
