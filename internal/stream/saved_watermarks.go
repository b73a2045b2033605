package stream

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Samples are at least minSampleInterval apart, and their distance grows with their age. So maxSampleCount of them
// cover over 15 minutes, and the one that precedes a lagging upstream has at most about twice its lag.
const (
	minSampleInterval = 4 * time.Second
	maxSampleCount    = 16
)

// SavedWatermarks holds the newest verified watermark of each dataset, which may be from before a restart. It dates the
// stream of an upstream that may have been frozen. The zero value is ready for concurrent use.
type SavedWatermarks struct {
	mutex     sync.Mutex
	byDataset map[string]SavedHistory
}

// SavedHistory is the entry of one dataset. Its JSON also decodes as a freshness.Watermark, as earlier releases do.
type SavedHistory struct {
	freshness.Watermark
	// Samples are earlier verified watermarks, oldest first, for an upstream below Index. The slice is immutable.
	Samples []WatermarkSample `json:",omitempty"`
}

// WatermarkSample has the fields of a freshness.Watermark that a later one cannot supply.
type WatermarkSample struct {
	Index  freshness.CommitIndex
	Moment freshness.Moment
	ID     uint64
}

// Store replaces the newest watermark of dataset, unless watermark is one of its samples. Zero deletes the samples too.
func (w *SavedWatermarks) Store(dataset string, watermark freshness.Watermark) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byDataset == nil {
		w.byDataset = map[string]SavedHistory{}
	}
	history := w.byDataset[dataset]
	samples := history.Samples
	if watermark.Moment.IsVerified() &&
		slices.ContainsFunc(samples, func(sample WatermarkSample) bool { return sample.ID == watermark.ID }) {
		return
	}
	for len(samples) > 0 && samples[len(samples)-1].Moment >= watermark.Moment {
		samples = samples[:len(samples)-1]
	}
	if history.Moment.IsVerified() && history.Moment < watermark.Moment && history.ID != watermark.ID &&
		(len(samples) == 0 || history.Moment-samples[len(samples)-1].Moment >= freshness.Moment(minSampleInterval)) {
		samples = appendSample(samples, WatermarkSample{Index: history.Index, Moment: history.Moment, ID: history.ID})
	}
	w.byDataset[dataset] = SavedHistory{Watermark: watermark, Samples: samples}
}

// appendSample returns a copy of samples with added, without each sample whose neighbors are no further apart than
// the later neighbor is from added.
func appendSample(samples []WatermarkSample, added WatermarkSample) []WatermarkSample {
	samples = append(slices.Clone(samples), added)
	for i := len(samples) - 2; i > 0; i-- {
		if samples[i+1].Moment-samples[i-1].Moment <= added.Moment-samples[i+1].Moment {
			samples = slices.Delete(samples, i, i+1)
		}
	}
	return samples[max(0, len(samples)-maxSampleCount):]
}

// Load returns the zero value for a dataset that has had no watermark.
func (w *SavedWatermarks) Load(dataset string) freshness.Watermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.byDataset[dataset].Watermark
}

// findSample returns the youngest sample of dataset through position, with the settings of the newest watermark. It
// returns zero if there is none, or if position has reached the newest watermark.
func (w *SavedWatermarks) findSample(dataset string, position freshness.CommitIndex) freshness.Watermark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	newest := w.byDataset[dataset]
	for _, sample := range slices.Backward(newest.Samples) {
		if sample.Index <= position && position < newest.Index {
			return freshness.Watermark{
				Index: sample.Index, Moment: sample.Moment, ID: sample.ID,
				WallTime: newest.WallTime - int64(newest.Moment-sample.Moment), Settings: newest.Settings,
			}
		}
	}
	return freshness.Watermark{}
}

// LoadAll returns a copy of every dataset's entry.
func (w *SavedWatermarks) LoadAll() map[string]SavedHistory {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return maps.Clone(w.byDataset)
}

// RestoreAll replaces every entry with byDataset, a result of LoadAll, which the caller must not modify afterwards.
func (w *SavedWatermarks) RestoreAll(byDataset map[string]SavedHistory) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.byDataset = byDataset
}
