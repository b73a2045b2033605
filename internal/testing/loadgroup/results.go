package loadgroup

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// gatherValues passes own to add and, on the first generator, also the value of every peer, one at a time.
func gatherValues[T any](ctx context.Context, m *Member, name artifactName, own T, add func(T)) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(own); err != nil {
		return err
	}
	m.publish(name, encoded.Bytes())
	add(own)
	if !m.IsFirst() {
		return nil
	}
	var mutex sync.Mutex
	m.forEachPeer(func(p *peer) error {
		content, err := p.fetchArtifact(ctx, name)
		if err != nil {
			return err
		}
		// A decoded timeline is eight times as large, so only one exists at a time.
		mutex.Lock()
		defer mutex.Unlock()
		var value T
		if err = gob.NewDecoder(bytes.NewReader(content)).Decode(&value); err == nil {
			add(value)
		}
		return err
	})
	return nil
}

// MergeTimelines returns when no generator has a request in flight. The first generator gets the sum of
// all timelines, second by second, and the others get their own. The intervals need histograms.
func (m *Member) MergeTimelines(ctx context.Context, own []*workload.Interval) ([]*workload.Interval, error) {
	_ = m.passBarrier(ctx, artifactStopped) // The others' results are still of use, and WaitUntilFinished reports the loss.
	var sums []workload.IntervalSum
	var lastEnd time.Duration
	err := gatherValues(ctx, m, artifactTimeline, own, func(timeline []*workload.Interval) {
		for _, interval := range timeline {
			second := int(interval.FindMiddle() / time.Second)
			lastEnd = max(lastEnd, interval.End)
			for len(sums) <= second {
				sums = append(sums, workload.IntervalSum{})
			}
			sums[second].Add(interval)
		}
	})
	merged := make([]*workload.Interval, len(sums))
	for second := range sums {
		start := time.Duration(second) * time.Second
		end := min(lastEnd, start+time.Second)
		merged[second] = sums[second].Summarize(end, end-start)
	}
	return merged, err
}

// Check verifies this generator's complete history against the writes of all. The first generator gets
// the verdict on the whole run, and the others the one on their own requests.
func (m *Member) Check(ctx context.Context, options history.Options, input history.Input) (*history.Report, error) {
	peers, err := m.exchangeLogs(ctx, input)
	if err != nil {
		return nil, err
	}
	own, err := history.CheckWithPeers(ctx, options, input, peers)
	if err != nil {
		return nil, err
	}
	for _, violations := range own.Violations {
		for i, example := range violations.Examples {
			violations.Examples[i] = fmt.Sprintf("generator=%d %s", m.options.Share.Index, example)
		}
	}
	var reports []*history.Report
	if err := gatherValues(ctx, m, artifactReport, own, func(report *history.Report) { reports = append(reports, report) }); err != nil {
		return nil, err
	}
	merged := history.MergeReports(reports)
	if err := m.describeFailures(); err != nil {
		coverage := &merged.Violations[history.RuleCoverage]
		coverage.Count, coverage.Examples = coverage.Count+1, append(coverage.Examples, err.Error())
	}
	return merged, nil
}

func (m *Member) exchangeLogs(ctx context.Context, input history.Input) ([]history.Peer, error) {
	logs, err := history.ExtractLogs(ctx, input)
	if err != nil {
		return nil, err
	}
	m.publish(artifactWrites, logs.Writes)
	m.publish(artifactCommits, logs.Commits)
	var mutex sync.Mutex
	var peers []history.Peer
	m.forEachPeer(func(p *peer) error {
		name := artifactCommits
		if m.options.Share.SharesStores(p.index) {
			name = artifactWrites
		}
		content, err := p.fetchArtifact(ctx, name)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			peers = append(peers, history.Peer{Name: p.address, Log: bytes.NewReader(content), Probes: p.listProbes()})
		}
		return err
	})
	m.stopProbes()
	for _, p := range m.peers {
		if p.failure != nil && m.options.Share.SharesStores(p.index) {
			return nil, fmt.Errorf("no value can be verified without the writes of generator %d at %s: %w", p.index, p.address, p.failure)
		}
	}
	return peers, nil
}
