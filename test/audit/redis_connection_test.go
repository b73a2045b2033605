package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"
)

// drainInterval is how often a connection that waits for a reply confirms that its socket is empty.
const drainInterval = 20 * time.Millisecond

// errorReply is a RESP error.
type errorReply string

// redisConnection speaks RESP2, and knows for each reply a time at which it had not yet arrived.
type redisConnection struct {
	socket       *net.TCPConn
	reader       *bufio.Reader
	cache        node
	id, sequence int
	deadline     time.Time
	// drainedAt precedes the last system call that emptied the socket. The last bytes read arrived after arrivedAfter.
	drainedAt, arrivedAfter instant
}

func dialRedis(cache node) (*redisConnection, error) {
	socket, err := (&net.Dialer{Timeout: requestTimeout}).DialContext(context.Background(), "tcp", cache.RESPAddress)
	if err != nil {
		return nil, err
	}
	c := &redisConnection{socket: socket.(*net.TCPConn), cache: cache, id: int(lastID.Add(1))}
	c.reader = bufio.NewReaderSize(c, 256<<10)
	return c, nil
}

func (c *redisConnection) Read(buffer []byte) (byteCount int, err error) {
	raw, err := c.socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	for {
		_ = c.socket.SetReadDeadline(time.Now().Add(drainInterval))
		waitErr := raw.Read(func(descriptor uintptr) bool {
			start := readClock()
			byteCount, err = syscall.Read(int(descriptor), buffer)
			if c.arrivedAfter = c.drainedAt; byteCount < len(buffer) {
				c.drainedAt = start
			}
			return !errors.Is(err, syscall.EAGAIN)
		})
		switch {
		case waitErr == nil && byteCount == 0:
			return 0, io.EOF
		case waitErr == nil:
			return max(byteCount, 0), err
		case !errors.Is(waitErr, os.ErrDeadlineExceeded) || time.Now().After(c.deadline):
			return 0, waitErr
		}
	}
}

func (c *redisConnection) sendCommands(commands ...[]string) error {
	var encoded []byte
	for _, arguments := range commands {
		encoded = fmt.Appendf(encoded, "*%d\r\n", len(arguments))
		for _, argument := range arguments {
			encoded = fmt.Appendf(encoded, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	c.deadline = time.Now().Add(requestTimeout)
	_ = c.socket.SetWriteDeadline(c.deadline)
	_, err := c.socket.Write(encoded)
	return err
}

// readReply returns nil, a string, a uint64, an errorReply or a []any.
func (c *redisConnection) readReply() (any, error) {
	line, err := c.reader.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := line[1:max(len(line)-2, 1)]
	length, _ := strconv.Atoi(text)
	switch {
	case line[0] == '+':
		return text, nil
	case line[0] == ':' && length >= 0:
		return uint64(length), nil
	case line[0] == '$' && length < 0:
		return nil, nil
	case line[0] == '$':
		content := make([]byte, length+2)
		_, err = io.ReadFull(c.reader, content)
		return string(content[:length]), err
	case line[0] == '*' && length >= 0:
		elements := make([]any, length)
		for i := 0; i < length && err == nil; i++ {
			elements[i], err = c.readReply()
		}
		return elements, err
	case line[0] == '-':
		return errorReply(text), nil
	default:
		return errorReply("invalid line " + line), nil
	}
}
