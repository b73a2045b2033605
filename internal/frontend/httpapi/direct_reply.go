package httpapi

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// directReply is the http.ResponseWriter of a directConn. Pipelined replies leave in one write.
type directReply struct {
	conn   *directConn
	header http.Header
	status int
	// headerLines are further headers, already encoded.
	headerLines []byte
	// collectedBody is what was passed to Write. The key routes use writeBody, which saves that copy.
	collectedBody []byte
	hasHead       bool

	// output is nil unless replies are unwritten. They expire at expiresAt.
	output    *[]byte
	expiresAt clock.Time
	err       error

	dateLine   []byte
	dateSecond int64
}

var directOutputPool = sync.Pool{New: func() any { return new([]byte) }}

func (w *directReply) Header() http.Header { return w.header }

func (w *directReply) WriteHeader(status int) { w.status = status }

// SetReadDeadline is for http.ResponseController. The body has already arrived.
func (*directReply) SetReadDeadline(time.Time) error { return nil }

func (w *directReply) Write(data []byte) (int, error) {
	w.collectedBody = append(w.collectedBody, data...)
	return len(data), nil
}

// appendReply completes the reply. It does not retain body.
func (w *directReply) appendReply(body []byte) {
	if w.status != http.StatusNotModified {
		addNumberHeader(w, "Content-Length", "", int64(len(body)), "")
	}
	if w.appendHead(); len(body) <= maxJoinedBytes {
		*w.output = append(*w.output, body...)
		return
	}
	expiresAt := w.expiresAt
	w.flushOutput()
	w.writeSocket(body, expiresAt)
}

func (w *directReply) beginReply() {
	clear(w.header)
	w.status, w.headerLines, w.collectedBody, w.hasHead = http.StatusOK, w.headerLines[:0], nil, false
}

func (w *directReply) endReply() {
	if !w.hasHead {
		w.appendReply(w.collectedBody)
	}
	if w.output != nil && len(*w.output) >= maxJoinedBytes {
		w.flushOutput()
	}
}

func (w *directReply) setDate(now time.Time) {
	if now.Unix() != w.dateSecond {
		w.dateSecond = now.Unix()
		w.dateLine = append(now.UTC().AppendFormat(append(w.dateLine[:0], "Date: "...), http.TimeFormat), "\r\n"...)
	}
}

func (w *directReply) appendHead() {
	output := w.acquireOutput()
	head := strconv.AppendInt(append(*output, "HTTP/1.1 "...), int64(w.status), 10)
	head = append(append(append(head, ' '), http.StatusText(w.status)...), "\r\n"...)
	for name, values := range w.header {
		for _, value := range values {
			head = appendHeaderLine(head, name, value)
		}
	}
	*output, w.hasHead = append(append(append(head, w.headerLines...), w.dateLine...), "\r\n"...), true
}

func appendHeaderLine(head []byte, name, value string) []byte {
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

func (w *directReply) acquireOutput() *[]byte {
	if w.output == nil {
		w.output = directOutputPool.Get().(*[]byte)
		*w.output = (*w.output)[:0]
	}
	return w.output
}

func (w *directReply) flushOutput() {
	if w.output != nil {
		w.writeSocket(*w.output, w.expiresAt)
		directOutputPool.Put(w.output)
		w.output, w.expiresAt = nil, delivery.NoExpiry
	}
}

func (w *directReply) writeSocket(data []byte, expiresAt clock.Time) {
	if w.err == nil {
		w.conn.socket.setExpiry(expiresAt)
		_, w.err = w.conn.Write(data)
		w.conn.socket.setExpiry(delivery.NoExpiry)
	}
}

// addHeader sets a header that is not set yet. name is canonical, and value holds no user's text.
func addHeader(w http.ResponseWriter, name, value string) {
	if direct, isDirect := w.(*directReply); isDirect {
		direct.headerLines = appendHeaderLine(direct.headerLines, name, value)
	} else {
		w.Header()[name] = []string{value}
	}
}

// addNumberHeader is addHeader for a value of prefix, number and suffix.
func addNumberHeader(w http.ResponseWriter, name, prefix string, number int64, suffix string) {
	if direct, isDirect := w.(*directReply); isDirect {
		lines := append(append(append(direct.headerLines, name...), ": "...), prefix...)
		direct.headerLines = append(append(strconv.AppendInt(lines, number, 10), suffix...), "\r\n"...)
	} else {
		addHeader(w, name, prefix+strconv.FormatInt(number, 10)+suffix)
	}
}
