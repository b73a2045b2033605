package service

import (
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// expectedCounts are by path.
type expectedCounts struct{ requests, answers, recentAnswers map[string]int }

// addRandomRequest adds keys of up to variety tables and ages to read. Those over 5 s old are refused.
func (e *expectedCounts) addRandomRequest(t *testing.T, random *rand.Rand, read *Read, now clock.Time, variety int) {
	paths := map[string]bool{}
	for range 1 + random.IntN(variety+1) {
		key := []string{"price:a", "stock:a", "card:a", "order:a"}[random.IntN(variety)%4]
		require.NoError(t, read.AddKeys(nil, [][]byte{[]byte(key)}, &Floors{}))
		last, age := len(read.Routes)-1, 300*time.Millisecond+time.Duration(random.IntN(variety))*time.Second
		item, path := &read.Batch.Items[last], read.GetPathName(last)
		item.State, item.Moment, item.Limits.Budget = lookup.StateAnswered, freshness.NewMoment(now.Add(-age)), 5*time.Second
		if paths[path] = true; variety > 1 && random.IntN(5) == 0 {
			item.Refuse("the key is refused before its definition is bound")
			item.DefinitionID = 0
		} else if age < item.Limits.Budget {
			if e.answers[path]++; age < 2*time.Second {
				e.recentAnswers[path]++
			}
		}
	}
	read.Batch.EndRequest()
	for path := range paths {
		e.requests[path]++
	}
}

func TestHistogramsCountEachRequestAndKeyOnce(t *testing.T) {
	s, _ := newTestService(t)
	random, now := rand.New(rand.NewPCG(1, 1)), clock.Time(time.Hour)
	expected := expectedCounts{map[string]int{}, map[string]int{}, map[string]int{}}
	var recording sync.WaitGroup
	for range 300 {
		read, variety := newTestRead(t, s, &Floors{}, ""), 1+random.IntN(8)
		for range 2 + random.IntN(20) {
			expected.addRandomRequest(t, random, read, now, variety)
		}
		split := read.Batch.RequestEnds[random.IntN(len(read.Batch.RequestEnds)-1)]
		for _, part := range [][2]int{{0, split}, {split, len(read.Routes)}} {
			recording.Go(func() {
				recorder := s.BeginRecording(read.GetReplyConditions(now))
				recorder.AddRequests(&read.Batch, part[0], part[1], time.Millisecond)
				s.EndRecording(recorder)
			})
		}
	}
	recording.Wait()
	require.Equal(t, expected.requests, testenv.CountSamples(t, s.Env, "freshpath_read_latency_seconds", 0.001))
	require.Empty(t, testenv.CountSamples(t, s.Env, "freshpath_read_latency_seconds", 0.0005))
	require.Equal(t, expected.answers, testenv.CountSamples(t, s.Env, "freshpath_served_age_seconds", math.Inf(1)))
	require.Equal(t, expected.recentAnswers, testenv.CountSamples(t, s.Env, "freshpath_served_age_seconds", 2))
}

func TestSlowLogIsBounded(t *testing.T) {
	s, _ := newTestService(t)
	read := newTestRead(t, s, &Floors{}, strings.Repeat("price:"+strings.Repeat("k", 200)+" ", 100))
	addReads := func(now clock.Time) {
		for range 2 * MaxSlowReads {
			if s.SlowLog.AcceptsRead(time.Second, now) {
				s.SlowLog.AddRead(read.GetReplyConditions(now), Caller{}, read.Batch.Items, time.Second)
			}
		}
	}
	addReads(0)
	addReads(clock.Time(minSlowReadLifetime - 1))
	require.Equal(t, MaxSlowReads-1, s.SlowLog.ListReads()[0].ID)
	addReads(clock.Time(minSlowReadLifetime))
	entries := s.SlowLog.ListReads()
	require.Len(t, entries, MaxSlowReads)
	require.Equal(t, 2*MaxSlowReads-1, entries[0].ID)
	require.Equal(t, 100, entries[0].KeyCount)
	require.Len(t, entries[0].Keys, maxSlowReadKeys)
	require.True(t, strings.HasSuffix(entries[0].Keys[0], "k... (78 more bytes)"))
}
