package benchmark

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	loadConnectionCount = 8
	// loadBatchBytes is about the size of one request while a dataset is loaded.
	loadBatchBytes    = 128 << 10
	maxLoadAttempts   = 20
	warmingRetryDelay = 250 * time.Millisecond
	// streamedBatchKeys is the size of each transaction of streamWrites, unless the values are large.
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
	if err := s.visitAllKeys(ctx, s.writeAddress, s.writeInitialValues); err != nil {
		return fmt.Errorf("load %s: %w", s.name, err)
	}
	if err := s.visitAllKeys(ctx, s.address, s.newWarmingRead()); err != nil {
		return fmt.Errorf("read the dataset back from %s: %w", s.name, err)
	}
	return nil
}

// newWarmingRead returns a function that reads keys, again if a busy cache refuses to fetch them. It
// first rewrites one key on each connection, which then sees every earlier write.
func (s *server) newWarmingRead() func(c *connection, keyIndexes []uint32) error {
	batchMode := s.selectMode(modeMGet)
	var preparedConnections sync.Map
	return func(c *connection, keyIndexes []uint32) (err error) {
		if _, isPrepared := preparedConnections.LoadOrStore(c, true); !isPrepared {
			if err := s.writeInitialValues(c, keyIndexes[:1]); err != nil {
				return err
			}
		}
		for range maxLoadAttempts {
			if _, err := c.Write(batchMode.appendRequest(nil, keyIndexes)); err != nil {
				return err
			}
			if err = batchMode.verifyReply(c, keyIndexes); !errors.Is(err, errRefused) {
				break
			}
			time.Sleep(warmingRetryDelay)
		}
		return err
	}
}

// writeInitialValues repeats a write that a busy source did not take.
func (s *server) writeInitialValues(c *connection, keyIndexes []uint32) (err error) {
	for range maxLoadAttempts {
		if _, err := c.Write(s.appendWrite(nil, keyIndexes, 0)); err != nil {
			return err
		}
		if err = c.expectLine(s.getAcknowledgement()); err == nil || !strings.Contains(err.Error(), "-UNAVAILABLE") {
			break
		}
	}
	return err
}

// visitAllKeys assigns batches of consecutive keys to loadConnectionCount connections in turn.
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
		batchKeys := min(streamedBatchKeys, max(1, loadBatchBytes/s.contents.maxValueBytes))
		var request []byte
		for {
			select {
			case <-stop:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			case <-ticker.C:
			}
			for request = request[:0]; float64(sentKeys) < time.Since(startedAt).Seconds()*float64(keysPerSecond) && len(sent) < cap(sent); sentKeys += batchKeys {
				write := acknowledgedWrite{keyIndexes: t.drawKeys(batchKeys), sequence: s.contents.lastSequence.Add(1)}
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
