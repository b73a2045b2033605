package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// A reader can find a replica just before it is dropped, and lock it after the next update.
func TestDroppedReplicaIsNotReadUnderALaterWatermark(t *testing.T) {
	var replicas Replicas
	replicas.Initialize(nil, 1<<20)
	routes, stream := &RouteTable{tables: []discovery.Table{{Name: "price"}}}, &replicaStream{owner: &replicas}
	found := &replica{prefix: "price:{a}:", storedPrefix: "price:{a}:", keyPrefix: "price:{a}:", stream: stream}
	stream.replicas = []*replica{found}
	applyWrite := func(index freshness.CommitIndex, isReset bool) {
		update := rowwatch.Update{IsReset: isReset, Steps: []rowwatch.Step{{
			Rows:      []rowwatch.Row{{Key: []byte("price:{a}:1"), Found: true, Version: index}},
			Watermark: lookup.Answer{State: lookup.StateAnswered, ValidFrom: index, AsOf: index, ValidThrough: index},
		}}}
		require.NoError(t, stream.applyUpdate(&update, &Watcher{Tables: []*discovery.Table{&routes.tables[0]}}))
	}
	applyWrite(1, true)
	_, isLocked := found.beginRead(routes)
	require.True(t, isLocked)
	stream.mutex.RUnlock()

	replicas.dropReplicas(stream.replicas, errStopped)
	applyWrite(2, false)
	_, isLocked = found.beginRead(routes)
	require.False(t, isLocked)
}

func TestRemovePrefixesFreesMemoryBeforeTheNextUpdate(t *testing.T) {
	// Without a watermark, the rows are those of an unfinished load.
	for _, state := range []lookup.State{lookup.StateAnswered, lookup.StatePending} {
		var replicas Replicas
		replicas.Initialize(nil, 1<<20)
		stream := &replicaStream{owner: &replicas}
		removed := &replica{prefix: "price:{a}:", storedPrefix: "price:{a}:", keyPrefix: "price:{a}:", stream: stream}
		stream.replicas, replicas.replicas[removed.prefix] = []*replica{removed}, removed
		update := rowwatch.Update{IsReset: true, Steps: []rowwatch.Step{{
			Rows:      []rowwatch.Row{{Key: []byte("price:{a}:1"), Found: true, Version: 1}},
			Watermark: lookup.Answer{State: state, ValidFrom: 1, AsOf: 1, ValidThrough: 1},
		}}}
		require.NoError(t, stream.applyUpdate(&update, &Watcher{Tables: []*discovery.Table{{Name: "price"}}}))
		require.Positive(t, replicas.usedBytes.Load())

		replicas.RemovePrefixes([]string{removed.prefix})
		require.Zero(t, replicas.usedBytes.Load())
		require.Nil(t, removed.rows)
	}
}
