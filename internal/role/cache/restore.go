package cache

import (
	"cmp"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/serving"
)

const lostFloorReason = "the floor is invalid: the cluster was restored from a backup that lacks its commit"

// hidePartialRestore keeps batch from being answered at an index that has only a part of a backup, or for a floor that
// the backup has not reached.
func hidePartialRestore(restore config.Restore, batch *lookup.Batch) {
	if restore.IsRunning {
		batch.RefusePending(config.RestoringReason)
		return
	}
	for i := 0; restore.Floor != 0 && i < len(batch.Items); i++ {
		if item := &batch.Items[i]; !restore.Gaps.Contains(item.Floor) {
			item.RaiseFloor(restore.Floor)
		} else if item.State == lookup.StatePending {
			item.RefuseWithCode(lookup.CodeInvalidFloor, lostFloorReason)
		}
	}
}

// hideEarlierEpochs keeps batch from being answered at an index before the source's epoch, which starts the lineage of
// the base tables. The stream of a view does not reset while its builders are down, so it can still have lost rows.
// It includes hidePartialRestore, because the gaps of both apply to the caller's floors, before either raises them.
func (c *Cache) hideEarlierEpochs(l *layout, batch *lookup.Batch) {
	var lineage freshness.Lineage
	if l.config.Postgres == nil {
		lineage = l.getBaseDataset().rows.Tracker.GetLineage()
	}
	if !l.config.Restore.IsRunning {
		c.getEpochs(l).RefuseLostFloors(batch)
	}
	hidePartialRestore(l.config.Restore, batch)
	for i, floor := 0, lineage.GetStart(); floor != 0 && i < len(batch.Items); i++ {
		batch.Items[i].RaiseFloor(floor)
	}
}

func (c *Cache) getEpochs(l *layout) serving.Epochs {
	if l.config.Postgres != nil {
		return serving.Epochs{}
	}
	// The stream of a view can reach an epoch before that of the base tables.
	var latest freshness.Lineage
	for _, d := range l.datasets {
		if lineage := d.rows.Tracker.GetLineage(); lineage.GetEpochStart() > latest.GetEpochStart() {
			latest = lineage
		}
	}
	return serving.NewEpochs(l.config, latest, &c.env.Endpoint.ClusterVersion)
}

// ComputeEpochLimit returns the discovery.Table.EpochLimit for a description of cfg.
func (c *Cache) ComputeEpochLimit(cfg *config.Config) freshness.CommitIndex {
	if cfg.Postgres != nil {
		return 0
	}
	// A lineage precedes its rows, so it is read after the position.
	tracker := c.layout.Load().getBaseDataset().rows.Tracker
	// The settings can list an epoch that the stream has yet to reach.
	position := max(tracker.Load().Position, cfg.Restore.EpochGaps.GetLimit())
	return cmp.Or(serving.NewEpochs(cfg, tracker.GetLineage(), &c.env.Endpoint.ClusterVersion).GetUnlistedStart(), position+freshness.MinEpochJump)
}
