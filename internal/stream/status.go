package stream

import (
	"context"

	"github.com/betterfield/freshpath/internal/protocol/change"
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
	// isPrompt says that neither the node nor the path from it adds more than maxRelayDelay to the age.
	isPrompt bool
	// echo has a reading of the node's clock, which arrived at receivedAt.
	echo       freshness.Echo
	receivedAt clock.Time
}

// IsPrompt reports whether any lag of the node is that of its upstream or of its link.
func (s Status) IsPrompt() bool { return s.isPrompt }

// The tags of the reply to a status call.
const (
	// tagRevokingFailure carries the text of a revokingError.
	tagRevokingFailure codec.Tag = iota + 1
	// tagPromptStatus carries the result of ApplyQueues.isPrompt.
	tagPromptStatus
)

// FetchStatus asks peer about the dataset that request would subscribe to.
func FetchStatus(ctx context.Context, nodeClock clock.Clock, peer Caller, request *Request) (Status, error) {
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
	fields := decoder.ReadFields()
	failure := wire.RemoteError(fields.GetString(tagRevokingFailure))
	status.isPrompt = fields.GetBool(tagPromptStatus) && status.receivedAt.Sub(sentAt) <= maxRelayDelay
	switch {
	case decoder.Finish() != nil:
		return Status{}, decoder.Finish()
	case failure != "":
		return Status{}, revokingError{RemoteError: failure, uptime: status.echo.Elapsed}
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
	if err != nil && p.Validity.Revocations.includesPosition(request.From) {
		call.ReplyInline(p.encodeStatus(Status{}, err.Error()))
		return
	} else if err != nil {
		call.Fail(err)
		return
	}
	p.Validity.Freezes.WaitForHeartbeats()
	partial, isPartial := feed.(PartialFeed)
	hasLog, progress := !isPartial && hasLogAfter(feed, request.From), p.Validity.FilterProgress(feed.GetTracker().Load())
	status := Status{Position: progress.Position, Moment: progress.GetNominalMoment(), HasLog: hasLog}
	switch {
	case isPartial:
		go func() {
			if status, err := partial.fetchStatus(context.Background(), request, progress); err != nil {
				call.Fail(err)
			} else {
				call.Reply(p.encodeStatus(status, ""))
			}
		}()
	case hasLog && request.MaxLogBytes > 0:
		go func(status Status) {
			status.HasLog = isLogWithin(feed, request.From, request.MaxLogBytes)
			call.Reply(p.encodeStatus(status, ""))
		}(status)
	default:
		call.ReplyInline(p.encodeStatus(status, ""))
	}
}

// isLogWithin reports whether the changes after position take at most maxBytes. It can read the disk.
func isLogWithin(feed Feed, position freshness.CommitIndex, maxBytes int) bool {
	err := feed.ReadChanges(position, func(segment change.Segment) bool {
		// The first segment can also hold earlier changes.
		for segment.From < position && len(segment.Changes) > 0 {
			first, remaining := segment.Changes.CutFirst()
			if first.Index > position {
				break
			}
			segment.Changes = remaining
		}
		maxBytes -= len(segment.Changes)
		return maxBytes >= 0
	})
	return err == nil && maxBytes >= 0
}

func (p *Publisher) encodeStatus(status Status, revokingFailure string) wire.Encoder {
	isPrompt := p.ApplyQueues.isPrompt()
	return func(buffer []byte) []byte {
		now := p.Clock.Now()
		buffer = codec.AppendUint(codec.AppendUint(buffer, status.Position), status.Moment.ComputeAge(now))
		buffer = codec.AppendUint(codec.AppendBool(buffer, status.HasLog), max(0, now.Sub(p.startedAt)))
		buffer = codec.AppendBytesField(buffer, tagRevokingFailure, revokingFailure)
		return codec.EndFields(codec.AppendBoolField(buffer, tagPromptStatus, isPrompt))
	}
}
