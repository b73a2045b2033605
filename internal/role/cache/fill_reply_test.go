package cache

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

type unbufferedOutput struct{}

func (unbufferedOutput) Cork()   {}
func (unbufferedOutput) Uncork() {}

// Each read joins an earlier fill for its first key, and then waits for a later one while other replies arrive.
func TestValuesSurviveTheReuseOfReplyMemory(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		const readCount, keyDistance = 400, 40
		formatKey := func(i int) string { return fmt.Sprint("order:", i) }
		for i := range readCount + keyDistance {
			c.model.commitWrite(formatKey(i), formatKey(i))
		}
		time.Sleep(time.Second)
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(5 * time.Millisecond))
		}
		checkValues := func(batch *lookup.Batch) {
			for _, item := range batch.Items {
				assert.Equal(t, string(item.Key), string(item.Value))
			}
		}
		var reads sync.WaitGroup
		var blockingBatches []*lookup.Batch
		for i := range readCount {
			time.Sleep(100 * time.Microsecond)
			batch := buildBatch(0, formatKey(i), formatKey(i+keyDistance))
			if i%50 == 0 {
				blockingBatches = append(blockingBatches, batch)
				reads.Go(func() { c.readBatch(0, batch) })
				continue
			}
			reads.Add(1)
			c.caches[0].StartRead(batch, unbufferedOutput{}, func() {
				checkValues(batch)
				reads.Done()
			})
			c.caches[0].SendFills()
		}
		reads.Wait()
		for _, batch := range blockingBatches {
			checkValues(batch)
		}
	})
}
