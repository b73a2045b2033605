package resp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/vectors"
)

func TestCommitVectors(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		for _, vector := range vectors.LoadFile(t, "../../..").Commits {
			result := vector.BuildResult(t)
			result.AccountForEarlierAttempt()
			f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &result})
			require.Equal(t, "-"+vector.TextReply, c.runCommand("FCOMMIT ID a DEL order:1"), vector.Name)
			require.Equal(t, "-"+vector.JSONReply, c.runCommand("FCOMMIT ID a JSONERRORS DEL order:1"), vector.Name)
		}
	})
}

func TestDescriptionEnablesTheOptionsOfReleasedPackages(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		require.Contains(t, c.runCommand("FDESCRIBE"), `"accepts_expires":true,"accepts_text_indexes":true`)
	})
}
