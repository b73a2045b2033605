package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/transport/delivery"
)

func TestSampleCountsExpiredRepliesOfBothProtocols(t *testing.T) {
	registry := prometheus.NewRegistry()
	dropped := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "freshpath_resp_dropped_connections_total"}, []string{"reason"})
	dropped.WithLabelValues(delivery.DropExpiredReply).Add(1)
	dropped.WithLabelValues("idle").Add(10)
	promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "freshpath_http_expired_replies_total"}).Add(2)
	require.InDelta(t, 3, takeCounterSample(registry).totals.ExpiredReplies, 0)
}
