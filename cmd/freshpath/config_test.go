package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
)

func TestEmptyFileReplacesNoConfiguration(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Shape: smallShape})
	defaultsFile := writeFile(t, c.requireSuccess("config show --yaml"))
	const expected = "escalation: {max_rate: 7}\n"
	c.requireSuccess("config apply --timeout 1m " + writeFile(t, expected))
	for _, content := range []string{"", " \r\n", "\ufeff", "# paths:\n", "---\n"} {
		c.requireFailure("config apply --force "+writeFile(t, content), "is empty or has only comments")
	}
	c.Stop()
	options := c.options
	options.ConfigFile = writeFile(t, "")
	_, err := localcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "is empty or has only comments")

	c = startCluster(t, c.options)
	require.Equal(t, expected, c.requireSuccess("config show --yaml"))
	c.requireSuccess("config apply --timeout 1m " + defaultsFile)
}
