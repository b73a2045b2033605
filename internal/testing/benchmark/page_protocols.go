package benchmark

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath"
)

func appendArgument[T string | []byte](buffer []byte, argument T) []byte {
	return append(append(appendLength(buffer, '$', len(argument)), argument...), "\r\n"...)
}

func appendCommand(buffer []byte, arguments ...string) []byte {
	buffer = appendLength(buffer, '*', len(arguments))
	for _, argument := range arguments {
		buffer = appendArgument(buffer, argument)
	}
	return buffer
}

func newSocketContender(
	s *server, address string, read func(c *connection, aisle string, rowCount int, visit func([]byte)) error,
) func(context.Context) (pageFunction, error) {
	return func(ctx context.Context) (pageFunction, error) {
		c, err := s.dialConnection(ctx, address, maxReadBufferBytes)
		return func(aisle uint32, rowCount int, visit func([]byte)) error {
			return read(c, string(appendAisle(make([]byte, 0, 32), "aisle", aisle)), rowCount, visit)
		}, err
	}
}

// sendCommand sends a command whose reply is an array of expectedLength, and reads its header.
func (c *connection) sendCommand(command []byte, expectedLength int) error {
	if _, err := c.Write(command); err != nil {
		return err
	}
	return c.expectArray(expectedLength)
}

func (c *connection) visitBulks(count int, visit func([]byte)) error {
	for range count {
		value, err := c.readBulk()
		if err != nil {
			return err
		}
		visit(value)
	}
	return nil
}

func (c *connection) readSortedSet(aisle string, rowCount int, visit func([]byte)) error {
	c.request = appendCommand(c.request[:0], "ZRANGE", aisle, "0", strconv.Itoa(rowCount-1))
	if err := c.sendCommand(c.request, rowCount); err != nil {
		return err
	}
	c.request = appendArgument(appendLength(c.request[:0], '*', 1+rowCount), "MGET")
	if err := c.visitBulks(rowCount, func(key []byte) { c.request = appendArgument(c.request, key) }); err != nil {
		return err
	}
	if err := c.sendCommand(c.request, rowCount); err != nil {
		return err
	}
	return c.visitBulks(rowCount, visit)
}

func (c *connection) readFRange(aisle string, rowCount int, visit func([]byte)) error {
	c.request = appendCommand(c.request[:0], "FRANGE", aisle, "LIMIT", strconv.Itoa(rowCount))
	if err := c.sendCommand(c.request, 6); err != nil {
		return err
	}
	err := cmp.Or(c.expectLine("$5"), c.expectLine("fresh"), c.expectArray(rowCount))
	for i := 0; i < rowCount && err == nil; i++ {
		err = cmp.Or(c.expectArray(3), c.visitBulks(1, func([]byte) {}), c.visitBulks(1, visit), c.skipLines(1))
	}
	if err != nil {
		return err
	}
	// A cursor has two lines, and null has one.
	if header, err := c.readLine(); err != nil || string(header) == "$-1" {
		return cmp.Or(err, c.skipLines(3))
	}
	return c.skipLines(4)
}

func (c *connection) skipLines(count int) (err error) {
	for i := 0; i < count && err == nil; i++ {
		_, err = c.readLine()
	}
	return err
}

func (c *connection) readHTTPPage(aisle string, rowCount int, visit func([]byte)) error {
	c.request = fmt.Appendf(c.request[:0], "GET /v1/ranges/%s?limit=%d HTTP/1.1\r\nHost: localhost\r\n\r\n",
		aisle, rowCount)
	if _, err := c.Write(c.request); err != nil {
		return err
	}
	body, err := c.readHTTPBody()
	gjson.GetBytes(body, "rows").ForEach(func(_, row gjson.Result) bool {
		visit([]byte(row.Get("value").Str))
		return true
	})
	return err
}

func newClientContender(client *freshpath.Client) func(context.Context) (pageFunction, error) {
	return func(ctx context.Context) (pageFunction, error) {
		session := client.NewSession()
		return func(aisle uint32, rowCount int, visit func([]byte)) error {
			prefix := string(appendAisle(make([]byte, 0, 32), "aisle", aisle))
			page, err := session.GetRange(ctx, prefix, freshpath.WithLimit(rowCount))
			for _, row := range page.Rows {
				visit(row.Value)
			}
			return err
		}, nil
	}
}

// connectPageQuery prepares a statement with the limit of its first call, so that PostgreSQL keeps its plan, and
// takes binary results.
func (s *server) connectPageQuery(ctx context.Context) (pageFunction, error) {
	conn, err := pgconn.Connect(ctx, s.address+"?plan_cache_mode=force_generic_plan")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Conn().Close() })
	var statement *pgconn.StatementDescription
	return func(aisle uint32, rowCount int, visit func([]byte)) (err error) {
		if statement == nil {
			sql := fmt.Sprint("SELECT key, value FROM price WHERE aisle = $1 ORDER BY cents, key LIMIT ", rowCount)
			if statement, err = conn.Prepare(ctx, "page", sql, nil); err != nil {
				return err
			}
		}
		rows := conn.ExecPrepared(ctx, statement.Name, [][]byte{strconv.AppendUint(nil, uint64(aisle), 10)}, nil, []int16{1})
		for rows.NextRow() {
			visit(rows.Values()[1])
		}
		_, err = rows.Close()
		return err
	}, nil
}
