package verify

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestCacheWithoutPositiveEvidenceIsUnchecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, table := newRecorder(nil), config.Default().Tables[0]
		expected := map[string]bool{"checked": false, "recovered": false, "unread": true, "refusing": true, "failing": true}
		var caches []*cacheNode
		for name := range expected {
			caches = append(caches, &cacheNode{Node: topology.Node{Name: name}})
		}
		r.requireCaches(append(caches, &cacheNode{Node: topology.Node{Name: "removed"}}))
		r.requireCaches(caches)
		r.countRows(table, "refusing", outcomeRefused, 1)
		for _, name := range []string{"checked", "recovered", "failing"} {
			r.countRows(table, name, outcomeChecked, 1)
		}
		r.recordFailure(table, "recovered", 1, errors.New("timeout"))
		r.recordFailure(table, "failing", 1, errors.New("timeout"))
		time.Sleep(maxFailureDuration + time.Second)
		r.countRows(table, "recovered", outcomeChecked, 1)
		for _, cache := range r.buildReport().Caches {
			require.Equal(t, expected[cache.Cache], cache.IsUnchecked, cache.Cache)
		}
	})
}
