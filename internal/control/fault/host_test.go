package fault

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func TestFullDiskRefusesOnlyWhatNeedsSpace(t *testing.T) {
	state := watch.NewValue(&State{})
	fileSystem := WrapFileSystem(vfs.NewMem(), "a", state)
	file, err := fileSystem.Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	writeByte := func() error {
		_, err := file.Write([]byte{1})
		return err
	}
	state.Store(state.Load().WithFullDisk([]string{"b"}, true))
	require.NoError(t, writeByte())
	state.Store(state.Load().WithFullDisk([]string{"a"}, true))
	require.ErrorIs(t, writeByte(), syscall.ENOSPC)
	require.NoError(t, fileSystem.Remove("file"))
	state.Store(state.Load().WithoutFaults())
	require.NoError(t, writeByte())
}

func TestSlewAccumulatesWithoutJump(t *testing.T) {
	state := watch.NewValue(State{}.WithClock([]string{"a"}, ClockSkew{Offset: time.Hour, SlewPPM: 100_000}))
	daemon := newTimeDaemon("a", state)
	requireAdjustment := func(monotonic, expectedSlew, expectedStep time.Duration) {
		slew, step := daemon.adjust(monotonic)
		require.Equal(t, []time.Duration{expectedSlew, expectedStep}, []time.Duration{slew, step})
	}
	requireAdjustment(time.Second, 0, time.Hour)
	requireAdjustment(11*time.Second, time.Second, time.Hour)
	state.Store(&State{})
	requireAdjustment(11*time.Second, time.Second, 0)
	requireAdjustment(time.Minute, time.Second, 0)
}
