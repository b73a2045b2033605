package workload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// constantStore answers every key at once, with the same value.
type constantStore struct {
	Session
	value []byte
}

func (constantStore) CountRegions() int        { return 1 }
func (s constantStore) NewSession(int) Session { return s }

func (s constantStore) Read(_ context.Context, answers []history.Answer) (time.Time, error) {
	for i := range answers {
		answer := &answers[i]
		answer.Status, answer.Found, answer.Value, answer.Version, answer.AsOf = history.StatusFresh, true, s.value, 1000, 90_000
	}
	return time.Time{}, nil
}

// BenchmarkReadOverhead measures what the generator adds to one read: its keys, its record and its statistics.
func BenchmarkReadOverhead(b *testing.B) {
	driver, err := New(Options{Store: constantStore{value: make([]byte, 60)}, Config: config.Default(), Catalog: NewCatalog(1_000_000, 100)})
	require.NoError(b, err)
	w := driver.newWorker(0, 0)
	for seed := uint64(0); b.Loop(); seed++ {
		w.beginRequest(arrival{seed: seed})
		w.seriesIndex = w.planRead()
		w.executeRead(b.Context())
	}
}
