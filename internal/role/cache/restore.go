package cache

import (
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// hidePartialRestore keeps batch from being answered at an index that has only a part of a backup.
func hidePartialRestore(restore config.Restore, batch *lookup.Batch) {
	if restore.IsRunning {
		batch.RefusePending(config.RestoringReason)
	} else {
		raiseFloors(batch, restore.Floor)
	}
}

// hideEarlierEpochs keeps batch from being answered at an index before the source's epoch, which starts the lineage of
// the base tables. The stream of a view does not reset while its builders are down, so it can still have lost rows.
func (l *layout) hideEarlierEpochs(batch *lookup.Batch) {
	if l.config.Postgres == nil {
		raiseFloors(batch, l.getBaseDataset().rows.Tracker.GetLineage().GetStart())
	}
}

func raiseFloors(batch *lookup.Batch, floor freshness.CommitIndex) {
	for i := 0; floor != 0 && i < len(batch.Items); i++ {
		batch.Items[i].Floor = max(batch.Items[i].Floor, floor)
	}
}
