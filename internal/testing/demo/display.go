package demo

import (
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// shownPaths get a column. The totals at the end also have the paths of the aggregate views.
var shownPaths = []string{"order_status", "prices", "stock_levels", "recommendations"}

const (
	cellFormat = " | %-20s"
	// headerPeriod repeats the header, in rows, before it scrolls off a small terminal.
	headerPeriod = 20
)

// The ANSI attributes.
const (
	attributeBold   = 1
	attributeRed    = 31
	attributeGreen  = 32
	attributeYellow = 33
)

// display only appends lines, so that a terminal and a pipe show the same text.
type display struct {
	output    io.Writer
	usesColor bool
	config    *config.Config
	// onError is called when the output fails, as when its reader has exited.
	onError func(error)

	mutex    sync.Mutex
	rowCount int
}

func (d *display) printText(text string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, err := io.WriteString(d.output, text); err != nil {
		d.onError(err)
	}
}

func (d *display) printLine(format string, arguments ...any) {
	d.printText(fmt.Sprintf(format+"\n", arguments...))
}

func (d *display) applyAttribute(attribute int, text string) string {
	if !d.usesColor {
		return text
	}
	return fmt.Sprintf("\x1b[%dm%s\x1b[0m", attribute, text)
}

func (d *display) printEvent(message string) {
	d.printLine("%s", d.applyAttribute(attributeBold, "---- "+message))
}

func (d *display) printHeader() {
	names, limits, columns := "    ", "    ", "time"
	for _, name := range shownPaths {
		path := d.config.FindPath(name)
		names += fmt.Sprintf(cellFormat, name)
		limits += fmt.Sprintf(cellFormat, fmt.Sprintf("budget %s, %s", yamlfile.FormatDuration(path.Limits.Budget), path.Policy))
		columns += fmt.Sprintf(cellFormat, "fresh deg ref    age")
	}
	d.printLine("%s |\n%s |\n%s | commits", names, limits, columns)
}

func (d *display) printInterval(interval *workload.Interval) {
	if interval.IsPartial() {
		return
	}
	if d.rowCount++; d.rowCount%headerPeriod == 0 {
		d.printHeader()
	}
	var row strings.Builder
	fmt.Fprintf(&row, "%3.0fs", interval.End.Seconds())
	for _, name := range shownPaths {
		row.WriteString(" | " + d.formatCell(interval.FindSeries(name)))
	}
	d.printLine("%s | %7d", row.String(), interval.Writes.FreshCount)
}

func (d *display) formatCell(series *workload.Series) string {
	formatShare := func(count int64, width, attribute int) string {
		if count == 0 {
			return fmt.Sprintf("%*s", width, "-")
		}
		// Rounding must not turn a few requests into none, or nearly all into all.
		percent := math.Round(100 * series.ComputeShare(count))
		if count < series.CountRequests() {
			percent = min(99, max(1, percent))
		}
		return d.applyAttribute(attribute, fmt.Sprintf("%*.0f", width, percent))
	}
	age := "-"
	if series.MaxAge > 0 {
		age = workload.FormatDuration(series.MaxAge)
	}
	return fmt.Sprintf("%s %s %s %6s", formatShare(series.FreshCount, 5, attributeGreen),
		formatShare(series.DegradedCount, 3, attributeYellow), formatShare(series.RefusedCount, 3, attributeRed), age)
}
