package streaming

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// NewPublisher returns the Publisher of the node, and registers its metrics and wire.ServiceStream.
func NewPublisher(env *environment.Environment, findFeed func(*stream.Request) (stream.Feed, error)) *stream.Publisher {
	publisher := stream.NewPublisher(stream.PublisherOptions{
		Name: env.Self.Name, Clock: env.Clock, Validity: &env.Validity, FindFeed: findFeed, ApplyQueues: &env.ApplyQueues,
		GetQueueingDelay: env.WriteDelay.GetOwn, SetSubscriberDelay: env.WriteDelay.SetSubscribers,
		HasLongLogs: env.Self.Role != topology.RoleView && env.Self.Role != topology.RoleCache,
	})
	env.LocalPublisher.Store(publisher)
	metrics := promauto.With(env.Metrics)
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "freshpath_stream_sent_bytes_total",
		Help: "Bytes of changes, watermarks and snapshots sent to subscribers.",
	}, func() float64 { return float64(publisher.GetSentBytes()) })
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "freshpath_stream_snapshots_sent_total", Help: "Snapshots that subscribers started to fetch.",
	}, func() float64 { return float64(publisher.GetSnapshotCount()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_stream_subscribers", Help: "Open subscriptions to this node.",
	}, func() float64 { return float64(publisher.CountSubscribers()) })
	env.Server.Handle(wire.ServiceStream, publisher.ServeConnection)
	return publisher
}
