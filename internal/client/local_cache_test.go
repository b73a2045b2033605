package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

func TestLocalEntryEndsWhenItsTableNeedsOtherAccess(t *testing.T) {
	cache, now := NewLocalCache(1<<20), clock.NewRuntime().Now()
	answer := lookup.Answer{State: lookup.StateAnswered, Moment: freshness.NewMoment(now), Limits: freshness.Limits{Budget: time.Hour}}
	cache.StoreAnswer("card:a", &discovery.Table{Path: "cards", ExposedPaths: []string{"cards", "prices"}}, answer, now)
	isAnswered := func(path, inputPath string) bool {
		table := &discovery.Table{Path: path, ExposedPaths: []string{"cards", inputPath}}
		return cache.AnswerItem(new(lookup.Item), "card:a", table, new(lookup.Batch), now)
	}
	require.True(t, isAnswered("cards", "prices"))
	require.False(t, isAnswered("staff", "prices"))
	require.False(t, isAnswered("cards", "staff"))
}

func TestLocalEntryOfAnUndescribedEpochMeetsNoEarlierFloor(t *testing.T) {
	const epochStart, earlierFloor = 5 * freshness.MinEpochJump, 7
	cache, now := NewLocalCache(1<<20), clock.NewRuntime().Now()
	table := &discovery.Table{EpochLimit: new(atomic.Uint64)}
	answer := lookup.Answer{State: lookup.StateAnswered, AsOf: epochStart, Moment: freshness.NewMoment(now), Limits: freshness.Limits{Budget: time.Hour}}
	cache.StoreAnswer("price:a", table, answer, now)
	isAnswered := func(floor freshness.CommitIndex, epochLimit uint64) bool {
		table.EpochLimit.Store(epochLimit)
		return cache.AnswerItem(&lookup.Item{Floor: floor}, "price:a", table, new(lookup.Batch), now)
	}
	require.False(t, isAnswered(earlierFloor, epochStart))
	require.True(t, isAnswered(earlierFloor, epochStart+1), "no epoch precedes the entry")
	require.True(t, isAnswered(earlierFloor, 0), "a source without epochs")
	require.True(t, isAnswered(epochStart, epochStart), "a floor of the entry's epoch")
	require.True(t, isAnswered(0, epochStart), "no floor")
}

func TestLocalEntryFromBeforeAnEpochServesNoNewSession(t *testing.T) {
	cache, now := NewLocalCache(1<<20), clock.NewRuntime().Now()
	answer := lookup.Answer{State: lookup.StateAnswered, AsOf: 9, Moment: freshness.NewMoment(now), Limits: freshness.Limits{Budget: time.Hour}}
	cache.StoreAnswer("rec:a", new(discovery.Table), answer, now)
	isAnswered := func(minLocalFloor freshness.CommitIndex) bool {
		return cache.AnswerItem(new(lookup.Item), "rec:a", &discovery.Table{MinLocalFloor: minLocalFloor}, new(lookup.Batch), now)
	}
	require.True(t, isAnswered(9))
	require.False(t, isAnswered(10))
}
