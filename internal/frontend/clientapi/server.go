// Package clientapi serves the Go client on a cache: reads, commits and discovery over the binary
// protocol, whose replies need not keep their order.
package clientapi

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/freeze"
	"github.com/betterfield/freshpath/internal/transport/readserver"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

var errConnectionClosed = errors.New("the connection closed before the cache read the commit")

type handler struct {
	// clockID is freshness.ClockReading.ClockID.
	clockID   uint64
	env       *environment.Environment
	service   *service.Service
	describer describer
}

// NewServer returns a server that offers only wire.ServiceClient.
func NewServer(requests *service.Service) *wire.Server {
	env := requests.Env
	server := wire.NewServer(env.Endpoint)
	server.Guard, server.ReplyMemory = env.Server.Guard, &env.ReplyMemory
	server.Handle(wire.ServiceClient, (&handler{env: env, service: requests, clockID: rand.Uint64() | 1}).serveConnection)
	return server
}

func (h *handler) serveConnection(ctx context.Context, conn *wire.Conn) {
	var commits commitState
	principal := h.env.Guard.GetPrincipal(ctx)
	conn.LimitInput(&h.env.InputMemory, principal.CheckAnyPath)
	reads := readserver.Server{Clock: h.env.Clock, ClockID: h.clockID, Admission: &h.env.Admission, FindShedRank: h.env.FindShedRank}
	reads.BindItems = func(items []lookup.Item, writeFloors lookup.EncodedWriteFloors) {
		h.service.BindItems(principal, items, writeFloors)
	}
	reads.RecordReplies = func(replies []readserver.Reply, header *lookup.RequestHeader, now clock.Time) {
		h.recordReplies(conn, principal, replies, header, now)
	}
	watches := &watchTable{service: h.service, principal: principal, ctx: ctx, clockID: h.clockID}
	reads.ServeReads(ctx, conn, h.service.Reader, func(call wire.Call) {
		switch call.Method {
		case wire.MethodCommit:
			commits.request.ArrivedAt = conn.GetInputTimestamp()
			h.serveCommit(call, principal, &commits)
		case discovery.MethodDescribe:
			h.serveDescribe(call)
		case discovery.MethodWatch:
			watches.servePoll(call)
		default:
			call.FailUnknownMethod()
		}
	})
}

// recordReplies adds replies to the histograms and the slow log. The client labels them itself, without a reserve.
func (h *handler) recordReplies(
	conn *wire.Conn, principal *security.Principal, replies []readserver.Reply, header *lookup.RequestHeader,
	now clock.Time,
) {
	conditions := service.ReplyConditions{Catalog: h.service.LoadCatalog(), Now: now}
	recorder, maxLatency := h.service.BeginRecording(conditions), time.Duration(0)
	for _, reply := range replies {
		recorder.AddRequest(reply.Items, reply.Latency)
		maxLatency = max(maxLatency, reply.Latency)
	}
	h.service.EndRecording(recorder)
	if !h.service.SlowLog.AcceptsRead(maxLatency, now) {
		return
	}
	caller := service.Caller{Command: "READ", ClientAddress: conn.GetRemoteAddress(), ClientName: principal.GetName()}
	if header.Range.IsSet() {
		caller.Command = "RANGE"
	}
	for _, reply := range replies {
		// A read without keys is a probe of the node's state.
		if len(reply.Items) > 0 && h.service.SlowLog.AcceptsRead(reply.Latency, now) {
			h.service.SlowLog.AddRead(conditions, caller, reply.Items, reply.Latency)
		}
	}
}

// commitState is what the commits of one connection share.
type commitState struct {
	request       commit.Request
	closeChecks   freeze.SharedCheck
	hasPeerClosed bool
}

// serveCommit gives each commit its own Sequence, because a connection carries unrelated sessions.
func (h *handler) serveCommit(call wire.Call, principal *security.Principal, state *commitState) {
	request := &state.request
	request.HasExpiry = true
	request.Expiry, call.Payload = commit.CutCallHeader(call.Payload)
	if err := request.Decode(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	// A killed client has not waited for request.Expiry. A live one never half-closes its connection.
	state.closeChecks.RunCheck(request.ArrivedAt, func() { state.hasPeerClosed = call.HasPeerClosed() })
	if state.hasPeerClosed {
		call.Fail(errConnectionClosed)
		return
	}
	request.Deadline = h.env.Clock.Now().Add(commit.MaxOrderingDelay - call.MeasureWait())
	switch err := h.service.LoadCatalog().AuthorizeCommit(principal, request); {
	case err == nil:
		h.service.Committer.NewSequence().Submit(request, func(result commit.Result) { call.Reply(result.AppendTo) })
	case errors.Is(err, security.ErrInvalidToken):
		// No outcome is promised, because an attempt from before the revocation may commit.
		call.Fail(err)
	default:
		call.Reply((&commit.Result{Outcome: commit.OutcomeInvalid, Code: commit.CodeUnauthorized, Reason: err.Error()}).AppendTo)
	}
}

func (h *handler) serveDescribe(call wire.Call) {
	// Settings that the cache does not serve with must not renew the lease of a local cache.
	awaitsSettings, settings := h.env.AwaitsSettings.Load(), h.env.GetSettings()
	moment := settings.Moment
	if awaitsSettings {
		moment = freshness.UnknownMoment
	}
	decoder := codec.NewDecoder(call.Payload)
	hasRanges := h.env.Endpoint.ClusterVersion.IsActive(version.Ranges)
	encoded, err := h.describer.encodeDescription(settings, hasRanges, decoder.ReadString())
	decoder.SkipFields()
	if err = errors.Join(err, decoder.Finish()); err != nil {
		call.Fail(err)
		return
	}
	var epochLimit freshness.CommitIndex
	if reader, hasEpochs := h.service.Reader.(service.EpochReader); hasEpochs {
		epochLimit = reader.ComputeEpochLimit(settings.Config)
	}
	call.ReplyInline(func(buffer []byte) []byte {
		buffer = codec.AppendUint(buffer, moment.ComputeAge(h.env.Clock.Now()))
		return append(codec.EndFields(codec.AppendUintField(buffer, discovery.TagEpochLimit, epochLimit)), encoded...)
	})
}
