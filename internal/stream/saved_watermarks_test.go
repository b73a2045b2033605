package stream

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// newWatermarkAt returns the watermark of a source that commits once a second.
func newWatermarkAt(seconds int) freshness.Watermark {
	elapsed := time.Duration(seconds) * time.Second
	return freshness.Watermark{
		Index: freshness.CommitIndex(seconds), Moment: freshness.NewMoment(clock.Time(0).Add(elapsed)),
		ID: uint64(seconds), WallTime: int64(elapsed),
	}
}

func TestSavedSamplePrecedesEachLag(t *testing.T) {
	const uptimeSeconds = 20_000
	var saved SavedWatermarks
	for now := 1; now <= uptimeSeconds; now++ {
		saved.Store(BaseDataset, newWatermarkAt(now))
		require.LessOrEqual(t, len(saved.LoadAll()[BaseDataset].Samples), maxSampleCount)
		for _, lagSeconds := range []int{1, 10, 60, 900} {
			if position := now - lagSeconds; position > 0 {
				sample := saved.findSample(BaseDataset, freshness.CommitIndex(position))
				index := int(sample.Index)
				if sample != newWatermarkAt(index) || index > position || now-index > 2*lagSeconds+5 {
					t.Fatalf("now=%d, position=%d: sample=%+v", now, position, sample)
				}
			}
		}
	}
	require.Zero(t, saved.findSample(BaseDataset, uptimeSeconds))

	saved.Store(BaseDataset, saved.findSample(BaseDataset, uptimeSeconds-60))
	require.Equal(t, newWatermarkAt(uptimeSeconds), saved.Load(BaseDataset))

	saved.Store(BaseDataset, freshness.Watermark{})
	saved.Store(BaseDataset, newWatermarkAt(uptimeSeconds+1))
	require.Zero(t, saved.findSample(BaseDataset, uptimeSeconds))
}

func TestSavedHistoryIsCompatibleWithASingleWatermark(t *testing.T) {
	var saved SavedWatermarks
	saved.Store(BaseDataset, newWatermarkAt(1))
	saved.Store(BaseDataset, newWatermarkAt(2))
	content, err := json.Marshal(saved.LoadAll())
	require.NoError(t, err)
	var watermarks map[string]freshness.Watermark
	require.NoError(t, json.Unmarshal(content, &watermarks))
	require.Equal(t, map[string]freshness.Watermark{BaseDataset: newWatermarkAt(2)}, watermarks)

	content, err = json.Marshal(watermarks)
	require.NoError(t, err)
	var histories map[string]SavedHistory
	require.NoError(t, json.Unmarshal(content, &histories))
	require.Equal(t, map[string]SavedHistory{BaseDataset: {Watermark: newWatermarkAt(2)}}, histories)
}
