package stream

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Dialer reaches the candidates of a Follower.
type Dialer interface {
	// DialStream opens a connection of wire.ServiceStream.
	DialStream(ctx context.Context, upstream topology.Node) (*wire.Conn, error)
	// GetCaller returns what the calls of wire.MethodStatus go through.
	GetCaller(upstream topology.Node) Caller
}

// Caller makes calls to one node.
type Caller interface {
	Call(ctx context.Context, method wire.Kind, encode wire.Encoder) ([]byte, error)
}

// SpoolFile is a FIFO queue of records outside memory.
type SpoolFile interface {
	// AppendRecord copies record. After an error it is not called again, but the earlier records are read.
	AppendRecord(record []byte) error
	ReadRecord() ([]byte, error)
	Close() error
}

// Host is what a Follower needs from its process, which is a node or a client.
type Host struct {
	Clock  clock.Clock
	Dialer Dialer
	// HasSettings reports whether the process has the settings of a watermark. It uses the watermark only then.
	HasSettings func(freshness.SettingsVersion) bool

	// The remaining fields are optional.

	// Self has the region and the role by which upstreams are selected.
	Self topology.Node
	// Validity, SavedWatermarks, ApplyQueues, DecodeFailures and LocalPublisher are shared by the streams of the process.
	Validity        *Validity
	ApplyQueues     *ApplyQueues
	DecodeFailures  *DecodeFailures
	SavedWatermarks *SavedWatermarks
	LocalPublisher  *LocalPublisher
	Logger          *slog.Logger
	// Topology makes the Follower list its candidates whenever it changes, and not only once a second.
	Topology *watch.Value[*topology.Map]
	// InjectedLag delays every change and watermark.
	InjectedLag *watch.Value[time.Duration]
	// GetTightestBudget returns the budget by which an upstream is ejected. The default is FollowerOptions.GetBudget.
	GetTightestBudget func() time.Duration
	// RecordWait takes how long a received change has waited for the Sink. GetWriteDelay returns what upstream is told.
	RecordWait    func(time.Duration)
	GetWriteDelay func() time.Duration
	// GetBulkPause returns the least time for each MiB of bulk transactions that the Sink's storage allows, or zero.
	GetBulkPause func() time.Duration
	// CreateSpoolFile is for the changes that arrive during a snapshot. Without it they stay in memory.
	CreateSpoolFile func() (SpoolFile, error)
	// OnConnected follows the handshake of each subscription. displacedUntil is in the past unless upstream is a source
	// member that the stream would avoid if its replicas were current.
	OnConnected func(upstream topology.Node, displacedUntil time.Time)
	// ReportConflict takes a point of the Tracker's lineage that an upstream contradicts. It may block until ctx ends.
	ReportConflict func(ctx context.Context, point freshness.LineagePoint)
}

var errNoSpoolFile = errors.New("the changes during the snapshot exceed the spool's memory, and there is no spool file")

func (h *Host) applyDefaults() {
	h.Validity, h.SavedWatermarks = cmp.Or(h.Validity, &Validity{}), cmp.Or(h.SavedWatermarks, &SavedWatermarks{})
	h.ApplyQueues, h.DecodeFailures = cmp.Or(h.ApplyQueues, &ApplyQueues{}), cmp.Or(h.DecodeFailures, &DecodeFailures{})
	h.Logger = cmp.Or(h.Logger, slog.New(slog.DiscardHandler))
	h.Topology = cmp.Or(h.Topology, watch.NewValue[*topology.Map](nil))
	h.InjectedLag = cmp.Or(h.InjectedLag, watch.NewValue(time.Duration(0)))
	if h.RecordWait == nil {
		h.RecordWait = func(time.Duration) {}
	}
	if h.GetWriteDelay == nil {
		h.GetWriteDelay = func() time.Duration { return 0 }
	}
	if h.GetBulkPause == nil {
		h.GetBulkPause = func() time.Duration { return 0 }
	}
	if h.CreateSpoolFile == nil {
		h.CreateSpoolFile = func() (SpoolFile, error) { return nil, errNoSpoolFile }
	}
}
