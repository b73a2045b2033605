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
		const readCount, keyDistance, blockingCount = 400, 40, 10
		formatKey := func(i int) string { return fmt.Sprint("order:", i) }
		for i := range readCount + keyDistance + blockingCount {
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
		for i := range readCount {
			time.Sleep(100 * time.Microsecond)
			batch := buildBatch(0, formatKey(i), formatKey(i+keyDistance))
			reads.Add(1)
			c.caches[0].StartRead(batch, unbufferedOutput{}, func() {
				checkValues(batch)
				reads.Done()
			})
			c.caches[0].SendFills()
		}
		reads.Wait()

		// The values of a read without an output outlive it.
		var blockingBatches []*lookup.Batch
		for i := range blockingCount {
			blockingBatches = append(blockingBatches, buildBatch(0, formatKey(readCount+keyDistance+i)))
			c.readBatch(0, blockingBatches[i])
		}
		for _, batch := range blockingBatches {
			checkValues(batch)
		}
	})
}

func TestReadReleasesTheRepliesOfTwoCalls(t *testing.T) {
	read := &tableRead{parent: &pendingRead{pendingRequest: pendingRequest{output: unbufferedOutput{}}}}
	first, second := newFillReply(), newFillReply()
	for _, reply := range []*fillReply{first, first, second, second} {
		read.retainReply(reply)
	}
	assert.EqualValues(t, 2, first.userCount.Load())
	read.releaseReply()
	assert.EqualValues(t, 1, first.userCount.Load())
	assert.EqualValues(t, 1, second.userCount.Load())
}
