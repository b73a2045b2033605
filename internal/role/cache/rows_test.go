package cache

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestComputedViewNeedsNoBuilder(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.builders, time.Hour)
		c.model.commitWrite("stock:a", "2")
		index := c.model.commitWrite("price:a", "1")
		require.JSONEq(t, `{"price": 1, "price_version": 3, "stock": 2}`, string(c.requireFresh(0, "card:a", index).Value))
		require.Zero(t, c.source.keyCount.Load()+c.builders[0].readKeyCount.Load())

		setLag(c.replicas, time.Hour)
		c.model.commitWrite("price:a", "3")
		time.Sleep(6 * time.Second)
		require.Contains(t, string(c.requireFresh(0, "card:a", 0).Value), `"price":3`)
		require.EqualValues(t, 2, c.source.keyCount.Load())
	})
}

func TestLaggingViewRowIsComputedFromItsInputs(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "label:a", 0)
		require.Zero(t, c.countReplicaReads())
		setLag(c.builders, time.Hour)
		c.model.commitWrite("price:a", "1")
		time.Sleep(6 * time.Second)
		require.True(t, c.requireFresh(0, "label:a", 0).Found)
		require.Equal(t, lookup.CodeBudgetExceeded, c.readKey(0, "copy:a", 0).Code)
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestViewIsNotFilledFromAnotherDefinition(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.builders[1].hasOtherDefinition.Store(true)
		c.builders[0].replyDelay.Store(int64(5 * hedgeDelay))
		c.requireFresh(0, "copy:a", 0)
		require.Zero(t, c.builders[1].readKeyCount.Load())
	})
}

func TestFailedRowRefusesOnlyItsKey(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		index := c.model.commitWrite("order:bad", string(lookup.EncodeRowFailure("division by zero")), "order:good", "1")
		// The second read is a hit.
		for range 2 {
			outcomes := c.readBatch(0, buildBatch(index, "copy:bad", "copy:good", "order:bad"))
			require.Equal(t, lookup.Answer{State: lookup.StateRefused, Code: lookup.CodeRowFailed, Reason: "division by zero"}, outcomes[0].Answer)
			require.True(t, outcomes[1].Found && outcomes[2].Found)
		}
	})
}

func TestInputsOfNamesOnlyInputs(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		batch := buildBatch(0, "order:a", "card:a", "_system:settings")
		batch.InputsOf = "card"
		for _, actual := range c.readBatch(0, batch) {
			require.Equal(t, lookup.StateInvalid, actual.State)
		}
	})
}

func TestInputsOfRefusedViewAreRefused(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		current := c.caches[0].layout.Load()
		refusing := &layout{config: current.config, tables: slices.Clone(current.tables), datasets: current.datasets}
		route := &refusing.tables[current.config.FindTable([]byte("card")).Index]
		route.Table, route.inputs = &config.Table{View: &config.View{Refusal: "its column is dropped"}}, nil
		batch := buildBatch(0, "price:a")
		batch.InputsOf = "card"
		require.Nil(t, refusing.findTableRoute(batch, &batch.Items[0]))
		require.Equal(t, lookup.CodeRowFailed, batch.Items[0].Code, batch.Items[0].Reason)
	})
}

func TestFloorAheadOfStalledBuilderIsMetFromInputs(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.requireFresh(0, "label:a", 0)
		setLag(c.builders, time.Hour)
		index := c.model.commitWrite("price:a", "1")
		actual := c.requireFresh(0, "label:a", index)
		require.Equal(t, index, actual.Version)
		require.LessOrEqual(t, actual.latency, minFloorWait+reviewInterval)
		require.Zero(t, c.source.keyCount.Load())
	})
}

func TestViewRowIsComputedFromInputsWhileBuildersAreSilent(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		for _, builder := range c.builders {
			builder.replyDelay.Store(int64(time.Hour))
		}
		var readers sync.WaitGroup
		for i := range 100 {
			time.Sleep(10 * time.Millisecond)
			readers.Go(func() { c.readKey(0, fmt.Sprint("label:", i), 0) })
		}
		require.LessOrEqual(t, c.requireFresh(0, "label:a", c.model.commitWrite("price:a", "1")).latency, fillTimeout+reviewInterval)
		readers.Wait()
		require.Zero(t, c.source.keyCount.Load())
	})
}
