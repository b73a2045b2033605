package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// maxRate keeps the gaps between arrivals well above the clock's resolution.
const maxRate = 100e6

// Rates are the offered load, per second.
type Rates struct {
	// Reads counts requests, of 10 keys on average. Reads of aggregate views add 2% to it.
	Reads float64
	// Writes counts transactions, checkouts included.
	Writes float64
	// FeedRows counts the rows of the bulk feed into prices, stock and recommendations.
	FeedRows float64
	// HotBatchReads counts the reads of the hot batch, and HotKeyWrites the writes of each of its keys.
	HotBatchReads, HotKeyWrites float64
}

// Validate returns an error unless every rate is in range.
func (r Rates) Validate() error {
	if lowest := min(r.Reads, r.Writes, r.FeedRows, r.HotBatchReads, r.HotKeyWrites); math.IsNaN(lowest) || lowest < 0 || max(r.Reads, r.Writes, r.FeedRows) > maxRate {
		return fmt.Errorf("invalid rates: reads=%v writes=%v feed_rows=%v, expected 0 to %d per second", r.Reads, r.Writes, r.FeedRows, int(maxRate))
	}
	return nil
}

// findRate returns the rate that has the name of its command-line flag, or nil.
func (r *Rates) findRate(name string) *float64 {
	return map[string]*float64{"read-rate": &r.Reads, "write-rate": &r.Writes, "feed-rate": &r.FeedRows}[name]
}

// RateStep changes one rate during a run. UnmarshalText makes one.
type RateStep struct {
	time time.Duration
	name string
	rate float64
}

// UnmarshalText parses TIME:NAME=RATE, such as 20s:read-rate=4000.
func (s *RateStep) UnmarshalText(text []byte) error {
	timeText, change, _ := strings.Cut(string(text), ":")
	name, rateText, _ := strings.Cut(change, "=")
	stepTime, timeErr := time.ParseDuration(timeText)
	rate, rateErr := strconv.ParseFloat(rateText, 64)
	var rates Rates
	if errors.Join(timeErr, rateErr) != nil || stepTime < 0 || rates.findRate(name) == nil {
		return fmt.Errorf("invalid step %q: expected TIME:NAME=RATE, such as 20s:read-rate=4000, where NAME is read-rate, write-rate or feed-rate", text)
	}
	*s, *rates.findRate(name) = RateStep{stepTime, name, rate}, rate
	return rates.Validate()
}

// ComputePeakRates returns the largest value of each rate that this generator's steps reach.
func (d *Driver) ComputePeakRates() Rates {
	peak := d.options.Rates
	for _, step := range d.options.Steps {
		rate := peak.findRate(step.name)
		*rate = max(*rate, step.rate)
	}
	return peak
}

func (d *Driver) applySteps(ctx context.Context, start time.Duration) {
	for _, step := range slices.SortedStableFunc(slices.Values(d.options.Steps), func(a, b RateStep) int { return cmp.Compare(a.time, b.time) }) {
		if !watch.Sleep(ctx, start+step.time-d.recorder.Now()) {
			return
		}
		rates := *d.rates.Load()
		*rates.findRate(step.name) = step.rate
		d.rates.Store(&rates)
	}
}
