package benchmark

import (
	"fmt"
	"slices"
	"strings"
)

// series holds one figure of each run.
type series []float64

func (s series) computeMedian() float64 {
	sorted := slices.Sorted(slices.Values(s))
	return (sorted[(len(s)-1)/2] + sorted[len(s)/2]) / 2
}

// format returns the median and the range, divided by unit.
func (s series) format(unit float64, decimalCount int) string {
	if len(s) == 1 {
		return fmt.Sprintf("%.*f", decimalCount, s[0]/unit)
	}
	return fmt.Sprintf("%.*f (%.*f-%.*f)", decimalCount, s.computeMedian()/unit, decimalCount, slices.Min(s)/unit, decimalCount, slices.Max(s)/unit)
}

// divideBy returns the ratio of each run to the same run of other.
func (s series) divideBy(other series) (ratios series) {
	for i := range s {
		ratios = append(ratios, s[i]/other[i])
	}
	return ratios
}

// runAlternately measures each of contenderCount contenders in turn, h.Runs times.
func (h *Harness) runAlternately(contenderCount int, measure func(contender int) (float64, error)) ([]series, error) {
	results := make([]series, contenderCount)
	for range h.Runs {
		for contender := range results {
			figure, err := measure(contender)
			if err != nil {
				return nil, err
			}
			results[contender] = append(results[contender], figure)
		}
	}
	return results, nil
}

// findHighest returns the series with the highest median.
func findHighest(candidates []series) (highest series) {
	for _, candidate := range candidates {
		if highest == nil || candidate.computeMedian() > highest.computeMedian() {
			highest = candidate
		}
	}
	return highest
}

// formatTarget says whether the median of figures reaches minimum. Zero is no target.
func formatTarget(figures series, minimum float64) string {
	if minimum == 0 {
		return ""
	}
	return formatVerdict(fmt.Sprint(minimum), figures.computeMedian() >= minimum)
}

func formatVerdict(target string, isMet bool) string {
	if isMet {
		return target + ": met"
	}
	return target + ": MISSED"
}

// printHeader starts a Markdown table.
func (h *Harness) printHeader(title string, columns ...string) {
	h.printf("\n%s\n\n", title)
	h.printRow(columns...)
	h.printRow(slices.Repeat([]string{"---"}, len(columns))...)
}

func (h *Harness) printRow(cells ...string) { h.printf("| %s |\n", strings.Join(cells, " | ")) }
