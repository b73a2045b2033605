package freshpath_test

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runInBubble is synctest.Test. The race detector has one context for all timers of a bubble, which is corrupted if
// several threads receive from expired timers at once (Go issue 78156). Under the detector, all of t therefore runs in
// a child process with GOMAXPROCS=1, so that parallel tests still use several cores. If it passes there, t is skipped.
func runInBubble(t *testing.T, test func(*testing.T)) {
	if !hasRaceDetector || runtime.GOMAXPROCS(0) == 1 {
		synctest.Test(t, test)
		return
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	overrides := []string{"-test.run=" + pattern, "-test.cpu=1", "-test.count=1", "-test.v=true", "-test.testlogfile="}
	child := exec.CommandContext(t.Context(), os.Args[0], slices.Concat(os.Args[1:], overrides)...)
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: "+t.Name()+" ")
	t.Skipf("passed in a child process with GOMAXPROCS=1:\n%s", output)
}

func TestBubbleSupportsConcurrentReceivesFromExpiredTimers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		startedAt := time.Now()
		var receivers sync.WaitGroup
		for range 8 {
			receivers.Go(func() {
				for range 20_000 {
					<-time.After(0)
				}
			})
		}
		receivers.Wait()
		require.Zero(t, time.Since(startedAt))
	})
}
