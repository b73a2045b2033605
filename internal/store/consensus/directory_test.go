package consensus

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
)

func TestUnreadableMarkerIsNotAbsent(t *testing.T) {
	failLookups := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpStat || operation.Kind == errorfs.OpList {
			return syscall.EIO
		}
		return nil
	})
	env := &environment.Environment{FileSystem: vfs.NewMem(), DataDirectory: "/", Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, writeMarker(env, conflictMarkerName))
	env.FileSystem = errorfs.Wrap(env.FileSystem, failLookups)
	require.ErrorIs(t, PrepareDirectory(env, "state"), syscall.EIO)
}
