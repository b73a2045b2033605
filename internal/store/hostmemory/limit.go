// Package hostmemory tells how much memory the process can have.
package hostmemory

import (
	"math"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/betterfield/freshpath/internal/store/memoryfile"
)

// GetLimit returns the bytes of the host or, if that has fewer, of the container.
var GetLimit = sync.OnceValue(func() int64 {
	availableBytes := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limit, err := readLimit(); err == nil {
			availableBytes = min(availableBytes, limit)
		}
	}
	return int64(availableBytes)
})

// ShareVariable is the environment variable in which a supervisor of several nodes passes each its bytes of the host.
const ShareVariable = "FRESHPATH_MEMORY_SHARE_BYTES"

// GetShare returns the value of ShareVariable, or math.MaxInt64 without one. It bounds what a node derives from
// GetLimit, and never a size that the configuration states.
func GetShare() int64 {
	if shareBytes, err := strconv.ParseInt(os.Getenv(ShareVariable), 10, 64); err == nil && shareBytes > 0 {
		return shareBytes
	}
	return math.MaxInt64
}

// openStatistics keeps its file open until the process exits.
var openStatistics = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/statm") })

// ReadAnonymousBytes returns the resident memory of the process that no file backs, or zero if that is unknown.
func ReadAnonymousBytes() int64 {
	file, err := openStatistics()
	if err != nil {
		return 0
	}
	// These are all pages, the resident ones, and those of them that a file backs.
	var pageCounts [3]int64
	remaining := string(memoryfile.ReadStart(file, make([]byte, 128)))
	for i := range pageCounts {
		var field string
		field, remaining, _ = strings.Cut(remaining, " ")
		pageCounts[i], _ = strconv.ParseInt(field, 10, 64)
	}
	return (pageCounts[1] - pageCounts[2]) * int64(os.Getpagesize())
}
