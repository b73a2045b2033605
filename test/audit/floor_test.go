package audit

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A stream that the machine stalls is not healthy, and may escalate. So one whole round must pass, and not every round.
func TestImpossibleFloorCostsNoEscalation(t *testing.T) {
	c := startCluster(t, buildBinary(t), t.TempDir(), formatConfig(false, "64MiB", "16MiB"), 2, 1)
	clients := c.dialClients(0)[:1]
	countEscalations := func() (sum float64) {
		for _, member := range c.selectNodes("source") {
			count, err := fetchArrivalCount(t.Context(), member)
			require.NoError(t, err)
			sum += count
		}
		return sum
	}
	waitUntil(t, "a round had only invalid_floor and no escalation", func() bool {
		r, countBefore := &record{}, countEscalations()
		var sessions sync.WaitGroup
		for i := range 24 {
			s := &shopper{record: r, random: rand.New(rand.NewPCG(uint64(i), 0)), caches: c.caches, impossibleFloorShare: 1}
			s.resetFloors()
			connection, err := dialRedis(pick(s.random, c.caches...))
			require.NoError(t, err)
			sessions.Go(func() {
				defer func() { _ = connection.socket.Close() }()
				keyCount := pick(s.random, 1, 12)
				(&goClient{shopper: s, interfaceName: interfaceGo, clients: clients, session: clients[0].NewSession()}).sendRead(keyCount)
				webClient{s}.sendRead(keyCount)
				_, err := s.exchangeCommands(connection, []redisCommand{s.makeReadCommand(s.makeReads(interfaceFGet, "", keyCount))}, false)
				assert.NoError(t, err)
			})
		}
		sessions.Wait()
		require.Empty(t, checkRecord(r).violations)
		codeCounts, escalationCount := map[string]int{}, countEscalations()-countBefore
		for i := range r.reads {
			codeCounts[r.reads[i].refusalCode]++
		}
		t.Logf("codes=%v escalation_count=%v", codeCounts, escalationCount)
		return codeCounts["invalid_floor"] == len(r.reads) && escalationCount == 0
	})
}
