package client

import (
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
