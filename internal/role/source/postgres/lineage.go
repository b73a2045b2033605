package postgres

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// foreignReportName names the report with ForeignNode among those of the servers.
	foreignReportName = "another history"
	// defaultDialGrace is how long after a load the running nodes take to dial the connector.
	defaultDialGrace = 10 * time.Second
)

// lineageKey holds the encoded freshness.Lineage of the Store: the index of its snapshot, and a random ID. A snapshot
// that an earlier release has taken lacks it.
var lineageKey = []byte("\x00postgres-lineage")

func newLineage(index freshness.CommitIndex) freshness.Lineage {
	return freshness.Lineage{{Index: index, ID: rand.Uint64()}}
}

// findLineage returns nil unless rows has lineageKey.
func findLineage(rows change.Batch) (freshness.Lineage, error) {
	for row := range rows.All() {
		if bytes.Equal(row.Key, lineageKey) {
			return freshness.DecodeLineage(row.Value)
		}
	}
	return nil, nil
}

func (c *Connector) loadLineage() error {
	encoded, _, err := c.Get(lineageKey)
	if err != nil {
		return err
	}
	lineage, err := freshness.DecodeLineage(encoded)
	c.GetTracker().SetLineage(lineage)
	return err
}

// observations is what the handshakes of other nodes have shown of the history. It is immutable.
type observations struct {
	// index is the highest commit index, which the node called indexNode has.
	index     freshness.CommitIndex
	indexNode string
	// conflicts holds wire.Observation.Conflict by the name of the node.
	conflicts map[string]freshness.LineagePoint
}

// observer collects observations by cluster ID, since an empty connector does not know its own yet.
type observer struct {
	mutex       sync.Mutex
	byClusterID map[string]observations
}

// recordObservation is wire.Server.OnObservation.
func (o *observer) recordObservation(peer wire.Hello) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	known, index := o.byClusterID[peer.ClusterID], freshness.CommitIndex(peer.Observation.Position)
	if point := peer.Observation.Conflict; point != nil && *point != known.conflicts[peer.Name] {
		conflicts := map[string]freshness.LineagePoint{}
		maps.Copy(conflicts, known.conflicts)
		conflicts[peer.Name] = *point
		known.conflicts, index = conflicts, max(index, point.Index)
	}
	if index > known.index {
		known.index, known.indexNode = index, peer.Name
	}
	if o.byClusterID == nil {
		o.byClusterID = map[string]observations{}
	}
	o.byClusterID[peer.ClusterID] = known
}

func (c *Connector) getObservations() observations {
	clusterID := c.env.Endpoint.GetClusterID()
	c.observer.mutex.Lock()
	defer c.observer.mutex.Unlock()
	return c.observer.byClusterID[clusterID]
}

// findForeignNode returns a node with a commit that the session's history lacks, or "". observed precedes the heartbeat at lsn.
func (s *session) findForeignNode(observed observations, lsn pglogrepl.LSN) string {
	if uint64(observed.index) > s.offset+uint64(lsn) {
		return observed.indexNode
	}
	for node, point := range observed.conflicts {
		if s.GetTracker().GetLineage().Contradicts(freshness.MaxCommitIndex, point) {
			return node
		}
	}
	return ""
}

// checkObservations requires a verified session. If a snapshot has not exceeded the indexes of a lost branch, another must
// follow. But a node that appears after dialGrace may instead have followed the successor of the session's server, and a
// snapshot would draw it back. The operator then decides.
func (s *session) checkObservations(ctx context.Context, observed observations, lsn pglogrepl.LSN) error {
	node := s.findForeignNode(observed, lsn)
	if node == "" {
		return nil
	}
	if !s.hasLoadedRows || time.Since(s.streamingSince) > s.dialGrace {
		var now time.Time
		if err := s.query(ctx, "SELECT now()", nil, &now); err != nil {
			return err
		}
		s.fence.recordForeignNode(timelineReport{ForeignNode: node, SystemID: s.systemID, Offset: s.offset, UsedAt: now, ProbedAt: now})
		if err := s.checkFence(); err != nil {
			return err
		}
	}
	return s.newDivergence("node %s has commits that it lacks", node)
}

// recordForeignNode keeps the first report for each snapshot, which an acceptance can then outdate.
func (f *fence) recordForeignNode(report timelineReport) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.servers[foreignReportName].Offset != report.Offset {
		report.answeredAt = time.Now()
		f.storeReportLocked(f.servers, foreignReportName, report)
	}
}
