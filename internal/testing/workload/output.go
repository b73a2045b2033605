package workload

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxRefusalLength cuts the examples in a table. Timeline files have the whole text.
const maxRefusalLength = 200

// minPrintedLateness is the generator's lateness from which the line of a second names it.
const minPrintedLateness = 20 * time.Millisecond

// FormatDuration returns duration with at most three significant digits below 1000 s.
func FormatDuration(duration time.Duration) string {
	if duration < 999500*time.Microsecond {
		return fmt.Sprintf("%.3gms", duration.Round(10*time.Microsecond).Seconds()*1000)
	}
	if duration < 100*time.Second {
		return fmt.Sprintf("%.3gs", duration.Seconds())
	}
	return fmt.Sprintf("%.0fs", duration.Seconds())
}

// FormatLine returns the interval as one line. It names only the series that were not all fresh.
func (i *Interval) FormatLine() string {
	var line strings.Builder
	fmt.Fprintf(&line, "%4.0fs  reads %7.0f/s %8.0f keys/s p99 %-7s  writes %6.0f/s p99 %-7s  escalations %d",
		i.End.Seconds(), i.ComputeRate(i.Reads.CountRequests()), i.ComputeRate(i.Reads.KeyCount), FormatDuration(i.Reads.P99),
		i.ComputeRate(i.Writes.FreshCount), FormatDuration(i.Writes.P99), i.EscalationCount)
	if feed := i.FindSeries(SeriesFeed); feed.CountRequests() > 0 {
		fmt.Fprintf(&line, "  feed %.0f rows/s", i.ComputeRate(feed.KeyCount))
	}
	for _, s := range i.Series {
		if s.DegradedCount > 0 {
			fmt.Fprintf(&line, "  %s degraded %.3g%% age %s", s.Name, 100*s.ComputeShare(s.DegradedCount), FormatDuration(s.MaxAge))
		}
		if s.RefusedCount > 0 && !s.isRepetition() {
			fmt.Fprintf(&line, "  %s refused %.3g%%", s.Name, 100*s.ComputeShare(s.RefusedCount))
		}
	}
	if lateness := i.FindSeries(SeriesLateness).MaxLatency; lateness >= minPrintedLateness {
		fmt.Fprintf(&line, "  generator late by %s", FormatDuration(lateness))
	}
	return line.String()
}

func (i *Interval) listActiveSeries() []Series {
	return slices.DeleteFunc(slices.Concat(i.Series, []Series{i.Reads, i.Writes}), func(s Series) bool { return s.CountRequests() == 0 })
}

// FormatTable returns one row for each series that had requests, and an example of each one's refusals.
func (i *Interval) FormatTable() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "series\trequests/s\tkeys/s\tfresh or committed\tdegraded\tconflicts\trefused\tp50\tp99\tp99.9\tmax\tmax age"+
		"\tgoodput/s\tanswered p99\trefusal p99\trefusal max\tdropped\tfresh without writers")
	for _, s := range i.listActiveSeries() {
		if s.Name == SeriesLateness {
			continue
		}
		_, _ = fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.4f%%\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%s", s.Name, i.ComputeRate(s.CountRequests()),
			i.ComputeRate(s.KeyCount), 100*s.ComputeShare(s.FreshCount), s.DegradedCount, s.ConflictCount, s.RefusedCount,
			FormatDuration(s.P50), FormatDuration(s.P99), FormatDuration(s.P999), FormatDuration(s.MaxLatency), FormatDuration(s.MaxAge))
		shareWithoutWriters := "-"
		if s.isPath() {
			shareWithoutWriters = fmt.Sprintf("%.4f%%", 100*i.CountWithoutWriters(&s).ComputeServedShare())
		}
		_, _ = fmt.Fprintf(table, "\t%.0f\t%s\t%s\t%s\t%d\t%s\n", i.ComputeRate(s.FreshCount+s.ConflictCount),
			FormatDuration(s.AnsweredP99), FormatDuration(s.RefusalP99), FormatDuration(s.MaxRefusalLatency), s.DroppedCount, shareWithoutWriters)
	}
	_ = table.Flush() // A strings.Builder never fails.
	if lateness := i.FindSeries(SeriesLateness); lateness != nil {
		fmt.Fprintf(&text, "generator lateness: p50 %s, p99 %s, max %s\n", FormatDuration(lateness.P50), FormatDuration(lateness.P99), FormatDuration(lateness.MaxLatency))
	}
	fmt.Fprintf(&text, "escalations: %d\n", i.EscalationCount)
	for _, s := range i.Series {
		if s.Refusal != "" {
			fmt.Fprintf(&text, "refusal in %s: %.*s\n", s.Name, maxRefusalLength, strings.ReplaceAll(strings.TrimPrefix(s.Refusal, "freshpath: read refused: "), "\n", "; "))
		}
	}
	return text.String()
}
