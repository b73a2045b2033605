package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// partStream is a subscription of a Merger. It is read on demand, and uses no age.
type partStream struct {
	selectedPart
	feed PartialFeed
	conn *wire.Conn
	// lineage is that of the frame that was read last.
	lineage freshness.Lineage
}

// openPart returns a partStream that lasts until ctx ends.
func (f PartialFeed) openPart(ctx context.Context, part selectedPart, request *Request) (*partStream, error) {
	dialCtx, cancel := context.WithTimeout(ctx, wire.DialTimeout)
	defer cancel()
	conn, err := f.Merger.Dialer.DialStream(dialCtx, part.holder)
	p := &partStream{selectedPart: part, feed: f, conn: conn}
	if err != nil {
		return nil, p.describeFailure(err)
	}
	context.AfterFunc(ctx, conn.Close)
	err = conn.Write(kindRequest, func(buffer []byte) []byte { return request.appendTo(buffer, f.Merger.Clock.Now()) })
	go func() {
		for watch.Sleep(ctx, probeInterval) {
			_ = p.sendProbe(0) // A failure closes the connection.
		}
	}()
	return p, p.describeFailure(err)
}

func (p *partStream) describeFailure(cause error) error {
	if cause == nil {
		return nil
	}
	// A closed connection must not pass for the end of a snapshot, so only a truncation keeps its identity.
	if !errors.Is(cause, change.ErrTruncated) {
		cause = errors.New(cause.Error())
	}
	return fmt.Errorf("slots=%s from replica=%s: %w", p.slots, p.holder.Name, cause)
}

func (p *partStream) sendProbe(demandedIndex freshness.CommitIndex) error {
	now := p.feed.Merger.Clock.Now()
	sent := probe{sentAt: now, demandedIndex: demandedIndex, pace: p.feed.GetTracker().GetPace(now)}
	return p.describeFailure(p.conn.Write(kindProbe, sent.appendTo))
}

// readUpdate returns the next frame that holds an update, which must have one of kinds. Its changes are a copy.
func (p *partStream) readUpdate(kinds ...wire.Kind) (kind wire.Kind, frame update, err error) {
	defer p.conn.CloseOnStall(idleTimeout)()
	for {
		var payload []byte
		switch kind, payload, err = p.conn.ReadKnownFrame(lastKind); {
		case err != nil, kind == kindRevocation:
		case kind == kindLineage:
			p.lineage, err = decodeLineageFrame(payload)
		case kind == kindTruncated:
			err = change.ErrTruncated
		case kind == kindFailure:
			err = errors.New(string(payload))
		case !slices.Contains(kinds, kind):
			err = fmt.Errorf("frame kind=%d, expected one of %v", kind, kinds)
		default:
			frame, err = decodeUpdate(slices.Clone(payload))
			return kind, frame, p.describeFailure(err)
		}
		if err != nil {
			return 0, update{}, p.describeFailure(err)
		}
	}
}

// checkLineage fails unless lineage, which p has sent, agrees with the local one. Both must have reached index.
func (p *partStream) checkLineage(lineage freshness.Lineage, index freshness.CommitIndex) error {
	if point, hasConflict := p.feed.GetTracker().GetLineage().FindConflict(index, lineage, index); hasConflict {
		return p.describeFailure(conflictError{point})
	}
	return nil
}
