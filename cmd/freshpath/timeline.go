package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/testing/plot"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

type timelineCommand struct {
	File   string   `arg:"" help:"A .jsonl file from 'load --timeline'."`
	Phase  []phase  `sep:"none" placeholder:"START-END:NAME" help:"Summarize this period and shade it in the plot, such as 30s-50s:outage (default: the whole run)."`
	Series []string `default:"order_status,prices,stock_levels,recommendations" help:"The series whose fresh share the plot shows."`
	SVG    string   `name:"svg" placeholder:"F" help:"Write the plot to this file."`
}

type phase struct {
	name       string
	start, end time.Duration
}

// UnmarshalText parses START-END:NAME.
func (p *phase) UnmarshalText(text []byte) error {
	period, name, _ := strings.Cut(string(text), ":")
	startText, endText, _ := strings.Cut(period, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if errors.Join(startErr, endErr) != nil || end <= start {
		return fmt.Errorf("invalid phase %q: expected START-END:NAME with START before END, such as 30s-50s:outage", text)
	}
	*p = phase{name, start, end}
	return nil
}

func (c *timelineCommand) Run() error {
	intervals, err := workload.ReadTimelineFile(c.File)
	if err != nil {
		return err
	}
	phases := c.Phase
	if len(phases) == 0 {
		phases = []phase{{name: "whole run", end: intervals[len(intervals)-1].End}}
	}
	for _, p := range phases {
		if err := p.printSummary(intervals); err != nil {
			return fmt.Errorf("%s: %w", c.File, err)
		}
	}
	printRecoveries(intervals)
	if c.SVG == "" {
		return nil
	}
	figure, err := workload.PlotTimeline(intervals, c.Series)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	for _, p := range c.Phase {
		figure.Bands = append(figure.Bands, plot.Band{Name: p.name, StartSeconds: p.start.Seconds(), EndSeconds: p.end.Seconds()})
	}
	return os.WriteFile(c.SVG, figure.RenderSVG(), 0o666)
}

// printRecoveries describes the seconds after each outage of the source.
func printRecoveries(intervals []*workload.Interval) {
	var sum workload.IntervalSum
	for _, interval := range intervals {
		sum.Add(interval)
	}
	end := intervals[len(intervals)-1].End
	whole := sum.Summarize(end, end)
	for _, interval := range intervals {
		if interval.FirstWatermarkAt > 0 {
			fmt.Print(whole.FormatRecovery(interval.FirstWatermarkAt))
		}
	}
}

// printSummary combines the intervals whose middle is in p.
func (p *phase) printSummary(intervals []*workload.Interval) error {
	var sum workload.IntervalSum
	var end, duration time.Duration
	for _, interval := range intervals {
		if reads := &interval.Reads; reads.Histogram == nil && reads.RefusalHistogram == nil && reads.CountRequests() > reads.DroppedCount {
			return errors.New("it has no latency histograms; 'load --timeline' records them")
		}
		if middle := interval.FindMiddle(); p.start <= middle && middle < p.end {
			sum.Add(interval)
			end, duration = interval.End, duration+interval.Duration
		}
	}
	if duration == 0 {
		return fmt.Errorf("it has no interval from %v to %v", p.start, p.end)
	}
	fmt.Printf("%s, %v to %v\n%s\n", p.name, p.start, p.end.Round(time.Millisecond), sum.Summarize(end, duration).FormatTable())
	return nil
}
