package resp

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

const benchmarkKeyCount = 32

// countingConn discards its output.
type countingConn struct {
	net.Conn
	writeCount int
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeCount++
	return len(data), nil
}

func (*countingConn) SetWriteDeadline(time.Time) error { return nil }

func listHitInputs() map[string]string {
	var keys []string
	var gets, labeledGets strings.Builder
	for i := range benchmarkKeyCount {
		keys = append(keys, fmt.Sprintf("price:product:%010d", i))
		gets.WriteString(encodeCommand("GET", keys[i]))
		labeledGets.WriteString(encodeCommand("FGET", keys[i], "AFTER", "12000000"))
	}
	return map[string]string{
		"GET": gets.String(), "FGET": labeledGets.String(),
		"MGET":  encodeCommand(append([]string{"MGET"}, keys...)...),
		"FMGET": encodeCommand(append(append([]string{"FMGET", "32"}, keys...), "FLOOR", "prices", "12000000")...),
	}
}

// newHitRunner returns a function that passes input to a connection as one socket read.
func newHitRunner(t testing.TB, input string) (run func(), socket *countingConn) {
	f := newFixture(t, simnet.New(), 1, func(s *Server) {
		s.service.Reader = &fakecache.ConstantReader{Clock: s.env.Clock, Value: make([]byte, 100)}
	})
	socket = &countingConn{}
	c := f.newConnection(socket)
	return func() {
		if _, err := c.ConsumeInput(copy(c.AcquireBuffer(), input), 0); err != nil {
			t.Fatal(err)
		}
	}, socket
}

func TestHitsDoNotAllocate(t *testing.T) {
	for name, input := range listHitInputs() {
		run, socket := newHitRunner(t, input)
		// The race detector makes sync.Pool drop items at random, so the best run counts.
		lowestCount := 1.0
		for range 200 {
			lowestCount = min(lowestCount, testing.AllocsPerRun(1, run))
		}
		require.Zero(t, lowestCount, name)
		require.Equal(t, 400, socket.writeCount, "%s: one write per socket read", name)
	}
}

func BenchmarkHits(b *testing.B) {
	for name, input := range listHitInputs() {
		b.Run(name, func(b *testing.B) {
			run, _ := newHitRunner(b, input)
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkKeyCount), "ns/key")
		})
	}
}
