package benchmark

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGeneratorRejectsWrongReplies(t *testing.T) {
	d, err := newDataset(10, 30, 30)
	require.NoError(t, err)
	expected := newContents(d)
	expected.lastSequence.Store(3)
	acknowledgedAt := time.Now()
	expected.recordWrite(acknowledgedWrite{keyIndexes: []uint32{7}, sequence: 1, acknowledgedAt: acknowledgedAt})
	expected.recordWrite(acknowledgedWrite{keyIndexes: []uint32{7}, sequence: 2, acknowledgedAt: acknowledgedAt.Add(2 * budget)})
	formatValue := func(keyIndex, sequence uint32) string { return string(d.appendValue(nil, keyIndex, sequence)) }
	formatResult := func(value string, stamp string) string {
		return fmt.Sprintf("*1\r\n*6\r\n$5\r\nfresh\r\n$%d\r\n%s\r\n%s", len(value), value, stamp)
	}
	verifyReply := func(m mode, reply string) error {
		return m.verifyReply(&connection{reader: bufio.NewReader(strings.NewReader(reply)), contents: expected}, []uint32{7})
	}
	for value, isCorrect := range map[string]bool{
		formatValue(7, 1): true, formatValue(7, 2): true,
		formatValue(7, 0): false, formatValue(7, 4): false, formatValue(8, 1): false, formatValue(7, 1)[:29]: false, formatValue(7, 1)[:29] + "x": false,
	} {
		bulk, body := fmt.Sprintf("$%d\r\n%s\r\n", len(value), value), `{"results":[{"status":"fresh","value":"`+value+`"}]}`
		for _, err := range []error{
			verifyReply(modeGet, bulk),
			verifyReply(modeMGet, "*1\r\n"+bulk),
			verifyReply(modeFMGet, formatResult(value, ":5\r\n:6\r\n:100\r\n:4900\r\n")),
			verifyReply(modeMemcached, fmt.Sprintf("VALUE key 0 %d\r\n%s\r\nEND\r\n", len(value), value)),
			verifyReply(modeHTTPGet, fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(value), value)),
			verifyReply(modeHTTPBatch, fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(body), body)),
		} {
			require.Equal(t, isCorrect, err == nil, "value=%q error=%v", value, err)
		}
	}
	require.Error(t, verifyReply(modeGet, "$-1\r\n"))
	require.ErrorIs(t, verifyReply(modeMGet, "-STALE overloaded\r\n"), errRefused)
	require.ErrorContains(t, verifyReply(modeFMGet, formatResult(formatValue(7, 1), ":7\r\n:6\r\n:100\r\n:4900\r\n")), "invalid stamp")
}
