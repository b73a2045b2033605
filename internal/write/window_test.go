package write

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func TestFirstPipelinesCommitOnDistantQuorum(t *testing.T) {
	const pipelineCount, pipelineLength = 45, 400
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{latency: 250 * time.Millisecond}, 3, nil)
		var results []<-chan commit.Result
		for i := range pipelineCount {
			sequence := forwarders[i%3].NewSequence()
			for range pipelineLength {
				results = append(results, submitRequest(sequence, newRequest(1, 20)))
			}
		}
		for _, result := range results {
			require.Equal(t, commit.OutcomeCommitted, (<-result).Outcome)
		}
	})
}
