package testcluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/executable"
)

// WaitTimeout is long because the tests of other packages share the cores.
const WaitTimeout = 2 * time.Minute

// BuildExecutable returns the path of a freshpath executable that is removed when the test ends.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	path, err := executable.Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	return path
}

// RequireProgram skips the test unless program is on PATH.
func RequireProgram(t testing.TB, program string) {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skipf("%s is not on PATH", program)
	}
}

// RunProgram returns the program's standard output and standard error together.
func RunProgram(t testing.TB, program string, arguments ...string) (output string, exitCode int) {
	t.Helper()
	content, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		return string(content), exit.ExitCode()
	}
	require.NoError(t, err)
	return string(content), 0
}

// WriteFile returns the path of a new temporary file with the base name name.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
