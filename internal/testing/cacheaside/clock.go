package cacheaside

import (
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// listClockVariables returns the environment in which libfaketime reads a wall clock offset from
// offsetFile once a second. It leaves the monotonic clock alone, as a step by a time daemon does.
func listClockVariables(library, offsetFile string) []string {
	return append(os.Environ(), "LD_PRELOAD="+library, "FAKETIME_TIMESTAMP_FILE="+offsetFile, "FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1")
}

func writeClockOffset(offsetFile string, offset time.Duration) error {
	return atomicfile.Write(vfs.Default, offsetFile, fmt.Appendf(nil, "%+f\n", offset.Seconds()))
}
