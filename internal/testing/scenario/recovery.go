package scenario

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// copyAge is how long a node keeps running after its disk is copied.
const copyAge = 4 * time.Second

// runDiskFaults damages the disk of one node of role in every way. For the source it is the leader's.
func runDiskFaults(r *run, role topology.Role) {
	r.measureCalm()
	restartWithOldCopy := func(isRebooted bool) func(localcluster.ManifestNode) {
		return func(n localcluster.ManifestNode) {
			r.copyDisk(n)
			r.sleep(copyAge)
			r.restartWithOldCopy(n, isRebooted)
		}
	}
	for _, damage := range []struct {
		name  string
		apply func(localcluster.ManifestNode)
	}{
		{"torn record", r.restartWithTornRecord},
		{"old copy", restartWithOldCopy(false)},
		{"old copy and reboot", restartWithOldCopy(true)},
		{"full disk", func(n localcluster.ManifestNode) {
			r.fillDisk(n)
			r.sleep(3 * time.Second)
			r.apply(localcluster.ActionRestart, n.Name)
			r.sleep(time.Second)
			r.freeDisk(n)
		}},
		{"empty disk", r.restartWiped},
		{"corruption", r.recoverFromCorruption},
	} {
		n := r.cluster.GetManifest().SelectNodes(role, regions[0])[0]
		if role == topology.RoleSource {
			n = r.findLeader()
		}
		round := r.measure(func() {
			damage.apply(n)
			r.reportValue(damage.name+": time to catch up", float64(r.waitUntilCurrent(n.Name)), formatLatency)
			r.dependOn(n)
		})
		r.reportValue(damage.name+": fresh, worst path", r.findLowestFreshShare(round.Interval), formatShare)
	}
}

// recoverFromCorruption wipes a node that exits. One that keeps running has the damage under load first.
func (r *run) recoverFromCorruption(n localcluster.ManifestNode) {
	r.restartWithCorruption(n)
	r.waitUntil(n.Name+" exits or catches up", func() bool { return !r.cluster.IsRunning(n.Name) || r.isCurrent(n) })
	r.sleep(calmDuration)
	if !r.cluster.IsRunning(n.Name) {
		r.restartWiped(n)
	}
}

// dependOn restarts the peers of a recovered node, so that its data reaches the clients and the checker.
// A source member loses only one peer, which makes it a part of every quorum.
func (r *run) dependOn(n localcluster.ManifestNode) {
	peers := r.cluster.GetManifest().SelectNodes(n.Role, n.Region)
	if n.Role == topology.RoleSource {
		peers = r.selectNodes(roleSource)
	}
	peerIndex := slices.IndexFunc(peers, func(peer localcluster.ManifestNode) bool { return peer.Name != n.Name })
	if peerIndex < 0 {
		r.sleep(3 * time.Second)
		return
	}
	r.apply(localcluster.ActionKill, peers[peerIndex].Name)
	r.sleep(3 * time.Second)
	r.restartExited()
	r.waitUntilCurrent(peers[peerIndex].Name)
}

// runPowerLoss restarts every node at once without its volatile state, and one member on an old copy.
func runPowerLoss(r *run) {
	r.measureCalm()
	follower := r.selectNodes(roleSource)[r.findFollowerRegionIndex()]
	r.copyDisk(follower)
	r.sleep(copyAge)
	r.apply(localcluster.ActionKill, regions...)
	for _, n := range r.cluster.GetManifest().Nodes {
		r.require(removeVolatileState(n))
	}
	r.restartWithOldCopy(follower, true)
	r.restartExited()
	r.reportValue("restart until every node has caught up", float64(r.waitUntilCurrent(regions...)), formatLatency)
	r.sleep(calmDuration)
	r.expectAllFresh("5-10 s later", r.measureFor(calmDuration).Interval)
}
