package dataflow

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func isStatusKey(key []byte) bool {
	_, isStatus := keyspace.CutTableStatusKey(key)
	return isStatus
}

// copyTableStatus makes the status row of a base table a row of the view too, at the same index.
func (p *Pipeline) copyTableStatus(status change.Change) {
	status.Key, status.Value = slices.Clone(status.Key), slices.Clone(status.Value)
	if status.Kind == change.KindSet {
		p.getLastStage().tableStatuses[string(status.Key)] = status
	} else {
		delete(p.getLastStage().tableStatuses, string(status.Key))
	}
	if !p.isLoading && !p.isRestoring && p.disk == nil {
		p.result.StateChanges = p.result.StateChanges.Append(status)
	}
	p.appendOutput(&status)
}
