package scenario

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

// figure is one measured value. It has a verdict if it has a target.
type figure struct {
	name, value, target string
	isMet               bool
}

func formatCount(value float64) string   { return fmt.Sprintf("%.0f", value) }
func formatNumber(value float64) string  { return fmt.Sprintf("%.2f", value) }
func formatShare(value float64) string   { return fmt.Sprintf("%.3f%%", 100*value) }
func formatBytes(value float64) string   { return fmt.Sprintf("%.1f MiB", value/(1<<20)) }
func formatLatency(value float64) string { return workload.FormatDuration(time.Duration(value)) }

func (r *run) reportValue(name string, value float64, format func(float64) string) {
	r.figures = append(r.figures, figure{name: name, value: format(value)})
}

func (r *run) expectAtLeast(name string, value, minimum float64, format func(float64) string) {
	r.figures = append(r.figures, figure{name, format(value), ">= " + format(minimum), value >= minimum})
}

func (r *run) expectAtMost(name string, value, maximum float64, format func(float64) string) {
	r.figures = append(r.figures, figure{name, format(value), "<= " + format(maximum), value <= maximum})
}

func (r *run) expectWithin(name string, duration, maximum time.Duration) {
	r.expectAtMost(name, float64(duration), float64(maximum), formatLatency)
}

func formatFigures(figures []figure) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "figure\tmeasured\ttarget\tverdict")
	var targetCount, metCount int
	for _, f := range figures {
		verdict := ""
		if f.target != "" {
			targetCount, verdict = targetCount+1, "MISSED"
		}
		if f.isMet {
			metCount, verdict = metCount+1, "met"
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", f.name, f.value, f.target, verdict)
	}
	_ = table.Flush() // A strings.Builder never fails.
	return fmt.Sprintf("%s%d of %d targets met\n", &text, metCount, targetCount)
}
