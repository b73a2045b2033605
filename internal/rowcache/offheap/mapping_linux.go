package offheap

import "golang.org/x/sys/unix"

// adviseHugePages ignores failure, which means that the kernel has no transparent huge pages.
func adviseHugePages(region []byte, isEnabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if isEnabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(region, advice)
}
