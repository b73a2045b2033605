package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func buildAnsweredBatch() *Batch {
	limits := freshness.Limits{Budget: 2 * time.Second, MaxStale: time.Hour}
	return &Batch{RequestHeader: RequestHeader{Budget: time.Second, RequiresFresh: true}, Items: []Item{
		{Key: []byte("a:1"), Floor: 3, Answer: Answer{State: StateAnswered, Found: true, Value: []byte{}, Version: 2, ValidFrom: 3, ValidThrough: 6, AsOf: 5, Moment: freshness.NewMoment(0), Limits: limits}},
		{Key: []byte("a:2"), Answer: Answer{State: StateAnswered, ValidFrom: 4, AsOf: 5, ValidThrough: 7}},
		{Key: []byte("a:3"), Answer: Answer{State: StateRefused, Code: CodeNoToken, Reason: "too old"}},
	}}
}

func TestRequestCarriesSelectedItems(t *testing.T) {
	var actual Batch
	require.NoError(t, actual.DecodeRequest(buildAnsweredBatch().AppendRequest(nil, []int{2, 0})))
	require.Equal(t, Batch{RequestHeader: RequestHeader{Budget: time.Second, RequiresFresh: true}, Items: []Item{{Key: []byte("a:3")}, {Key: []byte("a:1"), Floor: 3}}}, actual)
}

func TestResponseCountsTransitAsAgeButNotHeldTime(t *testing.T) {
	batch := buildAnsweredBatch()
	payload := batch.AppendResponse(nil, clock.Time(time.Second), 300*time.Millisecond)
	const sentAt = clock.Time(77 * time.Hour)
	var answers []Answer
	require.NoError(t, DecodeResponse(payload, 3, sentAt, func(_ int, answer Answer) { answers = append(answers, answer) }))

	age := answers[0].Moment.ComputeAge(sentAt.Add(800 * time.Millisecond))
	require.True(t, 1500*time.Millisecond <= age && age < 1520*time.Millisecond, "age=%v", age)
	answers[0].Moment = batch.Items[0].Moment
	for i, answer := range answers {
		require.Equal(t, batch.Items[i].Answer, answer)
	}
}

func TestCopyBytesKeepsEarlierCopies(t *testing.T) {
	var arena Arena
	first := arena.CopyBytes([]byte("first"))
	arena.CopyBytes(make([]byte, 1<<21))
	require.Equal(t, "first", string(first))
}

func FuzzDecode(f *testing.F) {
	f.Add(buildAnsweredBatch().AppendRequest(nil, []int{0, 1}))
	f.Add(buildAnsweredBatch().AppendResponse(nil, 1, 0))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if batch := new(Batch); batch.DecodeRequest(payload) == nil {
			require.LessOrEqual(t, len(batch.Items), len(payload))
		}
		_ = DecodeResponse(payload, 3, 0, func(_ int, answer Answer) {
			require.NotEqual(t, StatePending, answer.State)
			require.LessOrEqual(t, answer.Version, answer.AsOf)
		})
	})
}
