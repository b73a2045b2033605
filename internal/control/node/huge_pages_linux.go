package node

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

const (
	hugePageModePath, pageMapPath = "/sys/kernel/mm/transparent_hugepage/enabled", "/proc/self/pagemap"
	// An extent is the address range of one huge page. Its collapse makes its absent pages resident.
	extentBytes = offheap.HugePageBytes
	// An extent is collapsed from minDenseBytes on, and from minSparseBytes on until such extents have added
	// maxSparseFillBytes to the process.
	minDenseBytes, minSparseBytes = extentBytes * 7 / 8, extentBytes / 4
	maxSparseFillBytes            = 8 << 20
	// Accesses to an extent wait while the kernel copies it. So a pause of pauseFactor times its duration follows each
	// collapse, which keeps them out of the 99th percentile.
	pauseFactor                        = 200
	minCollapsePause, maxCollapsePause = 100 * time.Millisecond, 10 * time.Second
	sweepInterval                      = 2 * time.Second

	// These are the request and the categories of PAGEMAP_SCAN(2const).
	pageScanRequest                       = 0xc0606610
	pageIsPresent, pageIsZero, pageIsHuge = 1 << 3, 1 << 5, 1 << 6
	// maxScannedPageCount bounds one such system call.
	maxScannedPageCount = 4096
)

// pageScan is struct pm_scan_arg.
type pageScan struct {
	size, flags, start, end, walkEnd                  uint64
	regions                                           *pageRegion
	regionCount, maxPageCount                         uint64
	invertedMask, requiredMask, anyMask, reportedMask uint64
}

// pageRegion is struct page_region.
type pageRegion struct{ start, end, _ uint64 }

// heapAnchor lies in the Go heap, which grows contiguously and far from other mappings.
var heapAnchor *int64

// CollapseHeapPages moves the resident parts of the Go heap to huge pages until ctx ends, if the kernel gives those
// only on request. That saves TLB misses after each sleep (journal/huge-pages.md). MADV_HUGEPAGE would also make the
// memory resident again that the runtime has released.
func CollapseHeapPages(ctx context.Context, nodeName string, logger *slog.Logger) {
	if mode, _ := os.ReadFile(hugePageModePath); !bytes.Contains(mode, []byte("[madvise]")) {
		return
	}
	heapAnchor = new(int64)
	anchor := uint64(uintptr(unsafe.Pointer(heapAnchor)))
	mappedBytes := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	collapser, err := newPageCollapser(func(duration time.Duration) bool {
		return watch.Sleep(ctx, min(max(minCollapsePause, pauseFactor*duration), maxCollapsePause))
	})
	if err == nil {
		defer func() { _ = collapser.pageMap.Close() }()
	}
	for err == nil && watch.WaitForTick(ctx, nodeName, sweepInterval) {
		metrics.Read(mappedBytes)
		radius := mappedBytes[0].Value.Uint64()
		err = collapser.sweepAddresses(anchor-min(anchor, radius), anchor+radius)
	}
	if err != nil {
		logger.Debug("the heap stays in small pages", "error", err)
	}
}

// pageCollapser moves memory of its process to huge pages.
type pageCollapser struct {
	pageMap *os.File
	// waitForTurn follows each collapse, with its duration. It reports false to end the sweep.
	waitForTurn     func(duration time.Duration) bool
	sparseFillBytes uint64
	regions         [256]pageRegion
}

func newPageCollapser(waitForTurn func(time.Duration) bool) (*pageCollapser, error) {
	pageMap, err := os.Open(pageMapPath)
	return &pageCollapser{pageMap: pageMap, waitForTurn: waitForTurn}, err
}

// sweepAddresses fails on a kernel before 6.7, and with GODEBUG=disablethp=1.
func (c *pageCollapser) sweepAddresses(start, end uint64) error {
	for start, end = start&^(extentBytes-1), end&^(extentBytes-1); start < end; start += extentBytes {
		var residentBytes uint64
		var err error
		if start, residentBytes, err = c.findExtent(start, end); err != nil || residentBytes == 0 {
			return err
		}
		if residentBytes < minDenseBytes {
			c.sparseFillBytes += extentBytes - residentBytes
		}
		startedAt := time.Now()
		// Other errors are temporary, such as a lack of free huge pages.
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, uintptr(start), extentBytes, unix.MADV_COLLAPSE)
		if errno == unix.EINVAL {
			return os.NewSyscallError("madvise", errno)
		}
		if !c.waitForTurn(time.Since(startedAt)) {
			break
		}
	}
	return nil
}

// findExtent returns the first extent that is to be collapsed and the size of its small pages, or else zero. It
// omits huge pages, because even their collapse interrupts every processor.
func (c *pageCollapser) findExtent(start, end uint64) (extentStart, residentBytes uint64, _ error) {
	minBytes := uint64(minDenseBytes)
	if c.sparseFillBytes < maxSparseFillBytes {
		minBytes = minSparseBytes
	}
	scan := pageScan{
		size: uint64(unsafe.Sizeof(pageScan{})), start: start, end: end, maxPageCount: maxScannedPageCount,
		regions: &c.regions[0], regionCount: uint64(len(c.regions)),
		requiredMask: pageIsPresent | pageIsZero | pageIsHuge, invertedMask: pageIsZero | pageIsHuge,
	}
	for ; scan.start < scan.end; scan.start = scan.walkEnd {
		count, _, errno := unix.Syscall(unix.SYS_IOCTL, c.pageMap.Fd(), pageScanRequest, uintptr(unsafe.Pointer(&scan)))
		if errno != 0 {
			return 0, 0, os.NewSyscallError("PAGEMAP_SCAN", errno)
		}
		for _, region := range c.regions[:count] {
			for next := region.start; next < region.end; next = extentStart + extentBytes {
				if next&^(extentBytes-1) != extentStart {
					if residentBytes >= minBytes {
						return extentStart, residentBytes, nil
					}
					extentStart, residentBytes = next&^(extentBytes-1), 0
				}
				residentBytes += min(region.end, extentStart+extentBytes) - next
			}
		}
	}
	if residentBytes < minBytes {
		return 0, 0, nil
	}
	return extentStart, residentBytes, nil
}
