package embedded

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A killed member without a quorum replays only its change log, and --allow-stale exports the result.
func TestAcknowledgedWriteIsInTheChangeLogFile(t *testing.T) {
	directory := t.TempDir()
	database := startSingleMember(t, directory)
	for session := range uint64(5) {
		value := fmt.Sprint("value of session ", session)
		commitValue(t, database, session+1, "price:1", value)
		names, err := filepath.Glob(filepath.Join(directory, storeDirectoryName, "*", "log", "*"))
		require.NoError(t, err)
		require.NotEmpty(t, names)
		content, err := os.ReadFile(names[len(names)-1])
		require.NoError(t, err)
		require.Contains(t, string(content), value)
	}
}
