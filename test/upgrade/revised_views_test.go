package upgrade

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// version.Bindings gives hours and spelled other rows.
const revisedViewsYAML = `
paths: {orders: {tables: [order, hours, spelled, latest], budget: 30s}}
views:
  hours:
    from: "order:{<shopper>}:<id>"
    members: {row: {placed_at: timestamptz}}
    key: "hours:{<shopper>}"
    aggregate: {hour: "max(row.placed_at[11:13])"}
  spelled:
    from: "order:{<shopper>}:<id>"
    members: {row: {placed_at: timestamptz}}
    key: "spelled:{<shopper>}:<id>"
    select: {hour: "row.placed_at[11:13]"}
  latest:
    from: "order:{<shopper>}:<id>"
    members: {row: {placed_at: timestamptz, name: text}}
    collate: de
    key: "latest:{<shopper>}"
    aggregate: {placed_at: max(row.placed_at), name: min(row.name)}
`

func TestRevisedViewsAreServedThroughUpgradeAndRollback(t *testing.T) {
	if *previousExecutable == "" {
		t.Skip("pass -previous with the executable of 681ca51c")
	}
	c := &cluster{t: t, previous: *previousExecutable, next: *nextExecutable, configText: revisedViewsYAML}
	if c.next == "" {
		c.next = testcluster.BuildExecutable(t)
	}
	c.start(false)
	c.startedAt = time.Now()
	session := testcluster.DialClient(t, freshpath.Options{
		Addresses: c.GetManifest().ListRESPAddresses("r1"), TLSConfig: security.GetAccess(c.ctx).TLSConfig,
	}).NewSession()
	_, err := session.Commit(c.ctx, freshpath.Set("order:{u}:1", []byte(`{"placed_at":"2027-01-01T05:00:00+02:00","name":"Ä"}`)))
	require.NoError(t, err)
	readViews := func() (values []string, _ error) {
		results, err := session.GetMany(c.ctx, []string{"hours:{u}", "spelled:{u}:1", "latest:{u}"})
		for _, result := range results {
			values, err = append(values, string(result.Value)), errors.Join(err, result.Err)
		}
		return values, err
	}
	requireHour := func(expected string) {
		values, err := readViews()
		require.NoError(t, err)
		require.Equal(t, []string{expected, expected}, values[:2])
	}
	requireHour(`{"hour":"05"}`)

	probeCtx, stopProbes := context.WithCancel(c.ctx)
	var probes sync.WaitGroup
	defer probes.Wait()
	defer stopProbes()
	probes.Go(func() {
		for watch.Sleep(probeCtx, viewProbeInterval) {
			_, err := readViews()
			assert.NoError(t, err)
		}
	})
	for _, executable := range []string{c.next, c.previous, c.next} {
		c.install(executable)
		c.runCommand(0, "cluster restart")
		requireHour(`{"hour":"05"}`)
	}
	c.runCommand(0, "cluster finalize")
	requireHour(`{"hour":"03"}`)
}
