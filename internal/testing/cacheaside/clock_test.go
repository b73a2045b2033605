package cacheaside

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func setClockOffset(running *server, offset time.Duration) error {
	store := &Store{faults: watch.NewValue(&fault.State{}), servers: []*server{running}}
	return store.SetFaults(fault.State{}.WithClock([]string{running.cacheName}, fault.ClockSkew{Offset: offset}))
}

func TestClockOffsetReachesValkey(t *testing.T) {
	executable, err := exec.LookPath("valkey-server")
	libraries, _ := filepath.Glob("/usr/lib/*/faketime/libfaketime.so.1") // The pattern is valid.
	if err != nil || len(libraries) == 0 {
		t.Skip("it needs valkey-server in PATH and the libfaketime package")
	}
	running, err := startServer(t.Context(), &Options{Executable: executable, Config: config.Default(), FaketimeLibrary: libraries[0], Directory: t.TempDir()}, "cache")
	require.NoError(t, err)
	defer running.kill()
	defer running.client.Close()

	require.NoError(t, setClockOffset(running, -time.Hour))

	require.Eventually(t, func() bool {
		reading, err := running.client.Do(t.Context(), running.client.B().Time().Build()).AsIntSlice()
		return err == nil && time.Since(time.Unix(reading[0], 0)).Round(time.Minute) == time.Hour
	}, 20*time.Second, 50*time.Millisecond)
}

func TestClockOffsetWithoutLibraryIsAnError(t *testing.T) {
	require.ErrorContains(t, setClockOffset(&server{cacheName: "cache"}, time.Hour), "--faketime")
}
