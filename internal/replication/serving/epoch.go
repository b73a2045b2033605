package serving

import (
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Epochs is what a node knows of the epochs of the embedded source. The zero value refuses no floor.
type Epochs struct {
	// Gaps is config.Restore.EpochGaps.
	Gaps config.IndexGaps
	// unlistedStart, unless it is zero, starts an epoch whose gap has yet to reach the node's settings.
	unlistedStart freshness.CommitIndex
}

// NewEpochs takes the lineage of the node's base tables, which arrives independently of cfg.
func NewEpochs(cfg *config.Config, lineage freshness.Lineage, clusterVersion *wire.ClusterVersion) Epochs {
	epochs := Epochs{Gaps: cfg.Restore.EpochGaps}
	if start := lineage.GetEpochStart(); start > epochs.Gaps.GetLimit() && clusterVersion.IsActive(version.Bindings) {
		epochs.unlistedStart = start
	}
	return epochs
}

// GetUnlistedStart returns the start of an epoch whose gap the node's settings lack, or zero.
func (e Epochs) GetUnlistedStart() freshness.CommitIndex { return e.unlistedStart }

// FindRefusal returns an empty reason unless an epoch has lost the commit at floor, or may have.
func (e Epochs) FindRefusal(floor freshness.CommitIndex) (_ lookup.Code, reason string) {
	switch {
	case floor != 0 && floor < e.unlistedStart:
		return lookup.CodeUnavailable, "the floor precedes the source's epoch, and the node's settings do not list the lost commits yet"
	case e.Gaps.Contains(floor):
		return lookup.CodeInvalidFloor, "the floor is invalid: `source declare-lost` has given up its commit"
	}
	return 0, ""
}

// RefuseLostFloors applies FindRefusal to each pending or answered item of batch.
func (e Epochs) RefuseLostFloors(batch *lookup.Batch) {
	limit := max(e.unlistedStart, e.Gaps.GetLimit())
	for i := 0; limit != 0 && i < len(batch.Items); i++ {
		if item := &batch.Items[i]; item.Floor < limit && (item.State == lookup.StatePending || item.State == lookup.StateAnswered) {
			if code, reason := e.FindRefusal(item.Floor); reason != "" {
				item.RefuseWithCode(code, reason)
				item.CorrectFloorRefusal()
			}
		}
	}
}
