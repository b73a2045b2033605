package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/testing/history"
)

type memoryRow struct {
	value   string
	version uint64
}

// memoryStore is a linearizable Store with the base tables and card. Its fields inject defects.
type memoryStore struct {
	mutex sync.Mutex
	rows  map[string]memoryRow
	index uint64
	// frozen, if set, answers the reads in place of the current state.
	frozen                     *memoryStore
	readLatency, commitLatency time.Duration
	// losesReplies makes every tenth commit report an unknown outcome.
	losesReplies bool
	onRead       func([]history.Answer)
	onCommit     func(*history.Write)
	moveCount    int
}

func newMemoryStore() *memoryStore {
	return &memoryStore{rows: map[string]memoryRow{}, commitLatency: 5 * time.Millisecond}
}

func (s *memoryStore) CountRegions() int      { return 3 }
func (s *memoryStore) NewSession(int) Session { return s }

func (s *memoryStore) MoveTo(int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.moveCount++
	return nil
}

func (s *memoryStore) findRow(key string) memoryRow {
	id, isCard := strings.CutPrefix(key, "card:")
	price, stock := s.rows["price:"+id], s.rows["stock:"+id]
	if !isCard || price.version == 0 {
		return s.rows[key]
	}
	if stock.version == 0 {
		stock.value = "null"
	}
	return memoryRow{fmt.Sprintf(`{"price":%s,"price_version":%d,"stock":%s,"stock_version":%d}`, price.value, price.version, stock.value, stock.version), s.index}
}

func (s *memoryStore) Read(_ context.Context, answers []history.Answer) (time.Time, error) {
	time.Sleep(s.readLatency)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s
	if s.frozen != nil {
		state = s.frozen
	}
	for i := range answers {
		found := state.findRow(answers[i].Key)
		answers[i] = history.Answer{
			Key: answers[i].Key, Status: history.StatusFresh, Found: found.version != 0, Value: []byte(found.value),
			Version: found.version, AsOf: state.index, Age: time.Millisecond,
		}
	}
	if s.onRead != nil {
		s.onRead(answers)
	}
	return time.Now(), nil
}

func (s *memoryStore) Commit(_ context.Context, write *history.Write) error {
	time.Sleep(s.commitLatency)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.onCommit != nil {
		s.onCommit(write)
	}
	for _, condition := range write.Conditions {
		if s.rows[condition.Key].version != condition.Version {
			write.Outcome = history.OutcomeConflict
			return errors.New("conflict")
		}
	}
	s.index++
	for _, mutation := range write.Mutations {
		s.rows[mutation.Key] = (memoryRow{string(mutation.Value), s.index})
		if mutation.IsDelete {
			delete(s.rows, mutation.Key)
		}
	}
	if s.losesReplies && s.index%10 == 0 {
		return errors.New("reply lost")
	}
	write.Outcome, write.Index = history.OutcomeCommitted, s.index
	return nil
}
