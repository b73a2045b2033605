package cache

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// fillScript drives the base dataset of a Cache that does not run. Its stream starts at index 10.
type fillScript struct {
	*dataset
	key        []byte
	lease      *fillCall
	leaseCount int
}

func newFillScript(t testing.TB) *fillScript {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	c, err := newCache(testenv.New(t, simnet.New(), placement, "cache", parseConfig(t, "")), &fakeSource{model: &model{}})
	require.NoError(t, err)
	t.Cleanup(c.stopGoroutines)
	s := &fillScript{dataset: c.layout.Load().getBaseDataset(), key: []byte("order:a")}
	s.skipTo(10)
	return s
}

func (s *fillScript) publishPosition() {
	s.rows.Tracker.Advance(s.rows.GetPosition(),
		freshness.Watermark{Index: s.rows.GetPosition(), Moment: freshness.NewMoment(s.cache.env.Clock.Now()),
			ID: uint64(s.rows.GetPosition())})
}

func (s *fillScript) skipTo(position freshness.CommitIndex) {
	s.rows.StartGeneration(position)
	s.publishPosition()
}

// streamWrite applies a write of the key, or a delete if value is empty.
func (s *fillScript) streamWrite(index freshness.CommitIndex, value string) {
	changes := change.Batch{}.AppendSet(index, s.key, []byte(value))
	if value == "" {
		changes = change.Batch{}.AppendDelete(index, s.key)
	}
	_ = s.rows.ApplySegment(change.Segment{From: s.rows.GetPosition(), Through: index, Changes: changes})
	s.publishPosition()
}

// beginFill takes a lease that no other shares.
func (s *fillScript) beginFill() {
	task := s.newTask(s.key)
	// The read also waits for a fill that never ends, so it is not resumed.
	task.read.openFillCount++
	s.fills.joinLease(task, s.rows.GetPosition()+freshness.CommitIndex(s.leaseCount), 0)
	s.leaseCount++
	s.lease = s.fills.takeCall()
}

func (s *fillScript) newTask(key []byte) *keyTask {
	task := &keyTask{read: &tableRead{parent: &pendingRead{}}, item: &lookup.Item{Key: key}, hash: entrytable.ComputeHash(key)}
	task.read.load(s.cache.layout.Load(), s.cache.layout.Load().findTableRoute(&lookup.Batch{}, task.item),
		&lookup.Batch{}, s.cache.env.Clock.Now())
	return task
}

// completeFill delivers a value that was read at asOf, or an absence if version is zero.
func (s *fillScript) completeFill(value string, version, asOf freshness.CommitIndex) {
	s.deliverAnswer(lookup.Answer{State: lookup.StateAnswered, Found: version != 0, Value: []byte(value), Version: version, ValidFrom: cmp.Or(version, asOf), AsOf: asOf, ValidThrough: asOf})
}

func (s *fillScript) deliverAnswer(answer lookup.Answer) {
	s.lease.batch.Items[0].Answer = answer
	s.lease.complete()
}

// evictKey replaces the entry by one that does not fit.
func (s *fillScript) evictKey() {
	s.store.Table.Put(entrytable.ComputeHash(s.key), s.key, &entrytable.Entry{Value: make([]byte, 4<<20)})
}

func (s *fillScript) describeResident() string {
	batch := &lookup.Batch{Items: []lookup.Item{{Key: s.key}}}
	if !s.cache.ReadResident(batch) {
		return "miss"
	}
	return fmt.Sprintf("%s@%d", batch.Items[0].Value, batch.Items[0].Version)
}

func TestFillInterleavings(t *testing.T) {
	for _, test := range []struct {
		name, expected string
		run            func(*fillScript)
	}{
		{"behind the stream, unchanged", "old@5", func(s *fillScript) {
			_ = s.rows.ApplySegment(change.Segment{From: 10, Through: 20})
			s.beginFill()
			s.completeFill("old", 5, 12)
		}},
		{"write during the fill wins", "new@11", func(s *fillScript) {
			s.beginFill()
			s.streamWrite(11, "new")
			s.completeFill("old", 5, 10)
		}},
		{"delete during the fill wins", "@0", func(s *fillScript) {
			s.beginFill()
			s.streamWrite(11, "")
			s.completeFill("old", 5, 10)
		}},
		{"insert during the fill of an absent key wins", "new@11", func(s *fillScript) {
			s.beginFill()
			s.streamWrite(11, "new")
			s.completeFill("", 0, 10)
		}},
		{"upstream behind a write that preceded the lease", "new@11", func(s *fillScript) {
			s.streamWrite(11, "new")
			s.beginFill()
			s.completeFill("old", 5, 10)
		}},
		{"a version ahead of the stream is not stored", "miss", func(s *fillScript) {
			s.beginFill()
			s.streamWrite(11, "new")
			s.completeFill("newer", 15, 16)
			s.streamWrite(12, "")
		}},
		{"an absence ahead of the stream is not stored", "miss", func(s *fillScript) {
			s.beginFill()
			s.completeFill("", 0, 16)
			s.streamWrite(12, "deleted later")
		}},
		{"ahead of the stream takes later writes", "newest@17", func(s *fillScript) {
			s.beginFill()
			s.completeFill("old", 5, 16)
			s.streamWrite(17, "newest")
		}},
		{"slow fill after a write and an eviction", "new@11", func(s *fillScript) {
			s.beginFill()
			slow := s.lease
			s.beginFill()
			s.completeFill("old", 5, 10)
			s.streamWrite(11, "new")
			s.evictKey()
			s.lease = slow
			s.completeFill("old", 5, 10)
		}},
		{"slow fill keeps a newer entry", "newer@15", func(s *fillScript) {
			s.beginFill()
			slow := s.lease
			s.streamWrite(15, "newer")
			s.beginFill()
			s.completeFill("newer", 15, 16)
			s.lease = slow
			s.completeFill("old", 5, 10)
		}},
		{"gap during the fill", "miss", func(s *fillScript) {
			s.beginFill()
			s.streamWrite(11, "new")
			s.skipTo(20)
			s.completeFill("old", 5, 10)
		}},
		{"truncation during the fill", "miss", func(s *fillScript) {
			s.beginFill()
			s.streamWrite(11, "new")
			s.rows.TrimWindow(11)
			s.completeFill("old", 5, 10)
		}},
		{"gap after the fill", "miss", func(s *fillScript) {
			s.beginFill()
			s.completeFill("old", 5, 10)
			s.skipTo(20)
		}},
		{"upstream error keeps the entry", "old@5", func(s *fillScript) {
			s.beginFill()
			s.completeFill("old", 5, 10)
			s.beginFill()
			s.deliverAnswer(lookup.Answer{State: lookup.StateRefused, Reason: "disk error"})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			script := newFillScript(t)
			test.run(script)
			require.Equal(t, test.expected, script.describeResident())
		})
	}
}
