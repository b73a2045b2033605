// Package hostmemory tells how much memory the process can have.
package hostmemory

import (
	"fmt"
	"math"
	"os"
	"strconv"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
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

// ReadAnonymousBytes returns the resident memory of the process that no file backs, or zero if that is unknown.
func ReadAnonymousBytes() int64 {
	var totalPages, residentPages, filePages int64
	if content, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(content), &totalPages, &residentPages, &filePages)
	}
	return (residentPages - filePages) * int64(os.Getpagesize())
}
