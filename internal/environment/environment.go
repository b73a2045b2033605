// Package environment holds what a role receives from its process, so that the same role code runs
// on real sockets and disks and in a simulation.
package environment

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Environment is a role's only access to time, the network, the disk and its settings.
type Environment struct {
	Self  topology.Node
	Clock clock.Clock
	// ProcessStartedAt is zero unless the process has replaced its executable since it started at that wall time.
	ProcessStartedAt time.Time
	// Validity says which moments a freeze of Clock or a revocation has voided.
	stream.Validity
	SavedWatermarks stream.SavedWatermarks
	// Endpoint dials other nodes and holds the cluster ID.
	Endpoint *wire.Endpoint
	// Server accepts other nodes on Self.NodeAddress. A role registers its services in its constructor.
	Server *wire.Server
	// Guard is nil on a node without security.
	Guard *security.Guard
	// ReplyMemory is shared by all client protocols and by the reads of other nodes, and InputMemory by the former.
	ReplyMemory memory.Budget
	InputMemory memory.InputBudget
	// HostBytes, unless it is zero, replaces the memory of the host or the container.
	HostBytes int64
	// Admission decides for the reads of every protocol.
	Admission  admission.Controller
	WriteDelay WriteDelay
	// ApplyQueues tells subscribers whether a lag is this node's own.
	ApplyQueues stream.ApplyQueues
	// LocalPublisher is set by the role, if it serves streams.
	LocalPublisher stream.LocalPublisher
	DecodeFailures stream.DecodeFailures

	FileSystem    vfs.FS
	DataDirectory string
	// VolatileFileSystem and VolatileDirectory survive a process restart, but not a reboot, and are
	// never part of a backup. VolatileDirectory is empty where the host has no such storage.
	VolatileFileSystem vfs.FS
	VolatileDirectory  string

	Config   *watch.Value[*config.Config]
	Topology *watch.Value[*topology.Map]
	// FileSourceNames are the source members of the topology with which the node was started.
	FileSourceNames []string
	// OmittedNodes is the state of settings.Store.ListOmittedNodes. It is usually nil.
	OmittedNodes atomic.Pointer[[]topology.Node]
	// AwaitsSettings says that Config and Topology come from the node's own files, which can be old
	// copies, or lack a change of which it has been told. It is cleared after they have been brought up to date from the cluster.
	AwaitsSettings atomic.Bool
	// IsCutOff says that a cache is past its tightest budget while other caches may not be. Its health checks then fail.
	IsCutOff atomic.Bool
	// IsStopping says that a cache serves only until its clients have left. Its health checks then fail.
	IsStopping atomic.Bool
	// Settings is nil where Config and Topology come from no cluster; see GetSettings.
	Settings atomic.Pointer[Settings]
	// SettingsVersion is stored after Config and Guard have its settings. The node uses no watermark of a later one.
	SettingsVersion *watch.Value[freshness.SettingsVersion]
	// SettingsRequests is signaled for each watermark of a later version. It has a buffer of one, or is nil.
	SettingsRequests chan struct{}
	// InjectedLag delays every change and watermark that the node receives. It is zero without faults.
	InjectedLag *watch.Value[time.Duration]

	Logger  *slog.Logger
	Metrics prometheus.Registerer

	listedSelf atomic.Pointer[topology.Node]
}

// FindSelf returns this node as placement has it. A node that has been removed keeps its last entry, because
// it serves those slots until its clients have left.
func (e *Environment) FindSelf(placement *topology.Map) topology.Node {
	self, isListed := placement.FindNode(e.Self.Name)
	if !isListed {
		return *cmp.Or(e.listedSelf.Load(), &e.Self)
	} else if placement == e.Topology.Load() {
		e.listedSelf.Store(&self)
	}
	return self
}

// Settings are the values that Environment.Config and Environment.Topology had at one time.
type Settings struct {
	Config   *config.Config
	Topology *topology.Map
	// ConfigVersion is zero for the node's own files.
	ConfigVersion uint64
	// IncludesConfirmed says that volatile evidence shows them to be no older than any that the node has confirmed.
	IncludesConfirmed bool
	// Moment precedes every change that the node lacks.
	Moment freshness.Moment
}

// GetSettings returns Settings or, without a cluster that could change them, the present values.
func (e *Environment) GetSettings() *Settings {
	if settings := e.Settings.Load(); settings != nil {
		return settings
	}
	return &Settings{Config: e.Config.Load(), Topology: e.Topology.Load(), Moment: freshness.NewMoment(e.Clock.Now())}
}

// HasExpiredSettings reports whether a change that the node lacks can count as having fenced it. It then has no
// watermark from which it could answer, and must not take a write under its credentials either. arrivedAt is that
// write's commit.Request.ArrivedAt.
func (e *Environment) HasExpiredSettings(arrivedAt int64) bool {
	e.Freezes.WaitForEarlierHeartbeats(arrivedAt)
	settings, now := e.GetSettings(), e.Clock.Now()
	age := e.computeMomentAge(settings.Moment, now) - freshness.SettingsGrace
	if age <= 0 {
		return false
	}
	age = min(age, e.computeMomentAge(e.SavedWatermarks.Load(stream.BaseDataset).Moment, now))
	return age > settings.Config.ComputeMaxAnswerAge()
}

// computeMomentAge returns freshness.UnknownAge for a moment from before a freeze, whose duration has no upper bound.
func (e *Environment) computeMomentAge(moment freshness.Moment, now clock.Time) time.Duration {
	if moment.GetNominal() <= e.Freezes.GetDetectionMoment() {
		return freshness.UnknownAge
	}
	return moment.ComputeAge(now)
}

// Role is a running source member, gateway, replica, view builder or cache.
type Role interface {
	// Run works until ctx ends or the role fails. It returns after its goroutines have ended and its
	// files are closed.
	Run(ctx context.Context) error
	GetStatus() Status
}

// Status is what a role reports about itself.
type Status struct {
	AppliedIndex freshness.CommitIndex
	// UnservedIndex is the position of a store that awaits its replacement, or zero. The source must have reached it.
	UnservedIndex freshness.CommitIndex
	// IsStoreClosed says that the data directory can hold rows that AppliedIndex does not show.
	IsStoreClosed bool
	// Moment is that of the role's oldest dataset.
	Moment freshness.Moment
	// IsReady says that the role has caught up and serves.
	IsReady bool
	// Details are further fields of the status document, such as is_leader and waiting_for.
	Details map[string]any
}
