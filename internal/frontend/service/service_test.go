package service

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func newTestService(t *testing.T) (*Service, *fakecache.Cache) {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	env := testenv.New(t, simnet.New(), placement, "cache", config.Default())
	cache := fakecache.New(env)
	return New(env, cache, cache), cache
}

func newTestRead(t *testing.T, s *Service, floors *Floors, keys string) *Read {
	read := &Read{}
	s.BeginRead(read)
	require.NoError(t, read.AddKeys(nil, bytes.Fields([]byte(keys)), floors))
	return read
}

func TestWriteFloorsReachViews(t *testing.T) {
	s, _ := newTestService(t)
	const keys = "stock:a card:a rec:a"
	for name, expected := range map[string][]freshness.CommitIndex{
		"stock": {7, 7, 0}, "price": {0, 7, 0}, "@stock_levels": {7, 7, 0}, "@": {7, 7, 7}, "@renamed": {7, 7, 7},
		"removed": {0, 0, 0},
	} {
		var floors Floors
		floors.AddWriteFloor(s.LoadCatalog(), []byte(name), 7)
		read := newTestRead(t, s, &floors, keys)

		var decoded lookup.Batch
		for i, item := range read.Batch.Items {
			require.Equal(t, expected[i], item.Floor, "write floor=%s key=%s", name, item.Key)
			decoded.AddKey(item.Key, 0)
		}
		s.BindItems(nil, decoded.Items, lookup.AppendWriteFloors(nil, []lookup.WriteFloor{{Table: name, Index: 7}}))
		require.Equal(t, read.Batch.Items, decoded.Items, "write floor=%s", name)
	}
}

func TestUnknownTableIsRefusedWhileTheConfigurationCanLackIt(t *testing.T) {
	s, _ := newTestService(t)
	readUnknownTable := func() ErrorCode {
		read := &Read{}
		s.BeginRead(read)
		return ClassifyError(read.AddKeys(nil, [][]byte{[]byte("shelf:a")}, &Floors{})).Code
	}
	require.Equal(t, CodeInvalid, readUnknownTable())
	s.Env.AwaitsSettings.Store(true)
	require.Equal(t, CodeStale, readUnknownTable())
	s.Env.AwaitsSettings.Store(false)
	restoring := *config.Default()
	restoring.Restore.IsRunning = true
	s.Env.Config.Store(&restoring)
	require.Equal(t, CodeStale, readUnknownTable())
}

func TestKeysAreBoundToTheirDefinition(t *testing.T) {
	s, _ := newTestService(t)
	s.Env.Config.Store(testenv.NewConfigWithView(t, "order"))
	read := newTestRead(t, s, &Floors{}, "copy:a")
	s.Env.Config.Store(testenv.NewConfigWithView(t, "rec"))
	require.True(t, s.ReadResident(read))
	require.Equal(t, lookup.CodeOtherDefinition, read.Batch.Items[0].Code)
}

func TestReadContinuesUnderADefinitionWithTheSameInputs(t *testing.T) {
	changed, err := config.Parse("view.yaml", []byte(`
paths:
  order_status:    {tables: [order], budget: 2s}
  recommendations: {tables: [rec], budget: 10m}
  copies:          {tables: [copy], budget: 30s}
views:
  copy: {from: "order:<id>", key: "copy:<id>", select: {renamed: row}}
`))
	require.NoError(t, err)
	for _, isPendingAtChange := range []bool{false, true} {
		s, cache := newTestService(t)
		s.Env.Config.Store(testenv.NewConfigWithView(t, "order"))
		read := newTestRead(t, s, &Floors{}, "copy:a")
		if isPendingAtChange {
			cache.SetBehavior(fakecache.Behavior{GetReadDelay: func(string) time.Duration { return time.Nanosecond }})
			require.False(t, s.ReadResident(read))
			s.Env.Config.Store(changed)
		} else {
			s.Env.Config.Store(changed)
			require.False(t, s.ReadResident(read))
		}
		s.CompleteRead(t.Context(), read)
		require.Equal(t, lookup.StateAnswered, read.Batch.Items[0].State)
	}
}

// completeSlowRead lets two keys of stock pass their budget of 30 s while a third key is fetched.
func completeSlowRead(t *testing.T, repeatDelay time.Duration) (stockStatuses []freshness.Status, batchSizes []int) {
	s, cache := newTestService(t)
	delays := map[string]time.Duration{"rec:a": time.Second}
	getDelay := func(key string) time.Duration { return delays[key] }
	cache.SetBehavior(fakecache.Behavior{Age: 29 * time.Second, GetReadDelay: getDelay})
	read := newTestRead(t, s, &Floors{}, "stock:a rec:a stock:b")
	require.False(t, s.ReadResident(read))
	delays["stock:b"] = repeatDelay
	now := s.CompleteRead(t.Context(), read)
	require.LessOrEqual(t, now.Sub(read.StartedAt), RequestTimeout)
	for _, i := range []int{0, 2} {
		status, _ := read.Batch.Items[i].Classify(now, read.Batch.Reserve)
		stockStatuses = append(stockStatuses, status)
	}
	return stockStatuses, cache.ListBatchSizes()
}

func TestAgedAnswerIsReadAgainWithItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statuses, batchSizes := completeSlowRead(t, time.Millisecond)
		require.Equal(t, []freshness.Status{freshness.StatusFresh, freshness.StatusFresh}, statuses)
		require.Equal(t, []int{3, 2}, batchSizes)
	})
}

func TestFailedRepeatKeepsDegradedAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statuses, _ := completeSlowRead(t, time.Hour)
		require.Equal(t, []freshness.Status{freshness.StatusDegraded, freshness.StatusDegraded}, statuses)
	})
}
