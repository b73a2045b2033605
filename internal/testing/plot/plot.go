// Package plot draws time series as panels of one SVG image with a common time axis.
package plot

import (
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// The layout, in pixels.
const (
	imageWidth  = 960
	leftMargin  = 56
	plotWidth   = imageWidth - leftMargin - 20
	topMargin   = 22
	panelPitch  = 170
	titleHeight = 24
	plotHeight  = 120
	// characterWidth is enough for the font's mean.
	characterWidth = 7
)

// lineColors are those of Okabe and Ito, which differ under color blindness too.
var lineColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999"}

// Point is a value, which must not be negative, at a time in seconds.
type Point struct{ Seconds, Value float64 }

// Line is a named series.
type Line struct {
	Name   string
	Points []Point
}

// Panel has lines of one unit.
type Panel struct {
	Title string
	Lines []Line
	// IsLogarithmic draws values below 1 as 1.
	IsLogarithmic bool
}

// Band shades a named period in every panel.
type Band struct {
	Name                     string
	StartSeconds, EndSeconds float64
}

// Figure is an image whose time axis runs from 0 to EndSeconds, which must be positive.
type Figure struct {
	EndSeconds float64
	Panels     []Panel
	Bands      []Band
}

// RenderSVG returns the image.
func (f *Figure) RenderSVG() []byte {
	var svg strings.Builder
	height := topMargin + len(f.Panels)*panelPitch
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", imageWidth, height)
	fmt.Fprintf(&svg, `<rect width="%d" height="%d" fill="white"/>`+"\n", imageWidth, height)
	for _, band := range f.Bands {
		left, right := f.convertTime(band.StartSeconds), f.convertTime(band.EndSeconds)
		fmt.Fprintf(&svg, `<rect x="%.1f" width="%.1f" height="%d" fill="#f0f0f0" stroke="white"/>`+"\n", left, right-left, height)
		writeText(&svg, (left+right)/2, topMargin-8, "middle", "black", band.Name)
	}
	for i, panel := range f.Panels {
		f.renderPanel(&svg, panel, float64(topMargin+i*panelPitch+titleHeight+plotHeight))
	}
	return []byte(svg.String() + "</svg>\n")
}

func (f *Figure) convertTime(seconds float64) float64 {
	return leftMargin + plotWidth*min(1, seconds/f.EndSeconds)
}

func (f *Figure) renderPanel(svg *strings.Builder, panel Panel, bottom float64) {
	ticks := panel.listTicks()
	convertValue := func(value float64) float64 {
		return bottom - plotHeight*panel.scaleValue(value)/panel.scaleValue(ticks[len(ticks)-1])
	}
	for _, tick := range ticks {
		fmt.Fprintf(svg, `<path d="M%d %.1fh%d" stroke="#ccc"/>`+"\n", leftMargin, convertValue(tick), plotWidth)
		writeText(svg, leftMargin-6, convertValue(tick)+4, "end", "#444", strings.TrimSpace(humanize.SIWithDigits(tick, 2, "")))
	}
	for seconds, step := 0.0, findTickStep(f.EndSeconds/12); seconds <= f.EndSeconds; seconds += step {
		writeText(svg, f.convertTime(seconds), bottom+16, "middle", "#444", fmt.Sprintf("%g s", seconds))
	}
	titleBaseline, legendLeft := bottom-plotHeight-8, float64(leftMargin+(len(panel.Title)+2)*characterWidth)
	writeText(svg, leftMargin, titleBaseline, "start", "black", panel.Title)
	for i, line := range panel.Lines {
		color := lineColors[i%len(lineColors)]
		fmt.Fprintf(svg, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, color)
		for _, point := range line.Points {
			fmt.Fprintf(svg, "%.1f,%.1f ", f.convertTime(point.Seconds), convertValue(point.Value))
		}
		svg.WriteString("\"/>\n")
		writeText(svg, legendLeft, titleBaseline, "start", color, line.Name)
		legendLeft += float64((len(line.Name) + 1) * characterWidth)
	}
}

func (p *Panel) scaleValue(value float64) float64 {
	if p.IsLogarithmic {
		return math.Log10(max(1, value))
	}
	return value
}

// listTicks returns at least two ascending values, of which the last is at or above every point.
func (p *Panel) listTicks() []float64 {
	var highest float64
	for _, line := range p.Lines {
		for _, point := range line.Points {
			highest = max(highest, point.Value)
		}
	}
	step := findTickStep(highest / 5)
	ticks := []float64{0, step}
	if p.IsLogarithmic {
		ticks = []float64{1, 10}
	}
	for last := ticks[1]; last < highest; ticks = append(ticks, last) {
		if p.IsLogarithmic {
			last *= 10
		} else {
			last += step
		}
	}
	return ticks
}

// findTickStep returns the first of 1, 2, 5, 10, 20, ... that is at least minStep.
func findTickStep(minStep float64) float64 {
	for magnitude := 1.0; ; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*magnitude >= minStep {
				return factor * magnitude
			}
		}
	}
}

func writeText(svg *strings.Builder, x, y float64, anchor, color, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}
