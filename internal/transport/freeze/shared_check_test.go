package freeze

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckIsSharedOnlyWithEarlierRequests(t *testing.T) {
	const checkedAt, microsecond = time.Hour, time.Microsecond
	for name, test := range map[string]struct {
		// The times count from the first check. The step of the wall clock follows that at once.
		arrivedAt, now, step time.Duration
		isChecked            bool
	}{
		"earlier request":            {-10 * microsecond, 20 * microsecond, 0, false},
		"later request":              {10 * microsecond, 20 * microsecond, 0, true},
		"old check":                  {-10 * microsecond, 2 * maxCheckAge, 0, true},
		"later, clock stepped back":  {10 * microsecond, 20 * microsecond, -15 * microsecond, true},
		"later, step within reading": {1, 20 * microsecond, -maxOffsetError, true},
	} {
		var d Detector
		isChecked := false
		d.checks.shareCheck(1, int64(checkedAt), 0, func() {})
		wallOrigin := checkedAt + test.step
		d.checks.shareCheck(int64(wallOrigin+test.arrivedAt), int64(wallOrigin+test.now), test.now, func() { isChecked = true })
		require.Equal(t, test.isChecked, isChecked, name)
	}
}
