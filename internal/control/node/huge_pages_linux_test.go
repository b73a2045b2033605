package node

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSweepCollapsesExtentsWithinItsMemoryLimit(t *testing.T) {
	if mode, _ := os.ReadFile(hugePageModePath); !bytes.Contains(mode, []byte("[madvise]")) {
		t.Skip("the kernel does not give huge pages only on request")
	}
	// Eight half extents reach maxSparseFillBytes.
	residentEighths := []int{0, 1, 8, 4, 4, 4, 4, 4, 4, 4, 4, 4, 6, 7, 8}
	expectedIndexes := []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 13, 14}
	mapping, err := unix.Mmap(
		-1, 0, (len(residentEighths)+1)*extentBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	extents := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%extentBytes:][:len(residentEighths)*extentBytes]
	for i, eighths := range residentEighths {
		for offset := 0; offset < eighths*extentBytes/8; offset += os.Getpagesize() {
			extents[i*extentBytes+offset] = byte(i)
		}
	}

	collapseCount := 0
	collapser, err := newPageCollapser(func(time.Duration) bool { collapseCount++; return true })
	require.NoError(t, err)
	defer func() { _ = collapser.pageMap.Close() }()
	start := uint64(uintptr(unsafe.Pointer(&extents[0])))
	err = collapser.sweepAddresses(start, start+uint64(len(extents)))
	if errors.Is(err, unix.ENOTTY) || errors.Is(err, unix.EINVAL) {
		t.Skip("the kernel lacks PAGEMAP_SCAN or MADV_COLLAPSE:", err)
	}
	require.NoError(t, err)
	require.Equal(t, len(expectedIndexes), collapseCount)

	// A collapse can fail for lack of a huge page, so only the other extents have a certain state.
	for _, i := range []int{1, 11, 12} {
		collapser.sparseFillBytes = 0
		extentStart := start + uint64(i*extentBytes)
		_, residentBytes, err := collapser.findExtent(extentStart, extentStart+extentBytes)
		require.NoError(t, err)
		require.EqualValues(t, map[int]int{11: extentBytes / 2, 12: extentBytes * 6 / 8}[i], residentBytes, "index=%d", i)
	}
	if unix.Madvise(extents[14*extentBytes:], unix.MADV_COLLAPSE) == nil {
		_, residentBytes, err := collapser.findExtent(start+14*extentBytes, start+15*extentBytes)
		require.NoError(t, err)
		require.Zero(t, residentBytes, "a huge page would be collapsed again")
	}
	for _, i := range expectedIndexes {
		require.EqualValues(t, i, extents[i*extentBytes])
	}
}
