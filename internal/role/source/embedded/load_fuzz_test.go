package embedded

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// FuzzLoadPrivateRows checks that a member's own rows either load or give an error.
func FuzzLoadPrivateRows(f *testing.F) {
	const keySuffix = "\x00\x00\x00\x00\x00\x00\x00\x01"
	f.Add([]byte{stateVersion, 1, 0}, []byte{1, 1}, codec.AppendBytes(codec.AppendBytes(nil, "id"), "result"))
	f.Add([]byte{stateVersion, 1, 0}, []byte{1}, []byte{9})
	f.Fuzz(func(t *testing.T, state, session, requestPage []byte) {
		machine := openMachine(t, vfs.NewMem())
		defer machine.closeStore()
		rows := change.Batch(nil).AppendSet(1, []byte(stateKey), state).
			AppendSet(1, []byte(sessionPrefix+keySuffix), session).AppendSet(1, []byte(requestPagePrefix+keySuffix), requestPage)
		require.NoError(t, machine.store.ApplySegment(change.Segment{Through: 1, Changes: rows}))
		if machine.load() == nil {
			require.Len(t, machine.sessions.sessions, 1)
			require.Len(t, machine.requests.pages, 1)
		}
	})
}
