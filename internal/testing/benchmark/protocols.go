package benchmark

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
)

// errRefused is a correct reply that holds no fresh answer.
var errRefused = errors.New("the read was refused")

// refusalError is errRefused with its reason.
type refusalError string

func (e refusalError) Error() string { return errRefused.Error() + ": " + string(e) }
func (e refusalError) Unwrap() error { return errRefused }

// newRefusal does not allocate for overload, which would slow the generator more than the server.
func newRefusal(reason []byte) error {
	if bytes.HasPrefix(reason, []byte("overloaded")) {
		return errRefused
	}
	return refusalError(reason)
}

// mode is one way to read a batch of keys in one round trip.
type mode struct {
	name          string
	isHTTP        bool
	appendRequest func(buffer []byte, keyIndexes []uint32) []byte
	// verifyReply consumes the whole reply if it returns nil or errRefused.
	verifyReply func(c *connection, keyIndexes []uint32) error
}

var (
	modeGet       = mode{name: "GET", appendRequest: appendGets, verifyReply: (*connection).verifyBulks}
	modeMGet      = mode{name: "MGET", appendRequest: appendMGet, verifyReply: (*connection).verifyMGet}
	modeFMGet     = mode{name: "FMGET", appendRequest: appendFMGet, verifyReply: (*connection).verifyFMGet}
	modeMemcached = mode{name: "get", appendRequest: appendMemcachedGet, verifyReply: (*connection).verifyMemcachedGet}
	modeHTTPGet   = mode{name: "HTTP GET", isHTTP: true, appendRequest: appendHTTPGet, verifyReply: (*connection).verifyHTTPGet}
	modeHTTPBatch = mode{name: "HTTP batch", isHTTP: true, appendRequest: appendHTTPBatch, verifyReply: (*connection).verifyHTTPBatch}
)

func appendLength(buffer []byte, marker byte, length int) []byte {
	return append(strconv.AppendInt(append(buffer, marker), int64(length), 10), "\r\n"...)
}

var keyHeader = string(appendLength(nil, '$', keyBytes))

func appendKeyArguments(buffer []byte, keyIndexes []uint32) []byte {
	for _, keyIndex := range keyIndexes {
		buffer = append(appendKey(append(buffer, keyHeader...), keyIndex), "\r\n"...)
	}
	return buffer
}

func appendGets(buffer []byte, keyIndexes []uint32) []byte {
	for i := range keyIndexes {
		buffer = appendKeyArguments(append(buffer, "*2\r\n$3\r\nGET\r\n"...), keyIndexes[i:i+1])
	}
	return buffer
}

func appendMGet(buffer []byte, keyIndexes []uint32) []byte {
	return appendKeyArguments(append(appendLength(buffer, '*', 1+len(keyIndexes)), "$4\r\nMGET\r\n"...), keyIndexes)
}

func appendFMGet(buffer []byte, keyIndexes []uint32) []byte {
	keyCount := strconv.Itoa(len(keyIndexes))
	buffer = append(appendLength(buffer, '*', 4+len(keyIndexes)), "$5\r\nFMGET\r\n"...)
	buffer = append(append(appendLength(buffer, '$', len(keyCount)), keyCount...), "\r\n"...)
	return append(appendKeyArguments(buffer, keyIndexes), "$5\r\nAFTER\r\n$1\r\n1\r\n"...)
}

func appendMemcachedGet(buffer []byte, keyIndexes []uint32) []byte {
	buffer = append(buffer, "get"...)
	for _, keyIndex := range keyIndexes {
		buffer = appendKey(append(buffer, ' '), keyIndex)
	}
	return append(buffer, "\r\n"...)
}

func appendHTTPGet(buffer []byte, keyIndexes []uint32) []byte {
	return append(appendKey(append(buffer, "GET /v1/keys/"...), keyIndexes[0]), " HTTP/1.1\r\nHost: localhost\r\n\r\n"...)
}

func appendHTTPBatch(buffer []byte, keyIndexes []uint32) []byte {
	bodyBytes := len(`{"keys":[]}`) + len(keyIndexes)*(keyBytes+len(`"",`)) - 1
	buffer = fmt.Appendf(buffer, "POST /v1/read HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n{\"keys\":[", bodyBytes)
	for _, keyIndex := range keyIndexes {
		buffer = append(appendKey(append(buffer, '"'), keyIndex), `",`...)
	}
	return append(buffer[:len(buffer)-1], "]}"...)
}

// connection verifies the replies of one socket.
type connection struct {
	net.Conn
	reader   *bufio.Reader
	contents *contents
	scratch  []byte
	request  []byte
	// stamp holds the version, as-of, age and TTL of the last result.
	stamp [4]int
}

func (c *connection) readLine() ([]byte, error) {
	line, err := c.reader.ReadSlice('\n')
	return line[:max(0, len(line)-2)], err
}

func (c *connection) expectLine(expected string) error {
	line, err := c.readLine()
	if err == nil && string(line) != expected {
		return fmt.Errorf("line=%q, expected %q", line, expected)
	}
	return err
}

// readNumber reads a line of marker and an integer.
func (c *connection) readNumber(marker byte) (int, error) {
	line, err := c.readLine()
	if err != nil {
		return 0, err
	}
	if len(line) > 0 && line[0] == marker {
		if number, ok := parseDigits(line[1:]); ok {
			return int(number), nil
		}
	}
	if reason, isRefusal := bytes.CutPrefix(line, []byte("-STALE ")); isRefusal {
		return 0, newRefusal(reason)
	}
	return 0, fmt.Errorf("line=%q, expected %q and an integer", line, marker)
}

func (c *connection) expectArray(expectedLength int) error {
	length, err := c.readNumber('*')
	if err == nil && length != expectedLength {
		return fmt.Errorf("array length=%d, expected %d", length, expectedLength)
	}
	return err
}

// readBlock returns byteCount bytes, which are valid until the next read, and skips the CRLF after them.
func (c *connection) readBlock(byteCount int) ([]byte, error) {
	if block, err := c.reader.Peek(min(byteCount+2, c.reader.Size())); err != nil {
		return nil, err
	} else if len(block) == byteCount+2 {
		_, err = c.reader.Discard(len(block))
		return block[:byteCount], err
	}
	c.scratch = slices.Grow(c.scratch[:0], byteCount+2)[:byteCount+2]
	_, err := io.ReadFull(c.reader, c.scratch)
	return c.scratch[:byteCount], err
}

func (c *connection) readBulk() ([]byte, error) {
	length, err := c.readNumber('$')
	if err != nil {
		return nil, err
	}
	return c.readBlock(length)
}

func (c *connection) verifyBulks(keyIndexes []uint32) (refusal error) {
	for _, keyIndex := range keyIndexes {
		value, err := c.readBulk()
		if err == nil {
			err = c.contents.verifyValue(keyIndex, value)
		}
		if errors.Is(err, errRefused) {
			refusal = err
		} else if err != nil {
			return err
		}
	}
	return refusal
}

func (c *connection) verifyMGet(keyIndexes []uint32) error {
	if err := c.expectArray(len(keyIndexes)); err != nil {
		return err
	}
	return c.verifyBulks(keyIndexes)
}

func (c *connection) verifyFMGet(keyIndexes []uint32) (refusal error) {
	if err := c.expectArray(len(keyIndexes)); err != nil {
		return err
	}
	for _, keyIndex := range keyIndexes {
		if err := c.verifyResult(keyIndex); errors.Is(err, errRefused) {
			refusal = err
		} else if err != nil {
			return err
		}
	}
	return refusal
}

func (c *connection) verifyResult(keyIndex uint32) error {
	if err := c.expectArray(6); err != nil {
		return err
	}
	status, err := c.readBulk()
	if err != nil {
		return err
	}
	isFresh := string(status) == "fresh"
	value, err := c.readBulk()
	if err != nil {
		return err
	}
	var verdict error
	if isFresh {
		verdict = c.contents.verifyValue(keyIndex, value)
	} else {
		verdict = newRefusal(value)
	}
	stamp := &c.stamp
	for i := range stamp {
		if stamp[i], err = c.readNumber(':'); err != nil {
			return err
		}
	}
	if version, asOf, age, ttl := stamp[0], stamp[1], stamp[2], stamp[3]; isFresh && (version == 0 || version > asOf || ttl == 0 || age+ttl > int(budget.Milliseconds())) {
		return fmt.Errorf("key_index=%d: invalid stamp: version=%d as_of=%d age_ms=%d ttl_ms=%d", keyIndex, version, asOf, age, ttl)
	}
	return verdict
}

func (c *connection) verifyMemcachedGet(keyIndexes []uint32) error {
	for _, keyIndex := range keyIndexes {
		line, err := c.readLine()
		if err != nil {
			return err
		}
		length, ok := parseDigits(line[bytes.LastIndexByte(line, ' ')+1:])
		if !ok || !bytes.HasPrefix(line, []byte("VALUE ")) {
			return fmt.Errorf("line=%q, expected VALUE", line)
		}
		value, err := c.readBlock(int(length))
		if err != nil {
			return err
		}
		if err := c.contents.verifyValue(keyIndex, value); err != nil {
			return err
		}
	}
	return c.expectLine("END")
}

func (c *connection) readHTTPBody() ([]byte, error) {
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body := bytes.NewBuffer(c.scratch[:0])
	_, err = body.ReadFrom(response.Body)
	c.scratch = body.Bytes()
	switch {
	case err != nil || response.StatusCode == http.StatusOK:
		return c.scratch, err
	case response.StatusCode == http.StatusServiceUnavailable:
		return nil, refusalError(c.scratch)
	default:
		return nil, fmt.Errorf("status=%q body=%.200q", response.Status, c.scratch)
	}
}

func (c *connection) verifyHTTPGet(keyIndexes []uint32) error {
	body, err := c.readHTTPBody()
	if err != nil {
		return err
	}
	return c.contents.verifyValue(keyIndexes[0], body)
}

func (c *connection) verifyHTTPBatch(keyIndexes []uint32) error {
	body, err := c.readHTTPBody()
	if err != nil {
		return err
	}
	results := gjson.GetBytes(body, "results").Array()
	if len(results) != len(keyIndexes) {
		return fmt.Errorf("result_count=%d, expected %d", len(results), len(keyIndexes))
	}
	for i, result := range results {
		if result.Get("status").Str != "fresh" {
			return refusalError(result.Raw)
		}
		if err := c.contents.verifyValue(keyIndexes[i], []byte(result.Get("value").Str)); err != nil {
			return err
		}
	}
	return nil
}
