package httpapi

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// maxJoinedBytes bounds the output that is copied to save a system call.
const maxJoinedBytes = 64 << 10

// replyPrefix starts every reply, so it can be sent before the outcome is known.
const replyPrefix = "HTTP/1.1 "

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// replyBuffer is the output of a connection. Pipelined replies leave in one write.
type replyBuffer struct {
	// output is nil unless replies are unwritten. They expire at expiresAt.
	output    *[]byte
	expiresAt clock.Time
	writeErr  error
	// sentPrefixBytes of the next reply were sent for delivery.Conn.ProbePeer, which signals outputRequests.
	sentPrefixBytes int
	outputRequests  chan struct{}
}

// addHeader adds a header whose value holds no user's text.
func (e *exchange) addHeader(name, value string) {
	e.headerLines = append(append(append(append(e.headerLines, name...), ": "...), value...), "\r\n"...)
}

// addNumberHeader is addHeader for a value of prefix, number and suffix.
func (e *exchange) addNumberHeader(name, prefix string, number int64, suffix string) {
	lines := append(append(append(e.headerLines, name...), ": "...), prefix...)
	e.headerLines = append(append(strconv.AppendInt(lines, number, 10), suffix...), "\r\n"...)
}

func (b *replyBuffer) appendOutput(data []byte) {
	if b.output == nil {
		b.output = outputPool.Get().(*[]byte)
		*b.output = (*b.output)[:0]
	}
	*b.output = append(*b.output, data...)
}

func (e *exchange) getDateLine() []byte {
	if now := time.Now(); now.Unix() != e.dateSecond {
		e.dateSecond = now.Unix()
		e.dateLine = append(now.UTC().AppendFormat(append(e.dateLine[:0], "Date: "...), http.TimeFormat), "\r\n"...)
	}
	return e.dateLine
}

func (c *connection) writeReply(status int, body []byte) {
	c.writeExpiringReply(status, body, delivery.NoExpiry)
}

// writeExpiringReply drops the connection if the reply is not delivered by expiresAt. It does not retain body.
func (c *connection) writeExpiringReply(status int, body []byte, expiresAt clock.Time) {
	if c.hasUnreadBody {
		c.skipBody()
	}
	if status != http.StatusNotModified && status != http.StatusNoContent {
		c.addNumberHeader("Content-Length", "", int64(len(body)), "")
	}
	if c.isClosing {
		c.addHeader("Connection", "close")
	} else if !c.request.Header.IsHTTP11() {
		c.addHeader("Connection", "keep-alive")
	}
	c.appendOutput([]byte(replyPrefix)[c.sentPrefixBytes:])
	c.sentPrefixBytes = 0
	head := append(append(append(strconv.AppendInt(*c.output, int64(status), 10), ' '), http.StatusText(status)...), "\r\n"...)
	*c.output = append(append(append(head, c.headerLines...), c.getDateLine()...), "\r\n"...)
	c.headerLines, c.expiresAt = c.headerLines[:0], min(c.expiresAt, expiresAt)
	if c.isHead {
		body = nil
	}
	if len(body) > maxJoinedBytes {
		c.flushOutput()
		c.writeSocket(body, expiresAt)
	} else {
		c.appendOutput(body)
		if len(*c.output) >= maxJoinedBytes {
			c.flushOutput()
		}
	}
}

func (c *connection) writeJSON(status int, body []byte, expiresAt clock.Time) {
	c.addHeader("Cache-Control", "no-store")
	c.addContentType("application/json")
	c.writeExpiringReply(status, body, expiresAt)
}

func (c *connection) addContentType(contentType string) {
	c.addHeader("Content-Type", contentType)
	c.addHeader("X-Content-Type-Options", "nosniff")
}

func encodeJSON(document any) []byte {
	body, _ := json.Marshal(document) // The reply types hold nothing that can fail to encode.
	return append(body, '\n')
}

// flushOutput precedes every wait, so that no answer ages meanwhile.
func (c *connection) flushOutput() {
	if c.output != nil {
		c.writeSocket(*c.output, c.expiresAt)
		outputPool.Put(c.output)
		c.output, c.expiresAt = nil, delivery.NoExpiry
	}
}

func (c *connection) writeSocket(data []byte, expiresAt clock.Time) {
	if c.writeErr == nil {
		c.socket.SetExpiry(expiresAt)
		_, c.writeErr = c.socket.Write(data)
	}
}
