package settings

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// methodWatch carries a watchRequest, and returns a watchReply. With waiting, a reply without a newer
	// Document takes watchDuration.
	methodWatch = wire.FirstServiceMethod + iota
	// methodChange carries a Change in JSON, and returns the resulting compressed Document or Plan. The reply is
	// empty if the node is not a leader that has caught up, or if the caller must dial again.
	methodChange
	// methodRestart is empty in both directions.
	methodRestart
	// methodNotice carries a compressed Document that the node has not confirmed, and returns whether the node is suspended for it.
	methodNotice
	// methodGrant is empty, and returns a grant for methodNotice and the compressed Document that it is signed for.
	methodGrant
	// methodRevoke carries Revocations, and returns nothing once the node has saved them.
	methodRevoke
	// methodPrepare carries Plan.Compressed to a view builder, and returns a Preparation in JSON.
	methodPrepare
)

const (
	// watchDuration is the longest that a watch is held, and what each hop adds to the age of a node's settings.
	watchDuration = 300 * time.Millisecond
	// maxCurrentAge is the age of its settings above which a node's followers look for another.
	maxCurrentAge = 3 * time.Second
)

// Service distributes the Document of a Store.
type Service struct {
	Store *Store
	// IsCurrent reports whether the node's data is recent, which shows that it has a path to the source.
	IsCurrent func() bool
	// Authority is nil except on a source member.
	Authority *Authority
	// Restart makes the process start again, or returns why it must not. It is nil if the process cannot.
	Restart func(context.Context) error
	// PrepareViews is nil except on a view builder.
	PrepareViews func(ctx context.Context, next *config.Config) (Preparation, error)

	newerPeers      chan topology.Node
	retryingCallers retryingCallers
}

// Register offers the Service on the server of the Store's environment.
func (s *Service) Register() {
	s.newerPeers = make(chan topology.Node, 1)
	s.Store.env.Server.Handle(wire.ServiceSettings, func(ctx context.Context, conn *wire.Conn) {
		if claim, hasGrant := security.GetGrantClaim(ctx); hasGrant {
			s.Store.serveGrantHolder(conn, claim)
			return
		}
		var dialedVersion freshness.CommitIndex
		if s.Authority != nil {
			dialedVersion = s.Authority.readRowVersion()
		}
		// A caller has one call open, so waiting for the previous one bounds the goroutines.
		var worker sync.WaitGroup
		defer worker.Wait()
		wire.ServeCalls(conn, func(call wire.Call) {
			call.Payload = append([]byte(nil), call.Payload...)
			worker.Wait()
			worker.Go(func() {
				if reply, err := s.serveCall(ctx, conn.Peer, dialedVersion, call); errors.Is(err, wire.ErrUnknownMethod) {
					call.FailUnknownMethod()
				} else if err != nil {
					call.Fail(err)
				} else {
					call.Reply(wire.EncodeBytes(reply))
				}
			})
		})
	})
}

func (s *Service) serveCall(ctx context.Context, caller wire.Hello, dialedVersion freshness.CommitIndex, call wire.Call) ([]byte, error) {
	// An Authority checks the caller against the row, and a notice grants nothing.
	if guard := s.Store.env.Guard; call.Method != methodChange && call.Method != methodNotice {
		if err := guard.CheckAdminIsCurrent(guard.GetPrincipal(ctx)); err != nil {
			return nil, err
		}
	}
	switch {
	case call.Method == methodNotice:
		return s.Store.serveNotice(call.Payload)
	case call.Method == methodGrant:
		return s.Store.serveGrantRequest()
	case call.Method == methodRevoke:
		return nil, s.Store.serveRevocations(ctx, call.Payload)
	case call.Method == methodWatch:
		return s.serveWatch(ctx, caller, call.Payload)
	case call.Method == methodChange && s.Authority != nil:
		return s.serveChange(ctx, dialedVersion, call.Payload)
	case call.Method == methodPrepare && s.PrepareViews != nil:
		return s.servePreparation(ctx, call.Payload)
	case call.Method == methodRestart && s.Restart != nil:
		return nil, s.Restart(ctx)
	}
	return nil, wire.ErrUnknownMethod
}

func (s *Service) serveWatch(ctx context.Context, caller wire.Hello, payload []byte) ([]byte, error) {
	request, err := decodeWatchRequest(payload)
	if err != nil {
		return nil, err
	}
	env := s.Store.env
	if env.Guard.GetPrincipal(ctx).IsNode() {
		_ = s.Store.addPendingRevocations(request.pendingHashes) // The next comparison repeats a failed save.
	}
	receivedAt := env.Clock.Now()
	ctx, cancel := context.WithTimeout(ctx, watch.ComputeTickDelay(env.Self.Name, watchDuration))
	defer cancel()
	for {
		// These are loaded first, so that they never apply to an earlier Document.
		reply, moment := watchReply{awaitsSettings: env.AwaitsSettings.Load()}, env.GetSettings().Moment
		reply.pendingHashes = s.Store.getPendingRevocations()
		current, changed := s.Store.current.Watch()
		now := env.Clock.Now()
		reply.age, reply.held = moment.ComputeAge(now), now.Sub(receivedAt)
		reply.isCurrent = reply.age <= maxCurrentAge && s.IsCurrent()
		isDue, versions := !request.waits || ctx.Err() != nil, current.GetVersions()
		if isDue && !versions.Covers(request.known) {
			s.noteNewerPeer(caller, request.known.Topology > versions.Topology && (env.Guard == nil || env.Guard.GetPrincipal(ctx).IsNode()))
		}
		// The gaps of an epoch have no version, so a single fetch needs the digest too.
		comparesDigest := ctx.Err() != nil || isDue && len(current.Restore.EpochGaps) > 0
		if !request.known.Covers(versions) || comparesDigest && request.known == versions && request.digest != current.getDigest() {
			reply.compressed, isDue = current.getCompressed(), true
		}
		if isDue {
			return reply.appendTo(nil), nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// noteNewerPeer has Recover ask caller, if the topology lists its name. With mayHaveMoved, the address in its
// handshake replaces the listed one. A caller that is dropped comes again with the next watch.
func (s *Service) noteNewerPeer(caller wire.Hello, mayHaveMoved bool) {
	peer, isFound := s.Store.GetDocument().Topology.FindNode(caller.Name)
	if !isFound {
		return
	}
	if mayHaveMoved && caller.Observation != nil {
		peer.NodeAddress = cmp.Or(caller.Observation.NodeAddress, peer.NodeAddress)
	}
	select {
	case s.newerPeers <- peer:
	default:
	}
}

func (s *Service) serveChange(ctx context.Context, dialedVersion freshness.CommitIndex, payload []byte) ([]byte, error) {
	var change Change
	if len(payload) > MaxDocumentBytes {
		return nil, fmt.Errorf("the change exceeds the limit of %d bytes", MaxDocumentBytes)
	}
	if err := json.Unmarshal(payload, &change); err != nil {
		return nil, fmt.Errorf("decode the change: %w", err)
	}
	// A joining node of a later release may add fields, but no part of an operator's change may be left out.
	if err := decodeStrictly(payload, new(Change)); err != nil && change.Join == nil && change.Joined == "" {
		return nil, fmt.Errorf("node=%s is too old for this change: %w", s.Store.env.Self.Name, err)
	}
	env := s.Store.env
	caller := env.Guard.GetPrincipal(ctx)
	var partial *partialCollection
	if caller.HasToken() {
		if leadership, _ := s.Authority.database.WatchLeadership(); !leadership.IsLeader {
			return nil, nil
		}
		var err error
		if partial, err = s.Store.verifyAdmin(ctx, s.retryingCallers.findCollection(caller, env.Clock.Now()), &change); err != nil {
			return nil, err
		}
	}
	if change.FinalizesVersion {
		if leadership, _ := s.Authority.database.WatchLeadership(); !leadership.IsLeader {
			return nil, nil
		}
		change.survey = s.Store.surveyVersions(ctx, finalizeSurveyTimeout)
	}
	switch err := s.Authority.applyChange(ctx, &change, dialedVersion); {
	case errors.Is(err, errConcurrentChange):
		s.retryingCallers.recordCollection(caller, partial)
		return nil, nil
	case errors.Is(err, errRetryable):
		return nil, nil
	case err != nil:
		return nil, err
	case change.IsDryRun:
		return json.Marshal(change.plan)
	}
	return s.Store.current.Load().getCompressed(), nil
}
