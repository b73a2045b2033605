package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	maxFaultDuration = 24 * time.Hour
	maxDriftPPM      = 500_000
	// maxSlewPPM is the limit of the tick field of adjtimex(2).
	maxSlewPPM = 100_000
)

// ErrFaultsDisabled reports a fault for a cluster that does not allow them.
var ErrFaultsDisabled = errors.New("fault injection is off; start the cluster with --faults")

// ActionKind names a fault action.
type ActionKind string

// The fault actions. `freshpath fault --help` describes them.
const (
	ActionKill      ActionKind = "kill"
	ActionPause     ActionKind = "pause"
	ActionResume    ActionKind = "resume"
	ActionRestart   ActionKind = "restart"
	ActionSlow      ActionKind = "slow"
	ActionLag       ActionKind = "lag"
	ActionDelay     ActionKind = "delay"
	ActionPartition ActionKind = "partition"
	ActionClock     ActionKind = "clock"
	ActionFullDisk  ActionKind = "full-disk"
	ActionHeal      ActionKind = "heal"
)

// Action is one call of `freshpath fault`.
type Action struct {
	Kind ActionKind `json:"kind"`
	// Nodes is a comma-separated list of names, roles, regions or "leader". A delay is from Nodes to To.
	Nodes string `json:"nodes,omitempty"`
	To    string `json:"to,omitempty"`
	// Duration is that of a lag or a delay.
	Duration time.Duration `json:"duration,omitempty"`
	Jitter   time.Duration `json:"jitter,omitempty"`
	Offset   time.Duration `json:"offset,omitempty"`
	DriftPPM float64       `json:"drift_ppm,omitempty"`
	SlewPPM  float64       `json:"slew_ppm,omitempty"`
	// A slow node runs for Fraction of each Period. A Period of zero is the default.
	Fraction float64       `json:"fraction,omitempty"`
	Period   time.Duration `json:"period,omitempty"`
	// Wipe empties the data directory in a restart.
	Wipe bool `json:"wipe,omitempty"`
	// End ends a partition or a full disk.
	End bool `json:"end,omitempty"`
}

func checkDuration(name string, duration time.Duration) error {
	if duration < 0 || duration > maxFaultDuration {
		return fmt.Errorf("%s=%v: expected a duration from 0 to %v", name, duration, maxFaultDuration)
	}
	return nil
}

func (a Action) validate() error {
	if math.IsNaN(a.DriftPPM) || math.Abs(a.DriftPPM) > maxDriftPPM {
		return fmt.Errorf("drift-ppm=%v: expected a value from -%d to %d", a.DriftPPM, maxDriftPPM, maxDriftPPM)
	}
	if math.IsNaN(a.SlewPPM) || math.Abs(a.SlewPPM) > maxSlewPPM {
		return fmt.Errorf("slew-ppm=%v: expected a value from -%d to %d", a.SlewPPM, maxSlewPPM, maxSlewPPM)
	}
	if a.Kind == ActionSlow && (math.IsNaN(a.Fraction) || a.Fraction < minSlowFraction || a.Fraction > 1) {
		return fmt.Errorf("fraction=%v: expected a value from %v to 1", a.Fraction, minSlowFraction)
	}
	if a.Period != 0 && (a.Period < minSlowPeriod || a.Period > maxFaultDuration) {
		return fmt.Errorf("period=%v: expected a duration from %v to %v", a.Period, minSlowPeriod, maxFaultDuration)
	}
	return errors.Join(checkDuration("duration", a.Duration), checkDuration("jitter", a.Jitter))
}

// InjectFault returns, with the names of the affected nodes, once action is in force.
func (c *Cluster) InjectFault(ctx context.Context, action Action) ([]string, error) {
	ctx = security.WithAccess(ctx, c.access)
	if !c.options.AllowsFaults {
		return nil, ErrFaultsDisabled
	}
	if err := action.validate(); err != nil {
		return nil, err
	}
	// Finding the leader can wait for an election, so it must not hold up other calls.
	targets, err := c.resolveTargets(ctx, action)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return nil, errors.New("the cluster has stopped")
	}
	if err := c.applyAction(action, &targets); err != nil {
		return nil, err
	}
	c.options.Logger.Info("fault in force", "action", action.Kind, "nodes", action.Nodes, "node_count", len(targets.names))
	return targets.names, nil
}

func (c *Cluster) applyAction(action Action, targets *targets) error {
	if slices.Contains([]ActionKind{ActionKill, ActionPause, ActionResume, ActionRestart, ActionSlow}, action.Kind) {
		// The other nodes belong to the supervisors of other machines.
		targets.names = slices.DeleteFunc(targets.names, func(name string) bool { return c.processes[name] == nil })
	}
	switch action.Kind {
	case ActionKill:
		c.killNodes(targets.names)
	case ActionPause:
		c.recordLeader(ActionPause, targets)
		c.forEachProcess(targets.names, (*process).pause)
	case ActionResume:
		c.forgetLeaders(ActionPause, targets.names)
		c.forEachProcess(targets.names, func(p *process) { p.setPaused(false) })
	case ActionRestart:
		c.forgetLeaders(ActionPause, targets.names)
		return c.restartNodes(targets.names, action.Wipe)
	case ActionSlow:
		var next slowdown
		if action.Fraction < 1 {
			next = slowdown{fraction: action.Fraction, period: cmp.Or(action.Period, defaultSlowPeriod)}
			c.recordLeader(ActionSlow, targets)
		} else {
			c.forgetLeaders(ActionSlow, targets.names)
		}
		c.slowNodes(targets.names, next)
	case ActionHeal:
		delete(c.formerLeaders, ActionSlow)
		c.slowNodes(slices.Collect(maps.Keys(c.slowdowns)), slowdown{})
		return c.publishFaults(action, targets)
	default:
		return c.publishFaults(action, targets)
	}
	return nil
}

func (c *Cluster) publishFaults(action Action, targets *targets) error {
	faults, err := c.computeFaults(action, targets)
	if err != nil {
		return err
	}
	if err := fault.PublishState(c.directory.getPrivatePath(""), faults); err != nil {
		return err
	}
	c.faults = faults
	return nil
}

func (c *Cluster) computeFaults(action Action, targets *targets) (*fault.State, error) {
	switch action.Kind {
	case ActionLag:
		targets.names = slices.DeleteFunc(targets.names, func(name string) bool {
			node, _ := c.placement.FindNode(name)
			return node.Role != topology.RoleGateway && node.Role != topology.RoleReplica && node.Role != topology.RoleView
		})
		if len(targets.names) == 0 {
			return nil, fmt.Errorf("lag applies to gateways, replicas and view builders, and %q names none", action.Nodes)
		}
		return c.faults.WithLag(targets.names, action.Duration), nil
	case ActionDelay:
		return c.faults.WithDelay(targets.names, targets.receivers, fault.Delay{Duration: action.Duration, Jitter: action.Jitter}), nil
	case ActionPartition:
		if action.End {
			c.forgetLeaders(ActionPartition, targets.names)
			return c.faults.WithoutPartition(targets.names), nil
		}
		c.recordLeader(ActionPartition, targets)
		return c.faults.WithPartition(targets.names), nil
	case ActionClock:
		return c.faults.WithClock(targets.names, fault.ClockSkew{Offset: action.Offset, DriftPPM: action.DriftPPM, SlewPPM: action.SlewPPM}), nil
	case ActionFullDisk:
		return c.faults.WithFullDisk(targets.names, !action.End), nil
	case ActionHeal:
		delete(c.formerLeaders, ActionPartition)
		return c.faults.WithoutFaults(), nil
	}
	return nil, fmt.Errorf("unknown fault action %q", action.Kind)
}

func (c *Cluster) forEachProcess(names []string, apply func(*process)) {
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() { apply(c.processes[name]) })
	}
	calls.Wait()
}

func (c *Cluster) killNodes(names []string) {
	c.forEachProcess(names, func(p *process) { p.stop(syscall.SIGKILL) })
}

func (c *Cluster) restartNodes(names []string, isWiped bool) (err error) {
	c.killNodes(names)
	for _, name := range names {
		if isWiped {
			err = errors.Join(err, os.RemoveAll(c.directory.getDataDirectory(name)))
		}
	}
	if err != nil {
		return err
	}
	return c.startNodes(names)
}

func (c *Cluster) startNodes(names []string) (err error) {
	for _, name := range names {
		node, _ := c.placement.FindNode(name)
		err = errors.Join(err, c.startNode(node))
	}
	return cmp.Or(err, c.writeManifest())
}

// GetFaults returns the faults that are in force.
func (c *Cluster) GetFaults() *fault.State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.faults
}
