package stream

import (
	"context"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Status is what a node reports about one dataset without a subscription.
type Status struct {
	Position freshness.CommitIndex
	// Moment is neither verified nor bound to a settings version. It ranks upstreams, and no answer derives from it.
	Moment freshness.Moment
	// HasLog says that a subscription from Request.From needs no reset.
	HasLog bool
	// echo has a reading of the node's clock, which arrived at receivedAt.
	echo       freshness.Echo
	receivedAt clock.Time
}

// FetchStatus asks peer, on wire.ServiceRead, about the dataset that request would subscribe to.
func FetchStatus(ctx context.Context, nodeClock clock.Clock, peer *routing.Peer, request *Request) (Status, error) {
	var sentAt clock.Time
	payload, err := peer.Call(ctx, wire.MethodStatus, func(buffer []byte) []byte {
		sentAt = nodeClock.Now()
		return request.appendTo(buffer, sentAt)
	})
	if err != nil {
		return Status{}, err
	}
	decoder := codec.NewDecoder(payload)
	status := Status{Position: freshness.ReadIndex(&decoder), Moment: freshness.ConvertAge(sentAt, 0, decoder.ReadDuration()), HasLog: decoder.ReadBool()}
	status.echo, status.receivedAt = freshness.Echo{ProbeSentAt: sentAt, Age: freshness.UnknownAge, Elapsed: decoder.ReadDuration()}, nodeClock.Now()
	if err := decoder.Finish(); err != nil {
		return Status{}, err
	}
	return status, nil
}

// ServeStatus answers a wire.MethodStatus call. It must run inside the handler of wire.ServeCalls.
func (p *Publisher) ServeStatus(call wire.Call) {
	request, _, err := decodeRequest(call.Payload)
	var feed Feed
	if err == nil {
		feed, err = p.findReadyFeed(&request)
	}
	if err != nil {
		call.Fail(p.attachRevocation(err, request.From))
		return
	}
	p.env.Freezes.WaitForHeartbeats()
	hasLog, progress := hasLogAfter(feed, request.From), p.env.Freezes.FilterProgress(feed.GetTracker().Load())
	call.ReplyInline(func(buffer []byte) []byte {
		now := p.env.Clock.Now()
		buffer = codec.AppendBool(codec.AppendUint(codec.AppendUint(buffer, progress.Position), progress.GetNominalMoment().ComputeAge(now)), hasLog)
		return codec.AppendUint(buffer, max(0, now.Sub(p.startedAt)))
	})
}
