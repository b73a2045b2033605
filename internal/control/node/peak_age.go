package node

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
)

// recordPeakAge updates Status.PeakAgeMilliseconds, and returns the recent ages with age.
func (n *node) recordPeakAge(ages []diagnosis.Age, age diagnosis.Age) []diagnosis.Age {
	const sampleCount = int(diagnosis.PeakAgeWindow / sampleInterval)
	ages = append(ages[max(0, len(ages)+1-sampleCount):], age)
	if peak := slices.Max(ages); peak == diagnosis.UnknownAge {
		n.peakAgeMilliseconds.Store(nil)
	} else {
		n.peakAgeMilliseconds.Store(new(time.Duration(peak).Milliseconds()))
	}
	return ages
}
