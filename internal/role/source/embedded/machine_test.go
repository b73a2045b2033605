package embedded

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/write"
)

// testMachine is a stateMachine on an in-memory store that records its replies.
type testMachine struct {
	*stateMachine
	t          require.TestingT
	fileSystem vfs.FS
	replies    []write.Reply
}

func openMachine(t require.TestingT, fileSystem vfs.FS) *testMachine {
	store, err := storage.Open(storage.Options{FileSystem: fileSystem, Directory: "/rows", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	m := &testMachine{stateMachine: &stateMachine{store: store}, t: t, fileSystem: fileSystem}
	m.onApplied = func(_ uint64, _ freshness.CommitIndex, proposals []appliedProposal) {
		for _, applied := range proposals {
			m.replies = append(m.replies, applied.replies...)
		}
	}
	require.NoError(t, m.load())
	return m
}

func (m *testMachine) closeStore() { require.NoError(m.t, m.store.Close()) }

func (m *testMachine) restart() *testMachine {
	m.closeStore()
	return openMachine(m.t, m.fileSystem)
}

// moveBySnapshot returns a new member that has restored a snapshot of m, and closes m.
func (m *testMachine) moveBySnapshot() *testMachine {
	defer m.closeStore()
	target := openMachine(m.t, vfs.NewMem())
	snapshot, err := m.OpenSnapshot()
	require.NoError(m.t, err)
	restore, err := target.BeginRestore(snapshot.GetIndex())
	require.NoError(m.t, err)
	for rows, err := snapshot.ReadRows(256); !errors.Is(err, io.EOF); rows, err = snapshot.ReadRows(256) {
		require.NoError(m.t, err)
		require.NoError(m.t, restore.AddRows(rows))
	}
	require.NoError(m.t, errors.Join(snapshot.Close(), restore.Commit()))
	require.Equal(m.t, m.GetAppliedIndex(), target.GetAppliedIndex())
	return target
}

// applyData applies the entries in one call and returns the replies to their batches.
func (m *testMachine) applyData(data ...[]byte) []write.Reply {
	entries := make([]consensus.Entry, len(data))
	for i := range data {
		entries[i] = consensus.Entry{Index: m.GetAppliedIndex() + uint64(i) + 1, Term: 2, Data: data[i]}
	}
	m.replies = nil
	require.NoError(m.t, m.Apply(entries))
	return m.replies
}

func encodeEntry(expireThrough freshness.CommitIndex, batch write.Batch, requests ...commit.Request) []byte {
	for _, request := range requests {
		batch.Requests = codec.AppendBytes(batch.Requests, request.AppendTo(nil))
	}
	encoded := entry{proposalID: 1, expireThrough: expireThrough, batches: codec.AppendBytes(nil, batch.AppendTo(nil))}
	return encoded.appendTo(nil)
}

func decodeResults(t require.TestingT, replies ...write.Reply) (results []commit.Result) {
	for _, reply := range replies {
		require.Equal(t, write.VerdictApplied, reply.Verdict)
		for encoded := range write.SplitList(reply.Results) {
			var result commit.Result
			require.NoError(t, result.Decode(encoded))
			results = append(results, result)
		}
	}
	return results
}

func newSet(key, value string) commit.Request {
	return commit.Request{Writes: []commit.Write{{Key: []byte(key), Value: []byte(value)}}}
}

type modelRow struct {
	value   string
	version freshness.CommitIndex
}

// model executes one transaction at a time on maps.
type model struct {
	position, expiredThrough freshness.CommitIndex
	rows                     map[string]modelRow
	results                  map[string]commit.Result
	requests                 map[string]commit.Request
}

// describeEffect is equal for two requests that differ only in the order of their operations, or in overwritten writes.
func describeEffect(request commit.Request) string {
	conditions, writes := map[string]int{}, map[string]string{}
	for _, condition := range request.Conditions {
		conditions[fmt.Sprint(condition)]++
	}
	for _, write := range request.Writes {
		writes[string(write.Key)] = strconv.Quote(string(write.Value))
		if write.IsDelete {
			writes[string(write.Key)] = "deleted"
		}
	}
	return fmt.Sprint(conditions, writes)
}

func (m *model) executeRequest(request commit.Request) commit.Result {
	if first := m.results[string(request.ID)]; len(request.ID) > 0 && first.Index > m.expiredThrough {
		if describeEffect(request) == describeEffect(m.requests[string(request.ID)]) {
			return first
		}
		reason := fmt.Sprintf("invalid transaction: request_id=%q was used by a different transaction", request.ID)
		return commit.Result{Outcome: commit.OutcomeInvalid, Code: commit.CodeIDReused, Reason: reason}
	}
	m.requests[string(request.ID)] = request
	m.position++
	result := commit.Result{Outcome: commit.OutcomeCommitted, Index: m.position}
	for _, condition := range request.Conditions {
		if version := m.rows[string(condition.Key)].version; version != condition.Version {
			result.Outcome, result.Conflicts = commit.OutcomeConflict, append(result.Conflicts, commit.Condition{Key: condition.Key, Version: version})
		}
	}
	if result.Outcome == commit.OutcomeCommitted {
		before := maps.Clone(m.rows)
		for _, write := range request.Writes {
			m.rows[string(write.Key)] = (modelRow{string(write.Value), m.position})
			if write.IsDelete {
				delete(m.rows, string(write.Key))
			}
		}
		for key := range before {
			if _, exists := m.rows[key]; !exists {
				result.DeletedCount++
			}
		}
	}
	m.results[string(request.ID)] = result
	return result
}

func (m *model) drawRequest(t *rapid.T) (request commit.Request) {
	keys := rapid.Custom(func(t *rapid.T) []byte { return fmt.Appendf(nil, "price:%d", rapid.IntRange(0, 15).Draw(t, "key")) })
	request.ID = []byte(rapid.StringMatching("[a-f]?").Draw(t, "id"))
	if first, isUsed := m.requests[string(request.ID)]; isUsed && rapid.Bool().Draw(t, "isRetry") {
		first.Conditions, first.Writes = rapid.Permutation(first.Conditions).Draw(t, "conditions"), rapid.Permutation(first.Writes).Draw(t, "writes")
		return first
	}
	for _, key := range rapid.SliceOfN(keys, 0, 2).Draw(t, "guarded") {
		version := rapid.SampledFrom([]freshness.CommitIndex{m.rows[string(key)].version, m.rows[string(key)].version, 0, m.position}).Draw(t, "version")
		request.Conditions = append(request.Conditions, commit.Condition{Key: key, Version: version})
	}
	for i, key := range rapid.SliceOfN(keys, 1, 2*maxPairwiseWrites).Draw(t, "written") {
		request.Writes = append(request.Writes, commit.Write{Key: key, Value: fmt.Append(nil, m.position, i), IsDelete: rapid.Bool().Draw(t, "isDelete")})
	}
	return request
}

func TestStateMachineMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine := openMachine(t, vfs.NewMem())
		defer func() { machine.closeStore() }()
		expected := &model{rows: map[string]modelRow{}, results: map[string]commit.Result{}, requests: map[string]commit.Request{}}
		var number uint64
		for range rapid.IntRange(1, 8).Draw(t, "applyCount") {
			var entries [][]byte
			var expectedResults []commit.Result
			from := expected.position
			for range rapid.IntRange(1, 4).Draw(t, "entryCount") {
				start := expected.position
				expireThrough := start - min(start, freshness.CommitIndex(rapid.IntRange(0, 30).Draw(t, "retainedCount")))
				expected.expiredThrough = max(expected.expiredThrough, expireThrough)
				requests := make([]commit.Request, rapid.IntRange(0, 4).Draw(t, "requestCount"))
				for i := range requests {
					requests[i] = expected.drawRequest(t)
					expectedResults = append(expectedResults, expected.executeRequest(requests[i]))
				}
				number++
				entries = append(entries, encodeEntry(expireThrough,
					write.Batch{Session: 1, Number: number, FirstPending: number, KnownIndex: start}, requests...))
				expected.position = max(expected.position, start+1)
			}
			require.Equal(t, expectedResults, decodeResults(t, machine.applyData(entries...)...))
			requireKeysChangeOnce(t, machine.store, from)
			switch rapid.IntRange(0, 5).Draw(t, "event") {
			case 0:
				machine = machine.restart()
			case 1:
				machine = machine.moveBySnapshot()
			}
			rows := map[string]modelRow{}
			require.NoError(t, machine.store.ScanPrefix([]byte("price:"), func(key, value []byte, version freshness.CommitIndex) bool {
				rows[string(key)] = modelRow{string(value), version}
				return true
			}))
			require.Equal(t, expected.rows, rows)
			require.Equal(t, expected.position, machine.store.GetPosition())
		}
	})
}

func requireKeysChangeOnce(t require.TestingT, store *storage.Store, from freshness.CommitIndex) {
	seen := map[string]bool{}
	require.NoError(t, store.ReadChanges(max(from, 1), func(segment change.Segment) bool {
		for written := range segment.Changes.All() {
			name := fmt.Sprintf("%d %q", written.Index, written.Key)
			require.False(t, seen[name], name)
			seen[name] = true
		}
		return true
	}))
}

func TestSessionOrder(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	defer func() { machine.closeStore() }()
	withID := newSet("price:b", "")
	withID.ID = []byte("id")
	sendBatch := func(number, firstPending uint64) write.Reply {
		batch := write.Batch{Session: 7, Number: number, FirstPending: firstPending}
		return machine.applyData(encodeEntry(0, batch, newSet("price:a", fmt.Sprint(number)), withID))[0]
	}
	require.Equal(t, write.VerdictRejected, sendBatch(2, 1).Verdict, "batch 1 is missing")
	first := sendBatch(1, 1)
	require.Equal(t, write.VerdictApplied, sendBatch(2, 1).Verdict)
	require.Equal(t, first, sendBatch(1, 1), "a duplicate gets the first results")
	require.Equal(t, write.VerdictRejected, sendBatch(5, 4).Verdict, "batch 4 is missing")
	fourth := decodeResults(t, sendBatch(4, 4))

	sendBatch(3, 3)
	machine = machine.restart()
	afterRestart := decodeResults(t, sendBatch(4, 4))
	require.Equal(t, commit.OutcomeUnknown, afterRestart[0].Outcome)
	require.Equal(t, fourth[1], afterRestart[1], "a request ID outlives a restart")
	value, version, err := machine.store.Get([]byte("price:a"))
	require.NoError(t, err)
	require.Equal(t, modelRow{"4", fourth[0].Index}, modelRow{string(value), version}, "neither the abandoned batch nor the duplicate was applied")
}

func TestBatchAppliesOnlyInItsTermAndAfterItsPredecessor(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	defer machine.closeStore()
	requireVerdict := func(expected write.Verdict, batch write.Batch, requests ...commit.Request) {
		t.Helper()
		batch.FirstPending = 1
		require.Equal(t, expected, machine.applyData(encodeEntry(0, batch, requests...))[0].Verdict)
	}
	bulk := write.Batch{Term: 2, Session: 7, Number: 1, Predecessor: 1}
	requireVerdict(write.VerdictRejected, write.Batch{Term: 1, Session: 6, Number: 1}, newSet("price:a", "late"))
	requireVerdict(write.VerdictRejected, bulk, newSet("price:b", ""))
	requireVerdict(write.VerdictApplied, write.Batch{Term: 2, Session: 6, Number: 1})
	requireVerdict(write.VerdictApplied, bulk, newSet("price:b", ""))
	requireVerdict(write.VerdictApplied, write.Batch{Term: 2, Session: 6, Number: 1}, newSet("price:a", "canceled"))
	version, err := machine.store.GetVersion([]byte("price:a"))
	require.NoError(t, err)
	require.Zero(t, version)
}

func TestExpiredSessionRejectsOldBatch(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	defer func() { machine.closeStore() }()
	machine.applyData(nil)
	old := encodeEntry(0, write.Batch{Session: 7, Number: 1, FirstPending: 1, KnownIndex: 1}, newSet("price:a", "old"))
	machine.applyData(old, nil, (&entry{expireThrough: 3}).appendTo(nil))
	machine = machine.restart()
	require.Empty(t, machine.sessions.sessions)
	require.Equal(t, write.VerdictRejected, machine.applyData(old)[0].Verdict)
	current := encodeEntry(0, write.Batch{Session: 7, Number: 2, FirstPending: 2, KnownIndex: 3}, newSet("price:a", "new"))
	require.Equal(t, commit.OutcomeCommitted, decodeResults(t, machine.applyData(current)...)[0].Outcome)
	require.Equal(t, commit.OutcomeUnknown, decodeResults(t, machine.applyData(old)...)[0].Outcome)
}

func newSingleWrites(first, count int, hasIDs bool) []commit.Request {
	requests := make([]commit.Request, count)
	for i := range requests {
		requests[i] = newSet(fmt.Sprintf("price:{s%d}:sku%d", (first+i)%200, (first+i)*7919%1_000_000), `{"cents":199,"currency":"USD","promotion":null}`)
		if hasIDs {
			requests[i].ID = fmt.Appendf(nil, "%016x", first+i)
		}
	}
	return requests
}

func TestRequestIDsSurviveHashCollisionsAndAreDiscarded(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	defer machine.closeStore()
	byHash := map[uint32][]byte{}
	var requests []commit.Request
	for i := 0; len(requests) < 6; i++ {
		id := fmt.Append(nil, i)
		hash := machine.requests.computeHash(id)
		if other := byHash[hash]; other != nil {
			requests = append(requests, commit.Request{ID: other}, commit.Request{ID: id})
		}
		byHash[hash] = id
	}
	requests = slices.Concat(requests[:3], newSingleWrites(0, 5000, true), requests[3:])
	var number uint64
	sendBatch := func(expireThrough freshness.CommitIndex, requests []commit.Request) []commit.Result {
		number++
		batch := write.Batch{Session: 1, Number: number, FirstPending: number, KnownIndex: machine.store.GetPosition()}
		return decodeResults(t, machine.applyData(encodeEntry(expireThrough, batch, requests...))...)
	}
	first := sendBatch(0, requests)
	require.EqualValues(t, len(requests), machine.store.GetPosition(), "no two IDs were confused")
	require.Equal(t, first, sendBatch(0, requests))
	require.Equal(t, first[1000:], sendBatch(1000, requests[1000:]))
	for range 3 {
		sendBatch(machine.store.GetPosition(), nil)
	}
	require.Empty(t, slices.Collect(machine.requests.index.findPages(machine.requests.computeHash(requests[0].ID))))
	require.NoError(t, machine.requests.load(machine.store))
	require.Zero(t, machine.requests.idCount.Load(), "the pages are deleted from the store")
}

func TestTimelineWithholdsExpiry(t *testing.T) {
	var history timeline
	for tick := range freshness.CommitIndex(10_000) {
		now := clock.Time(-time.Hour).Add(time.Duration(tick) * freshness.WatermarkInterval)
		expired := history.addSample(tick+1, now)
		if expired == 0 {
			require.Less(t, time.Duration(tick)*freshness.WatermarkInterval, retention)
		} else {
			require.InDelta(t, retention+sampleInterval/2, time.Duration(tick+1-expired)*freshness.WatermarkInterval,
				float64(sampleInterval/2))
		}
		require.LessOrEqual(t, len(history.samples), int(retention/sampleInterval)+1)
	}
}

func TestWatermarkWaitsForItsLogIndex(t *testing.T) {
	queue := watermarkQueue{tracker: freshness.NewTracker(0)}
	queue.recordApplied(4, 40)
	queue.addConfirmation(confirmation{logIndex: 6, moment: freshness.NewMoment(100)})
	queue.recordApplied(5, 50)
	require.Equal(t, freshness.Progress{Position: 50}, *queue.tracker.Load())
	queue.recordApplied(6, 60)
	require.Equal(t, freshness.NewMoment(100), queue.tracker.Load().Newest.Moment)
	require.EqualValues(t, 60, queue.tracker.Load().Newest.Index)
}

// FuzzApplyBatch checks that no batch that the service admits stops a member or reaches its private rows.
func FuzzApplyBatch(f *testing.F) {
	for _, request := range []commit.Request{newSet("price:a", "1"), newSet(stateKey, "x"), newSet("", ""), newSingleWrites(0, 1, true)[0]} {
		batch := write.Batch{Session: 1, Number: 1, FirstPending: 1, Requests: codec.AppendBytes(nil, request.AppendTo(nil))}
		f.Add(batch.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = decodeEntry(payload)
		if new(write.Batch).Decode(payload) != nil {
			return
		}
		machine := openMachine(t, vfs.NewMem())
		defer machine.closeStore()
		require.Len(t, machine.applyData((&entry{batches: codec.AppendBytes(nil, payload)}).appendTo(nil)), 1)
		require.NoError(t, machine.store.ScanPrefix([]byte{keyspace.PrivatePrefix}, func(key, _ []byte, _ freshness.CommitIndex) bool {
			require.Regexp(t, "^\x00(state$|session:|request:)", string(key))
			return true
		}))
		require.NoError(t, machine.load())
	})
}

func BenchmarkApply(b *testing.B) {
	const batchSize = 100
	for _, name := range []string{"blind", "id", "id+condition"} {
		b.Run(name, func(b *testing.B) {
			machine := openMachine(b, vfs.NewMem())
			defer machine.closeStore()
			var entries [][]byte
			for first := 0; first < b.N; first += batchSize {
				requests := newSingleWrites(first, batchSize, name != "blind")
				for i := range requests {
					if name == "id+condition" {
						requests[i].Conditions = []commit.Condition{{Key: requests[i].Writes[0].Key}}
					}
				}
				number := uint64(len(entries) + 1)
				entries = append(entries,
					encodeEntry(0, write.Batch{Session: 1, Number: number, FirstPending: number}, requests...))
			}
			b.ReportAllocs()
			b.ResetTimer()
			for _, data := range entries {
				machine.applyData(data)
			}
		})
	}
}

func TestTimelineDoesNotCountPause(t *testing.T) {
	var history timeline
	history.addSample(1, 0)
	require.Zero(t, history.addSample(1, clock.Time(time.Hour)))
}
