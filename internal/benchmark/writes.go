package benchmark

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	loadConnectionCount = 8
	// loadBatchBytes is about the size of one request while a dataset is loaded.
	loadBatchBytes = 128 << 10
	// streamedBatchKeys is the size of each transaction of streamWrites.
	streamedBatchKeys = 10
	streamInterval    = 2 * time.Millisecond
)

// acknowledgedWrite set its keys to the values of one sequence number.
type acknowledgedWrite struct {
	keyIndexes     []uint32
	sequence       uint32
	acknowledgedAt time.Time
}

// appendWrite appends a request that has one line as its reply.
func (s *server) appendWrite(buffer []byte, keyIndexes []uint32, sequence uint32) []byte {
	if s.name != nameMemcached {
		buffer = append(appendLength(buffer, '*', 1+2*len(keyIndexes)), "$4\r\nMSET\r\n"...)
	}
	for i, keyIndex := range keyIndexes {
		valueBytes := s.contents.computeValueBytes(keyIndex, sequence)
		switch {
		case s.name != nameMemcached:
			buffer = appendLength(appendKeyArguments(buffer, keyIndexes[i:i+1]), '$', valueBytes)
		case i < len(keyIndexes)-1:
			buffer = fmt.Appendf(appendKey(append(buffer, "set "...), keyIndex), " 0 0 %d noreply\r\n", valueBytes)
		default:
			buffer = fmt.Appendf(appendKey(append(buffer, "set "...), keyIndex), " 0 0 %d\r\n", valueBytes)
		}
		buffer = append(s.contents.appendValue(buffer, keyIndex, sequence), "\r\n"...)
	}
	return buffer
}

func (s *server) getAcknowledgement() string {
	if s.name == nameMemcached {
		return "STORED"
	}
	return "+OK"
}

// loadDataset writes every key, and then reads every key, which fills a freshpath cache.
func (s *server) loadDataset(ctx context.Context, d dataset) error {
	s.contents = newContents(d)
	err := s.visitAllKeys(ctx, s.writeAddress, func(c *connection, keyIndexes []uint32) error {
		if _, err := c.Write(s.appendWrite(nil, keyIndexes, 0)); err != nil {
			return err
		}
		return c.expectLine(s.getAcknowledgement())
	})
	if err != nil {
		return fmt.Errorf("load %s: %w", s.name, err)
	}
	// A write through the measured cache makes that connection wait for all earlier ones.
	batchMode := s.selectMode(modeMGet)
	err = s.visitAllKeys(ctx, s.address, func(c *connection, keyIndexes []uint32) error {
		request, isFirst := []byte(nil), keyIndexes[0] < uint32(loadConnectionCount*len(keyIndexes))
		if isFirst {
			request = s.appendWrite(request, keyIndexes[:1], 0)
		}
		if _, err := c.Write(batchMode.appendRequest(request, keyIndexes)); err != nil {
			return err
		}
		if isFirst {
			if err := c.expectLine(s.getAcknowledgement()); err != nil {
				return err
			}
		}
		return batchMode.verifyReply(c, keyIndexes)
	})
	if err != nil {
		return fmt.Errorf("read the dataset back from %s: %w", s.name, err)
	}
	return nil
}

// visitAllKeys deals batches of consecutive keys to loadConnectionCount connections in turn.
func (s *server) visitAllKeys(ctx context.Context, address string, visit func(c *connection, keyIndexes []uint32) error) error {
	keyCount, batchKeys := s.contents.keyCount, min(1000, max(1, loadBatchBytes/s.contents.minValueBytes), max(1, 32*loadBatchBytes/s.contents.maxValueBytes))
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range loadConnectionCount {
		workers.Go(func() error {
			c, err := s.dialConnection(ctx, address, maxReadBufferBytes)
			var keyIndexes []uint32
			for start := worker * batchKeys; err == nil && start < keyCount; start += loadConnectionCount * batchKeys {
				keyIndexes = keyIndexes[:0]
				for keyIndex := start; keyIndex < min(start+batchKeys, keyCount); keyIndex++ {
					keyIndexes = append(keyIndexes, uint32(keyIndex))
				}
				err = visit(c, keyIndexes)
			}
			return err
		})
	}
	return workers.Wait()
}

// streamWrites rewrites keys of t, open loop, until stop is closed. One connection keeps them in order.
func (s *server) streamWrites(ctx context.Context, t trace, keysPerSecond int, stop <-chan struct{}) error {
	tasks, ctx := errgroup.WithContext(ctx)
	c, err := s.dialConnection(ctx, s.writeAddress, maxReadBufferBytes)
	if err != nil {
		return err
	}
	sent := make(chan acknowledgedWrite, 1<<16)
	tasks.Go(func() error {
		for write := range sent {
			if err := c.expectLine(s.getAcknowledgement()); err != nil {
				return fmt.Errorf("write to %s: %w", s.name, err)
			}
			write.acknowledgedAt = time.Now()
			s.contents.recordWrite(write)
		}
		return nil
	})
	tasks.Go(func() error {
		defer close(sent)
		ticker, startedAt, sentKeys := time.NewTicker(streamInterval), time.Now(), 0
		defer ticker.Stop()
		var request []byte
		for {
			select {
			case <-stop:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			case <-ticker.C:
			}
			for request = request[:0]; float64(sentKeys) < time.Since(startedAt).Seconds()*float64(keysPerSecond) && len(sent) < cap(sent); sentKeys += streamedBatchKeys {
				write := acknowledgedWrite{keyIndexes: t.drawKeys(streamedBatchKeys), sequence: s.contents.lastSequence.Add(1)}
				request = s.appendWrite(request, write.keyIndexes, write.sequence)
				sent <- write
			}
			if _, err := c.Write(request); err != nil {
				return err
			}
		}
	})
	return tasks.Wait()
}

// recordWrite also makes the writes that have left the budget required. It waits a second longer,
// for the time between a read and its verification.
func (c *contents) recordWrite(write acknowledgedWrite) {
	c.recentWrites = append(c.recentWrites, write)
	expiredCount := slices.IndexFunc(c.recentWrites, func(w acknowledgedWrite) bool {
		return write.acknowledgedAt.Sub(w.acknowledgedAt) < budget+time.Second
	})
	for _, expired := range c.recentWrites[:expiredCount] {
		for _, keyIndex := range expired.keyIndexes {
			c.requiredSequences[keyIndex].Store(expired.sequence)
		}
	}
	c.recentWrites = c.recentWrites[expiredCount:]
}
