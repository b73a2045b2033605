package cache

import (
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// hidePartialRestore keeps batch from being answered at an index that has only a part of a backup.
func hidePartialRestore(restore config.Restore, batch *lookup.Batch) {
	if restore.IsRunning {
		batch.RefusePending(config.RestoringReason)
	} else if restore.Floor != 0 {
		for i := range batch.Items {
			batch.Items[i].Floor = max(batch.Items[i].Floor, restore.Floor)
		}
	}
}
