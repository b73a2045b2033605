package workload

import (
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/testing/plot"
)

// PlotTimeline returns a figure of the rates, the read latency, and the fresh share of each named series.
func PlotTimeline(intervals []*Interval, seriesNames []string) (*plot.Figure, error) {
	if intervals = slices.DeleteFunc(slices.Clone(intervals), (*Interval).IsPartial); len(intervals) == 0 {
		return nil, errors.New("the timeline has no whole second")
	}
	// The last writes can end long after the load.
	for intervals[0].Reads.CountRequests() > 0 && intervals[len(intervals)-1].Reads.CountRequests() == 0 {
		intervals = intervals[:len(intervals)-1]
	}
	// A negative value leaves the point out.
	buildLine := func(name string, computeValue func(*Interval) float64) plot.Line {
		line := plot.Line{Name: name}
		for _, interval := range intervals {
			if value := computeValue(interval); value >= 0 {
				line.Points = append(line.Points, plot.Point{Seconds: interval.FindMiddle().Seconds(), Value: value})
			}
		}
		return line
	}
	freshShares := plot.Panel{Title: "Fresh requests, %"}
	for _, name := range seriesNames {
		if intervals[0].FindSeries(name) == nil {
			return nil, fmt.Errorf("the timeline has no series %q", name)
		}
		freshShares.Lines = append(freshShares.Lines, buildLine(name, func(i *Interval) float64 {
			if s := i.FindSeries(name); s != nil && s.CountRequests() > 0 {
				return 100 * s.ComputeShare(s.FreshCount)
			}
			return -1
		}))
	}
	return &plot.Figure{EndSeconds: intervals[len(intervals)-1].End.Seconds(), Panels: []plot.Panel{
		{Title: "Read requests/s", Lines: []plot.Line{
			buildLine("fresh", func(i *Interval) float64 { return i.ComputeRate(i.Reads.FreshCount) }),
			buildLine("refused", func(i *Interval) float64 { return i.ComputeRate(i.Reads.RefusedCount) }),
			buildLine("degraded", func(i *Interval) float64 { return i.ComputeRate(i.Reads.DegradedCount) }),
		}},
		freshShares,
		{Title: "Read latency, ms", IsLogarithmic: true, Lines: []plot.Line{
			buildLine("p50", func(i *Interval) float64 { return 1000 * i.Reads.P50.Seconds() }),
			buildLine("p99", func(i *Interval) float64 { return 1000 * i.Reads.P99.Seconds() }),
			buildLine("p99.9", func(i *Interval) float64 { return 1000 * i.Reads.P999.Seconds() }),
		}},
		{Title: "At the source, per second", Lines: []plot.Line{
			buildLine("commits", func(i *Interval) float64 { return i.ComputeRate(i.Writes.FreshCount) }),
			buildLine("escalations", func(i *Interval) float64 { return i.ComputeRate(int64(i.EscalationCount)) }),
		}},
	}}, nil
}
