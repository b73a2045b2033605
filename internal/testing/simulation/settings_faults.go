package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// submitChange returns the resulting settings, or nil if the change is refused. It waits beyond the fault
// phase, so that no change can still commit after it returns.
func (i *injection) submitChange(change settings.Change) *settings.Document {
	if !hasPatchedRuntime {
		return nil // The leader holds a mutex while it commits a change, which would stop virtual time.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(i.ctx), i.plan.faultDuration+recoveryTimeout)
	defer cancel()
	document, err := settings.SubmitChange(ctx, i.network, i.placement, change)
	if errors.Is(err, settings.ErrRefused) {
		i.logEvent("refusal", err)
	} else if err != nil {
		i.addFailure("change the settings: %w", err)
	}
	return document
}

func (i *injection) injectConfigChange() {
	tuningText := drawTuning(i.random)
	i.logEvent("tuning", tuningText)
	i.submitChange(settings.Change{ConfigText: new(i.plan.promisesText + tuningText)})
}

// injectDrain takes a node out of service and back, unless the cluster refuses to do without it.
func (i *injection) injectDrain() {
	names := listNames([]*machine{pickOne(i.random, i.listRole(topology.RoleCache, topology.RoleReplica, topology.RoleView, topology.RoleGateway)...)})
	if i.submitChange(settings.Change{Drain: names}) != nil {
		i.holdFault(200*time.Millisecond, "nodes", names)
		if i.submitChange(settings.Change{Activate: names}) == nil {
			i.addFailure("nodes=%v cannot be activated again", names)
		}
	}
}

// injectSlotChange divides the slots into two shards at a random boundary, or merges them into one.
func (i *injection) injectSlotChange() {
	current := i.submitChange(settings.Change{})
	if current == nil {
		return
	}
	boundary := keyspace.Slot(1 + i.random.IntN(keyspace.SlotCount-1))
	shards := []keyspace.SlotRange{{End: boundary}, {Start: boundary, End: keyspace.SlotCount}}
	if i.random.IntN(3) == 0 {
		shards = []keyspace.SlotRange{keyspace.AllSlots}
	}
	// The caches of each region must hold every slot, and each cache needs a builder that holds its own.
	canSplitCaches := i.plan.shape.Shards*i.plan.shape.Caches > 1
	isMovable := map[topology.Role]bool{
		topology.RoleReplica: true, topology.RoleCache: canSplitCaches, topology.RoleView: canSplitCaches && len(i.listRole(topology.RoleView)) > 1,
	}
	next, shardIndex := &topology.Map{Version: current.Topology.Version}, i.random.IntN(2)
	for _, node := range current.Topology.ListAllNodes() {
		if isMovable[node.Role] && !node.IsHead {
			node.Slots = shards[shardIndex%len(shards)]
			shardIndex++
		}
		next.AddNode(node)
	}
	i.logEvent("shards", shards)
	if changed := i.submitChange(settings.Change{Topology: next, IsForced: true}); changed != nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.slotsVersion = max(i.slotsVersion, changed.Topology.Version)
	}
}

// injectSourceRemoval removes a source member from the topology and adds it again.
func (i *injection) injectSourceRemoval() {
	m := pickOne(i.random, i.findLeader(), pickOne(i.random, i.listRole(topology.RoleSource)...))
	if !i.allowRemoval(m) || i.submitChange(settings.Change{Remove: []string{m.node.Name}}) == nil {
		return
	}
	i.holdFault(500*time.Millisecond, "node", m.node.Name)
	if i.submitChange(settings.Change{Join: &m.node}) == nil {
		i.addFailure("node=%s cannot be added again", m.node.Name)
	}
}
