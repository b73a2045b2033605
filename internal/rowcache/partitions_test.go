package rowcache

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

var testPartition = PartitionInfo{Prefix: "price:{s1}", ByteCount: partition.MaxBytes}

func newTestDataset(t testing.TB, maxBytes int64) *Dataset {
	store, err := NewStore(maxBytes)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	dataset := NewDataset(store, &countingOwner{})
	dataset.StartGeneration(1)
	return dataset
}

func applyChanges(t testing.TB, d *Dataset, changes change.Batch) {
	position := d.GetPosition()
	require.NoError(t, d.ApplySegment(change.Segment{From: position, Through: position + 1, Changes: changes}))
}

// getEntry looks key up as a hit does.
func getEntry(d *Dataset, key []byte) (entry entrytable.Entry, isResident bool) {
	var locator Locator
	locator.LocateKeys(d, []lookup.Item{{Key: key}})
	isResident = locator.GetEntry(0, key, d.LoadState().Generation, false, &entry, slices.Clone)
	return entry, isResident
}

func installTransfer(d *Dataset, transfer *partition.Transfer) error {
	load := d.BeginPartitionLoad(testPartition)
	defer load.End()
	return load.InstallTransfer(transfer)
}

// Loads from earlier indexes and copies from another dataset interleave with changes, trims and gaps.
func TestPartitionsMatchModel(t *testing.T) {
	const keyCount = 20
	type row struct {
		value   string
		version freshness.CommitIndex
	}
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%s:%d", testPartition.Prefix, number) }
	random, states := rand.New(rand.NewPCG(1, 1)), make([][keyCount]row, 2)
	datasets, loads := [2]*Dataset{newTestDataset(t, 1<<20), newTestDataset(t, 1<<20)}, [2]*PartitionLoad{}
	var transfers [2]*partition.Transfer
	var hitCount, versionCount, copyCount, refusalCount int
	for range 50_000 {
		position, number, i := freshness.CommitIndex(len(states)-1), random.IntN(keyCount), random.IntN(2)
		d, key := datasets[i], formatKey(number)
		earlier := position - min(position-1, freshness.CommitIndex(random.IntN(30)))
		switch action := random.IntN(100); {
		case action < 60:
			next, changes := states[position], change.Batch(nil).AppendDelete(position+1, key)
			if next[number] = (row{}); action%3 != 1 {
				next[number] = row{fmt.Sprint(position, strings.Repeat("v", random.IntN(300))), position + 1}
				changes = change.Batch(nil).AppendSet(position+1, key, []byte(next[number].value))
			}
			states = append(states, next)
			if applyChanges(t, datasets[1-i], changes); action == 0 {
				d.StartGeneration(position + 1)
			} else {
				applyChanges(t, d, changes)
			}
		case action == 60:
			d.TrimWindow(earlier)
		case action > 70:
		case loads[i] != nil:
			if loads[i].InstallTransfer(transfers[i]) != nil {
				refusalCount++
			}
			loads[i].End()
			loads[i] = nil
		default:
			if loads[i] = d.BeginPartitionLoad(testPartition); loads[i] == nil {
				break
			}
			var err error
			if transfers[i], err = datasets[1-i].CopyPartition(loads[i].Request); err == nil && action%2 == 0 {
				copyCount++
				break
			}
			transfers[i] = &partition.Transfer{Index: earlier, AbsentFrom: earlier}
			for number, stored := range states[earlier] {
				if stored.version != 0 {
					transfers[i].AddRow(&partition.Row{
						Suffix: fmt.Appendf(nil, ":%d", number), Value: []byte(stored.value), Version: stored.version,
					})
				}
			}
		}
		if entry, isResident := getEntry(d, key); isResident {
			hitCount++
			for _, state := range states[entry.ValidFrom:] {
				if state[number].value != string(entry.Value) ||
					entry.Found != (state[number].version == entry.ValidFrom) {
					t.Fatalf("key=%s position=%d entry=%+v, expected %+v", key, position, entry, state[number])
				}
			}
		}
		if version, isKnown := d.FindVersion(entrytable.ComputeHash(key), key, earlier); isKnown {
			versionCount++
			require.Equal(t, states[earlier][number].value, string(version.Value))
		}
	}
	require.Greater(t, min(hitCount, versionCount, copyCount, refusalCount), 20)
	for _, d := range datasets {
		d.ClosePartitions()
		require.Zero(t, d.store.GetStatistics().PartitionBytes)
	}
}

func TestTransferIsRefusedUnlessItJoinsTheStream(t *testing.T) {
	own, other := freshness.Lineage{{Index: 1, ID: 1}, {Index: 3, ID: 2}}, freshness.Lineage{{Index: 1, ID: 1}}
	d := newTestDataset(t, 1<<20)
	d.StartGeneration(2)
	d.Tracker.SetLineage(own)
	applyChanges(t, d, nil)
	require.ErrorContains(t, installTransfer(d, &partition.Transfer{Index: 1}), "outside the window")
	require.ErrorContains(t, installTransfer(d, &partition.Transfer{Index: 4}), "outside the window")
	diverged := &partition.Transfer{Index: 3, Lineage: other.EncodeRange(3, 3)}
	require.ErrorContains(t, installTransfer(d, diverged), "history")
	load := d.BeginPartitionLoad(testPartition)
	d.StartGeneration(2)
	require.ErrorContains(t, load.InstallTransfer(&partition.Transfer{Index: 2}), "gap")
	load.End()
	require.Empty(t, d.ListPartitions())
	require.NoError(t, installTransfer(d, &partition.Transfer{Index: 2, Lineage: other.EncodeRange(2, 2)}))
	require.Len(t, d.ListPartitions(), 1)
}

func TestUnavailableTableEndsCompleteness(t *testing.T) {
	d := newTestDataset(t, 1<<20)
	setStatus := func(table, cause string) {
		key := keyspace.AppendTableStatusKey(nil, table)
		applyChanges(t, d, change.Batch(nil).AppendSet(d.GetPosition()+1, key, []byte(cause)))
	}
	require.NoError(t, installTransfer(d, &partition.Transfer{Index: 1, BlockedViews: keyspace.NewViewSet("card")}))
	require.True(t, d.LoadStatuses().BlocksView("card"))
	setStatus("pri", "it is being reloaded")
	require.Len(t, d.ListPartitions(), 1)
	setStatus("price", "it is being reloaded")
	require.Empty(t, d.ListPartitions())
	require.ErrorContains(t, installTransfer(d, &partition.Transfer{Index: 1}), "being reloaded")
}

func TestPartitionThatOutgrowsItsShareReturnsToKeys(t *testing.T) {
	const maxBytes = 1 << 20
	d, value := newTestDataset(t, maxBytes), make([]byte, 1000)
	require.NoError(t, installTransfer(d, &partition.Transfer{Index: 1}))
	for number := 0; len(d.ListPartitions()) > 0; number++ {
		require.Less(t, number*len(value), maxBytes/4)
		for i := range 10 {
			key := fmt.Appendf(nil, "stock:%d:%d", number, i)
			d.StoreEntry(entrytable.ComputeHash(key), key, entrytable.Entry{Value: value})
		}
		key := fmt.Appendf(nil, "%s:%d", testPartition.Prefix, number)
		applyChanges(t, d, change.Batch(nil).AppendSet(d.GetPosition()+1, key, value))
		require.LessOrEqual(t, d.store.GetStatistics().ResidentBytes, int64(maxBytes))
	}
	require.Zero(t, d.store.GetStatistics().PartitionBytes)
}

// policyRun reads from partitions of equal rows, and performs the fills and loads that a cache would.
type policyRun struct {
	*Dataset
	t                        *testing.T
	rowCount                 int
	loadCount, transferBytes int
	requestCount             int
}

var policyValue = make([]byte, 50)

// readKeys returns the share of misses in the second half of its reads.
func (r *policyRun) readKeys(readCount int, drawKey func() (store, number int)) (missShare float64) {
	for i := range readCount {
		store, number := drawKey()
		key := fmt.Appendf(nil, "price:{s%d}:%d", store, number)
		if _, isResident := getEntry(r.Dataset, key); !isResident {
			r.StoreEntry(entrytable.ComputeHash(key), key, entrytable.Entry{Value: policyValue, Found: true})
			if r.RecordMiss(key, policyValue, true); i >= readCount/2 {
				missShare += 2 / float64(readCount)
			}
		}
		if i%1000 == 0 {
			for _, info := range r.PlanPartitions() {
				r.loadPartition(info)
			}
			require.LessOrEqual(r.t, r.store.GetStatistics().ResidentBytes, int64(r.store.maxBytes))
		}
	}
	return missShare
}

func (r *policyRun) loadPartition(info PartitionInfo) {
	load := r.BeginPartitionLoad(info)
	if load == nil {
		return
	}
	defer load.End()
	transfer := &partition.Transfer{Index: 1, AbsentFrom: 1}
	for number := 0; number < r.rowCount && transfer.Size.GetBytes() <= 2*load.Request.MaxBytes; number++ {
		transfer.AddRow(&partition.Row{Suffix: fmt.Appendf(nil, ":%d", number), Value: policyValue, Version: 1})
	}
	r.requestCount++
	if r.transferBytes += transfer.Size.GetBytes(); transfer.Size.GetBytes() > load.Request.MaxBytes {
		transfer = &partition.Transfer{ExcessBytes: transfer.Size.GetBytes()}
	}
	if err := load.InstallTransfer(transfer); err == nil {
		r.loadCount++
	} else if !errors.Is(err, errNoMemory) {
		require.ErrorIs(r.t, err, partition.ErrTooLarge)
	}
}

func TestPolicyFollowsMovingHotSet(t *testing.T) {
	// The rows of ten stores take three quarters of the memory, and their entries more than all of it.
	r, random := &policyRun{Dataset: newTestDataset(t, 1<<20), t: t, rowCount: 1000}, rand.New(rand.NewPCG(1, 1))
	for phase := range 3 {
		drawKey := func() (int, int) { return 10*phase + random.IntN(10), random.IntN(r.rowCount) }
		require.Zero(t, r.readKeys(200_000, drawKey))
	}
	require.Less(t, r.loadCount, 40)
}

func TestPolicyKeepsSparseReadsByKey(t *testing.T) {
	r, random := &policyRun{Dataset: newTestDataset(t, 1<<20), t: t, rowCount: 2000}, rand.New(rand.NewPCG(1, 1))
	items := rand.NewZipf(random, 1.01, 1, uint64(r.rowCount-1))
	r.readKeys(300_000, func() (int, int) { return random.IntN(200), int(items.Uint64()) })
	require.Zero(t, r.loadCount)
	// The scans for sizes have read under two rows for each fill.
	require.Less(t, r.transferBytes, int(r.store.missCount)*2*75)
}

func TestPolicyRetainsTheSizesOfRemovedCandidates(t *testing.T) {
	const storeCount = minCandidateCount + 50
	r, random := &policyRun{Dataset: newTestDataset(t, 1<<20), t: t, rowCount: 2000}, rand.New(rand.NewPCG(1, 1))
	drawKey := func() (int, int) { return random.IntN(storeCount), random.IntN(r.rowCount) }
	r.readKeys(200_000, drawKey)
	earlierCount := r.requestCount
	r.readKeys(200_000, drawKey)
	require.Zero(t, r.loadCount)
	require.Less(t, r.requestCount-earlierCount, storeCount)
}

func TestPolicyKeepsPartitionsThroughBurstOfMisses(t *testing.T) {
	r, random := &policyRun{Dataset: newTestDataset(t, 1<<20), t: t, rowCount: 1000}, rand.New(rand.NewPCG(1, 1))
	drawKey := func() (int, int) { return random.IntN(12), random.IntN(r.rowCount) }
	r.readKeys(100_000, drawKey)
	require.Equal(t, 12, r.loadCount)
	r.readKeys(1000*(minFailedRoundCount-5), func() (int, int) { return 100 + random.IntN(1<<30), 0 })
	require.Len(t, r.ListPartitions(), 12)
}

func TestSketchEstimatesDistinctKeys(t *testing.T) {
	for _, keyCount := range []int{30, 300, 3000, 300_000} {
		var sketch keySketch
		for i := range 2 * keyCount {
			sketch.addKey(entrytable.ComputeHash(fmt.Append(nil, i/2)))
		}
		require.InEpsilon(t, keyCount, sketch.estimateCount(), 0.25)
	}
}

func TestKeysFindOnlyTheirOwnPartition(t *testing.T) {
	random, d := rand.New(rand.NewPCG(1, 1)), newTestDataset(t, 1<<20)
	drawKey := func() []byte {
		key := []byte("t:" + strings.Repeat("x", random.IntN(16)))
		for range random.IntN(7) {
			key = append(key, "{}|\x00"[random.IntN(4)])
		}
		return key
	}
	prefixes := map[string]bool{}
	for range 2000 {
		if prefix := keyspace.GetPartitionPrefix(drawKey()); isTrackable(prefix) && !prefixes[string(prefix)] {
			prefixes[string(prefix)] = true
			d.trackPartition(string(prefix))
		}
	}
	require.Greater(t, len(prefixes), 100)
	var locator Locator
	for range 20_000 {
		items := []lookup.Item{{Key: drawKey()}, {Key: drawKey()}, {Key: drawKey()}}
		locator.locateRuns(&d.partitions, items)
		for i, item := range items {
			prefix, tracked := string(keyspace.GetPartitionPrefix(item.Key)), d.partitions.findPartition(item.Key)
			if tracked != locator.runs[locator.keys[i].position].tracked || prefixes[prefix] != (tracked != nil) ||
				tracked != nil && tracked.prefix != prefix {
				t.Fatalf("key=%q has partition=%+v", item.Key, tracked)
			}
		}
	}
}

func TestAbsenceIsKnownBeforeTheDeletesOfOtherKeys(t *testing.T) {
	d, key := newTestDataset(t, 1<<20), []byte(testPartition.Prefix+":new")
	applyChanges(t, d, nil)
	applyChanges(t, d, nil)
	require.NoError(t, installTransfer(d, &partition.Transfer{Index: 3, AbsentFrom: 3}))
	isKnownAbsent := func(index freshness.CommitIndex) bool {
		version, isKnown := d.FindVersion(entrytable.ComputeHash(key), key, index)
		return isKnown && !version.Found && version.ValidFrom <= index
	}
	require.True(t, isKnownAbsent(2))
	applyChanges(t, d, change.Batch(nil).AppendSet(4, key, []byte("1")))
	require.True(t, isKnownAbsent(2))
	require.False(t, d.IsAbsentSince(entrytable.ComputeHash(key), key, 2))
	require.False(t, isKnownAbsent(4))
	d.TrimWindow(4)
	require.False(t, isKnownAbsent(2), "the window no longer reaches that index")

	applyChanges(t, d, change.Batch(nil).AppendDelete(5, key))
	applyChanges(t, d, change.Batch(nil).AppendDelete(6, []byte(testPartition.Prefix+":other")))
	d.TrimWindow(6)
	require.False(t, isKnownAbsent(4))
	require.True(t, isKnownAbsent(5), "the key has had no delete since")
	require.True(t, d.IsAbsentSince(entrytable.ComputeHash(key), key, 5))
}

func TestDeleteHistoryNeverHidesDelete(t *testing.T) {
	var history deleteHistory
	for last := uint64(1); last <= 4*maxRecentDeleteCount; last++ {
		history.addDelete(last, freshness.CommitIndex(last))
		earlier := 1 + rand.Uint64N(last)
		require.True(t, history.mayHaveDeleteAfter(earlier, freshness.CommitIndex(earlier-1)))
		require.False(t, history.mayHaveDeleteAfter(0, freshness.CommitIndex(last-min(last, maxRecentDeleteCount))))
	}
	require.LessOrEqual(t, len(history.recent)+len(history.earlier), 2*maxRecentDeleteCount)
}

func TestFailedLoadsOfPartitionBackOff(t *testing.T) {
	d := newTestDataset(t, 1<<20)
	var loadRounds []int
	for round := range 20 * retryRoundCount {
		for number := range 100 {
			d.RecordMiss(fmt.Appendf(nil, "%s:%d", testPartition.Prefix, number), policyValue, true)
			getEntry(d, fmt.Appendf(nil, "%s:%d", testPartition.Prefix, number))
		}
		for _, info := range d.PlanPartitions() {
			d.BeginPartitionLoad(info).End()
			loadRounds = append(loadRounds, round/retryRoundCount)
		}
	}
	require.Equal(t, []int{0, 1, 3, 7, 15}, loadRounds)
}
