package lookup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func TestSecondRoundReportsAnotherDefinition(t *testing.T) {
	batch := &Batch{}
	for i, key := range []string{"total:a", "total:b"} {
		batch.AddKey([]byte(key), 0)
		index := freshness.CommitIndex(7 + i)
		batch.Items[i].Answer = Answer{State: StateAnswered, Found: true, ValidFrom: index, AsOf: index, ValidThrough: index}
	}
	CompleteSnapshots(batch, clock.NewSystem(), func(pinned *Batch) {
		pinned.Items[0].RefuseWithCode(CodeOtherDefinition, otherDefinitionReason)
	})
	require.Equal(t, CodeOtherDefinition, batch.Items[0].Code)
	require.Equal(t, StateAnswered, batch.Items[1].State)
}
