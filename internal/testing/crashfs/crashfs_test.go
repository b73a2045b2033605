package crashfs

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCrashCloneDuringLinkDoesNotDeadlock(t *testing.T) {
	disk := New()
	file, err := disk.Create("/a", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	var cloner sync.WaitGroup
	defer cloner.Wait()
	cloner.Go(func() {
		for range 20_000 {
			disk.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range 20_000 {
		require.NoError(t, errors.Join(disk.Link("/a", "/b"), disk.Remove("/b")))
	}
}
