package node

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

// The values of Status.State that are no topology.State.
const (
	StateActive   = "active"
	StateUnlisted = "unlisted"
)

// Status is the document of GET /v1/status.
type Status struct {
	Name         string        `json:"name"`
	Role         topology.Role `json:"role"`
	Region       string        `json:"region"`
	Slots        string        `json:"slots"`
	AppliedIndex uint64        `json:"applied_index"`
	// UnservedIndex is the position of a replica's store of an earlier release, which only a stale snapshot reads.
	UnservedIndex uint64 `json:"unserved_index,omitempty"`
	// IsStoreClosed is environment.Status.IsStoreClosed.
	IsStoreClosed bool `json:"is_store_closed,omitempty"`
	// IsCutOff is environment.Environment.IsCutOff.
	IsCutOff bool `json:"is_cut_off,omitempty"`
	// AwaitsRestore says that only an unfinished restore keeps a cache from being ready.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// AgeMilliseconds is nil while the age is unknown.
	AgeMilliseconds *int64 `json:"age_ms"`
	IsReady         bool   `json:"is_ready"`
	ClusterID       string `json:"cluster_id"`
	Version         string `json:"version"`
	// ClusterVersion is the active one, or zero before the node knows it.
	ClusterVersion           version.Cluster                `json:"cluster_version"`
	SupportedClusterVersions version.Range[version.Cluster] `json:"supported_cluster_versions"`
	// State is "active", "joining", "drained", or "unlisted" for a node that the topology does not have.
	State string `json:"state"`
	// Versions are those of the settings that the node serves with, or zeros while it has none from the
	// cluster or is switching to new ones. SettingsError is why it has not adopted later ones.
	settings.Versions
	SettingsError string `json:"settings_error,omitempty"`
	// OmittedNodes is the result of settings.Store.ListOmittedNodes.
	OmittedNodes []topology.Node `json:"omitted_nodes,omitempty"`
	// StartID changes when the node restarts.
	StartID string `json:"start_id"`
	// WallTime is the node's calendar clock.
	WallTime      time.Time `json:"wall_time"`
	UptimeSeconds int64     `json:"uptime_s"`
	// PeakAgeMilliseconds is diagnosis.Report.PeakAgeMilliseconds.
	PeakAgeMilliseconds *int64 `json:"peak_age_ms"`
	// Rates cover the last few seconds, on source members and caches.
	Rates *diagnosis.Rates `json:"rates,omitempty"`
	// CannotCommit says that a cache has no route on which a transaction would reach a leader in time.
	CannotCommit bool `json:"cannot_commit,omitempty"`
	// HasRedisClients is resp.Server.HasActiveNotifiedClient.
	HasRedisClients bool `json:"has_redis_clients,omitempty"`
	// IsNewToClients says that a Go client may not know this cache yet.
	IsNewToClients bool `json:"is_new_to_clients,omitempty"`
	// Details are the role's own fields, at the top level of the document.
	Details map[string]any `json:"-"`
}

// statusFields is Status without its JSON methods.
type statusFields Status

// MarshalJSON implements json.Marshaler.
func (s Status) MarshalJSON() ([]byte, error) {
	content, err := json.Marshal(statusFields(s))
	if err != nil {
		return nil, err
	}
	var common map[string]json.RawMessage
	if err := json.Unmarshal(content, &common); err != nil {
		return nil, err
	}
	document := map[string]any{}
	maps.Copy(document, s.Details)
	for name, value := range common {
		document[name] = value
	}
	return json.Marshal(document)
}

// UnmarshalJSON implements json.Unmarshaler. Details receives every field.
func (s *Status) UnmarshalJSON(content []byte) error {
	if err := json.Unmarshal(content, (*statusFields)(s)); err != nil {
		return err
	}
	return json.Unmarshal(content, &s.Details)
}

// IsLeader reports whether the node is a source member that believes that it leads.
func (s Status) IsLeader() bool { return s.Details["is_leader"] == true }

// IsWarming reports whether the node is a cache that serves, but is still loading its hot keys.
func (s Status) IsWarming() bool { return s.Details["serving_state"] == "warming" }

// DescribeWait returns why a node is not ready.
func (s Status) DescribeWait() string {
	waitingFor, _ := s.Details["waiting_for"].(string)
	return cmp.Or(waitingFor, "catching up")
}

func (n *node) getRoleStatus() environment.Status {
	if started := n.started.Load(); started != nil {
		return started.role.GetStatus()
	}
	details := map[string]any{"waiting_for": "opening the data directory"}
	if n.env.Self.Role == topology.RoleSource {
		details["is_leader"] = false
	}
	return environment.Status{IsStoreClosed: true, Details: details}
}

func (n *node) getStatus() Status {
	versions := n.getConfirmedVersions()
	placement := n.env.Topology.Load()
	self, role, state := n.env.FindSelf(placement), n.getRoleStatus(), StateUnlisted
	if _, isListed := placement.FindNode(self.Name); isListed {
		state = cmp.Or(string(self.State), StateActive)
	}
	status := Status{
		State: state, Versions: versions, SettingsError: n.settings.GetFailure(), StartID: n.startID, Rates: n.rates.Load(), PeakAgeMilliseconds: n.peakAgeMilliseconds.Load(),
		Name: self.Name, Role: self.Role, Region: self.Region, Slots: self.Slots.String(),
		AppliedIndex: uint64(role.AppliedIndex), IsReady: role.IsReady, IsStoreClosed: role.IsStoreClosed, Details: role.Details,
		ClusterID: n.env.Endpoint.GetClusterID(), Version: GetVersion(), OmittedNodes: n.settings.ListOmittedNodes(),
		ClusterVersion: n.env.Endpoint.ClusterVersion.GetActive(), SupportedClusterVersions: n.options.ClusterVersions,
		WallTime: n.env.Clock.ReadWallTime().UTC(), UptimeSeconds: int64(time.Since(n.startedAt).Seconds()),
	}
	status.IsCutOff = n.env.IsCutOff.Load()
	if self.Role == topology.RoleCache && status.IsReady && n.env.Config.Load().Restore.IsRunning {
		status.IsReady, status.AwaitsRestore = false, true
		status.Details = map[string]any{"waiting_for": config.RestoringReason}
		maps.Copy(status.Details, role.Details)
	}
	if waitingFor := n.env.DecodeFailures.DescribeWait(); waitingFor != "" {
		details := map[string]any{}
		maps.Copy(details, status.Details)
		details["waiting_for"], status.Details = waitingFor, details
	}
	if forwarder := n.forwarder.Load(); forwarder != nil && n.env.Config.Load().Postgres == nil {
		status.CannotCommit = !forwarder.CanReachLeader()
	}
	if n.env.Config.Load().Postgres == nil {
		status.UnservedIndex = uint64(role.UnservedIndex)
	}
	if server := n.respServer.Load(); server != nil {
		status.HasRedisClients = server.HasActiveNotifiedClient()
	}
	if propagatedAt := n.propagatedAt.Load(); self.Role == topology.RoleCache {
		status.IsNewToClients = propagatedAt == nil || time.Now().Before(*propagatedAt)
	}
	if role.Moment != freshness.UnknownMoment {
		status.AgeMilliseconds = new(freshness.RoundUpToMilliseconds(role.Moment.ComputeAge(n.env.Clock.Now())))
	}
	return status
}

func (n *node) registerMetrics() {
	register := func(name, help string, read func(Status) float64) {
		options := prometheus.GaugeOpts{Name: "freshpath_node_" + name, Help: help}
		n.env.Metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return read(n.getStatus()) }))
	}
	register("applied_index", "Commit index through which the node has applied changes.",
		func(status Status) float64 { return float64(status.AppliedIndex) })
	register("age_seconds", "Upper bound of the age of the node's oldest dataset; +Inf while it is unknown.", func(status Status) float64 {
		if status.AgeMilliseconds == nil {
			return math.Inf(1)
		}
		return float64(*status.AgeMilliseconds) / 1000
	})
	register("config_version", "Version of the cluster's configuration that the node serves with.",
		func(status Status) float64 { return float64(status.Config) })
	register("topology_version", "Version of the cluster's topology that the node serves with.",
		func(status Status) float64 { return float64(status.Topology) })
	register("ready", "1 if the node has caught up and serves, otherwise 0.", func(status Status) float64 {
		if status.IsReady {
			return 1
		}
		return 0
	})
	register("wall_time_seconds", "The node's calendar clock, in Unix time.",
		func(status Status) float64 { return float64(status.WallTime.UnixMilli()) / 1000 })
	n.env.Metrics.MustRegister(budgetCollector{n})
	n.env.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "freshpath_node_shed_reads_total", Help: "Reads refused without a lookup because the node was overloaded, on any protocol.",
	}, func() float64 { return float64(n.env.Admission.GetRefusedCount()) }))
	n.env.Metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "freshpath_node_deferred_reads_total", Help: "Late reads that waited behind newer ones because the node's queue was growing.",
	}, func() float64 { return float64(n.env.Admission.GetDeferredCount()) }))
	n.env.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_node_info", Help: "Always 1. The labels identify the node.",
		ConstLabels: prometheus.Labels{"name": n.env.Self.Name, "role": string(n.env.Self.Role), "region": n.env.Self.Region, "version": GetVersion()},
	}, func() float64 { return 1 }))
}

var readVersion = sync.OnceValue(func() string {
	if information, isKnown := debug.ReadBuildInfo(); isKnown && information.Main.Version != "" {
		return information.Main.Version
	}
	return "(devel)"
})

// GetVersion returns the module version that the Go toolchain recorded in the binary.
func GetVersion() string { return readVersion() }
