package plot

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPointsAreDrawnToScale(t *testing.T) {
	const bottom = topMargin + titleHeight + plotHeight
	expected := fmt.Sprintf(`points="%d.0,%d.0 %d.0,%d.0 %d.0,%d.0 "`,
		leftMargin, bottom, leftMargin+plotWidth/2, bottom-plotHeight/2, leftMargin+plotWidth, bottom-plotHeight)
	for isLogarithmic, middle := range map[bool]float64{false: 50, true: 10} {
		figure := Figure{EndSeconds: 60, Panels: []Panel{{IsLogarithmic: isLogarithmic, Lines: []Line{{Points: []Point{{0, 0}, {30, middle}, {60, 100}}}}}}}
		require.Contains(t, string(figure.RenderSVG()), expected)
	}
}

func TestTicksCoverTheValues(t *testing.T) {
	for highest, expected := range map[float64][]float64{0: {0, 1}, 7: {0, 2, 4, 6, 8}, 2_050_000: {0, 5e5, 1e6, 15e5, 2e6, 25e5}} {
		panel := Panel{Lines: []Line{{Points: []Point{{Value: highest}}}}}
		require.Equal(t, expected, panel.listTicks())
	}
}
