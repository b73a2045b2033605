package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBypassFormIsAcceptedOnlyInStoredSettings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte("escalation: {bypass_form: auto}"), 0o600))
	_, err := Load(path)
	require.ErrorContains(t, err, "bypass_form: this setting no longer exists")
	_, err = LoadStored(path)
	require.NoError(t, err)
}
