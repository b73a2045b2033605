package main

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/store/volatile"
)

// Neither node has reached node.Run, which creates a data directory.
func TestConcurrentFirstStartKeepsVolatileDirectory(t *testing.T) {
	store, err := volatile.OpenStore()
	if err != nil {
		t.Skip(err)
	}
	var directories []string
	for _, name := range []string{"first", "second"} {
		options := node.Options{DataDirectory: filepath.Join(t.TempDir(), name, "data"), Logger: slog.New(slog.DiscardHandler)}
		prepareVolatileDirectory(&options)
		t.Cleanup(func() { require.NoError(t, store.Remove(options.DataDirectory)) })
		directories = append(directories, options.VolatileDirectory)
	}
	require.DirExists(t, directories[0])
}
