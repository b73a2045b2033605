package resp

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func TestOnlyTextIndexesMakesALargeCommitIndexAString(t *testing.T) {
	for _, test := range []struct {
		command  string
		index    freshness.CommitIndex
		expected string
	}{
		{"FCOMMIT DEL price:a TEXTINDEXES", 1 << 53, "+9007199254740992\r\n"},
		{"FCOMMIT DEL price:a TEXTINDEXES", 1<<53 - 1, ":9007199254740991\r\n"},
		{"FCOMMIT DEL price:a", 1 << 53, ":9007199254740992\r\n"},
	} {
		w, err := parseFCommit(bytes.Fields([]byte(test.command)))
		require.NoError(t, err)
		require.Equal(t, test.expected, string(w.appendSuccess(nil, w.reply, &commit.Result{Index: test.index})))
	}
}
