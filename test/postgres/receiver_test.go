package postgres

import (
	"bufio"
	"bytes"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

var probeID = regexp.MustCompile(`\{s\d+\}:probe`)

func newProbeID() string { return fmt.Sprintf("{s%d}:probe", rand.Uint64()) }

// receiver is pg_recvlogical with the options of a connector. A delay that it shows too is PostgreSQL's.
type receiver struct {
	// arrivals holds the time at which the row of each probe ID was received.
	arrivals sync.Map
}

func startReceiver(t testing.TB, server *pgtest.Server, publication string) *receiver {
	slot := publication + "_receiver"
	server.Execute("SELECT pg_create_logical_replication_slot('" + slot + "', 'pgoutput')")
	command := exec.CommandContext(t.Context(), "pg_recvlogical", "--dbname="+pgtest.FormatURL(server)+"&options=-clogical_decoding_work_mem%3D4MB", "--slot="+slot,
		"--start", "--no-loop", "--file=-", "--option=proto_version=2", "--option=streaming=on", "--option=messages=true", "--option=publication_names="+publication)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	r := &receiver{}
	var reader sync.WaitGroup
	reader.Go(func() {
		lines := bufio.NewScanner(output)
		for lines.Buffer(make([]byte, 1<<20), 64<<20); lines.Scan(); {
			if bytes.Contains(lines.Bytes(), []byte("}:probe")) {
				r.arrivals.LoadOrStore(string(probeID.Find(lines.Bytes())), time.Now())
			}
		}
		_ = command.Wait()
	})
	t.Cleanup(reader.Wait)
	return r
}

// measureDelay returns the time from acknowledgedAt until the row with id was received.
func (r *receiver) measureDelay(id string, acknowledgedAt time.Time) time.Duration {
	for ; time.Since(acknowledgedAt) < pgtest.WaitTimeout; time.Sleep(10 * time.Millisecond) {
		if receivedAt, isReceived := r.arrivals.Load(id); isReceived {
			return max(0, receivedAt.(time.Time).Sub(acknowledgedAt))
		}
	}
	return pgtest.WaitTimeout
}
