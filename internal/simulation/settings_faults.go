package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/settings"
	"github.com/betterfield/freshpath/internal/topology"
)

// submitChange waits beyond the fault phase, so that no change can still commit after it returns.
func (i *injection) submitChange(change settings.Change) (isAccepted bool) {
	if !hasPatchedRuntime {
		return false // The leader holds a mutex while it commits a change, which would stop virtual time.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(i.ctx), i.plan.faultDuration+recoveryTimeout)
	defer cancel()
	_, err := settings.SubmitChange(ctx, i.network, i.placement, change)
	if errors.Is(err, settings.ErrRefused) {
		i.logEvent("refusal", err)
	} else if err != nil {
		i.addFailure("change the settings: %w", err)
	}
	return err == nil
}

func (i *injection) injectConfigChange() {
	tuningText := drawTuning(i.random)
	i.logEvent("tuning", tuningText)
	i.submitChange(settings.Change{ConfigText: new(i.plan.promisesText + tuningText)})
}

// injectDrain takes a node out of service and back, unless the cluster refuses to do without it.
func (i *injection) injectDrain() {
	names := listNames([]*machine{pickOne(i.random, i.listRole(topology.RoleCache, topology.RoleReplica, topology.RoleView)...)})
	if i.submitChange(settings.Change{Drain: names}) {
		i.holdFault(200*time.Millisecond, "nodes", names)
		if !i.submitChange(settings.Change{Activate: names}) {
			i.addFailure("nodes=%v cannot be activated again", names)
		}
	}
}

// injectSourceRemoval removes a source member from the topology and adds it again.
func (i *injection) injectSourceRemoval() {
	m := pickOne(i.random, i.findLeader(), pickOne(i.random, i.listRole(topology.RoleSource)...))
	if !i.allowRemoval(m) || !i.submitChange(settings.Change{Remove: []string{m.node.Name}}) {
		return
	}
	i.holdFault(500*time.Millisecond, "node", m.node.Name)
	if !i.submitChange(settings.Change{Join: &m.node}) {
		i.addFailure("node=%s cannot be added again", m.node.Name)
	}
}
