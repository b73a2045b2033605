// Package clientapi serves the Go client on a cache: reads, commits and discovery over the binary
// protocol, whose replies need not keep their order.
package clientapi

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/readserver"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

var errConnectionClosed = errors.New("the connection closed before the cache read the commit")

type service struct {
	env       *environment.Environment
	reader    lookup.Reader
	committer commit.Committer
	describer describer
}

// NewServer returns a server that offers only wire.ServiceClient.
func NewServer(env *environment.Environment, reader lookup.Reader, committer commit.Committer) *wire.Server {
	server := wire.NewServer(env.Endpoint)
	server.Guard, server.ReplyMemory = env.Server.Guard, &env.ReplyMemory
	server.Handle(wire.ServiceClient, (&service{env: env, reader: reader, committer: committer}).serveConnection)
	return server
}

func (s *service) serveConnection(ctx context.Context, conn *wire.Conn) {
	var request commit.Request
	principal := s.env.Guard.GetPrincipal(ctx)
	conn.LimitInput(&s.env.InputMemory, principal.CheckAnyPath)
	reads := readserver.Server{Clock: s.env.Clock, Admission: &s.env.Admission, RaiseFloors: s.raiseFloors}
	reads.ServeReads(ctx, conn, restrictReader(s.reader, principal, s.env.Config), func(call wire.Call) {
		switch call.Method {
		case wire.MethodCommit:
			s.serveCommit(call, principal, &request)
		case discovery.MethodDescribe:
			s.serveDescribe(call)
		default:
			call.Fail(fmt.Errorf("method=%d is not offered by service=%s", call.Method, wire.ServiceClient))
		}
	})
}

// raiseFloors is a lookup.FloorRaiser. It binds each item to the definition from which its floor follows.
func (s *service) raiseFloors(items []lookup.Item, tableName []byte, index freshness.CommitIndex) {
	cfg := s.env.Config.Load()
	affected := cfg.ListAffectedPaths(tableName)
	for i := range items {
		// A table that is unknown now may be known at the lookup.
		item, table := &items[i], cfg.FindTable(keyspace.GetTable(items[i].Key))
		if table == nil || item.BindDefinition(table.ComputeDefinitionID()) && slices.Contains(affected, table.Path) {
			item.Floor = max(item.Floor, index)
		}
	}
}

// serveCommit gives each commit its own Sequence, because a connection carries unrelated sessions.
func (s *service) serveCommit(call wire.Call, principal *security.Principal, request *commit.Request) {
	request.HasExpiry = true
	request.Expiry, call.Payload = commit.CutCacheTime(call.Payload)
	if err := request.Decode(call.Payload); err != nil {
		call.Fail(err)
		return
	}
	// A killed client has not waited for request.Expiry. A live one never half-closes its connection.
	if call.HasPeerClosed() {
		call.Fail(errConnectionClosed)
		return
	}
	request.Deadline = s.env.Clock.Now().Add(commit.MaxOrderingDelay - call.MeasureWait())
	switch err := principal.AuthorizeCommit(s.env.Config.Load(), request); {
	case err == nil:
		s.committer.NewSequence().Submit(request, func(result commit.Result) { call.Reply(result.AppendTo) })
	case errors.Is(err, security.ErrInvalidToken):
		// No outcome is promised, because an attempt from before the revocation may commit.
		call.Fail(err)
	default:
		call.Reply((&commit.Result{Outcome: commit.OutcomeInvalid, Code: commit.CodeUnauthorized, Reason: err.Error()}).AppendTo)
	}
}

func (s *service) serveDescribe(call wire.Call) {
	// Settings that the cache does not serve with must not renew the lease of a local cache.
	awaitsSettings, settings := s.env.AwaitsSettings.Load(), s.env.GetSettings()
	moment := settings.Moment
	if awaitsSettings {
		moment = freshness.UnknownMoment
	}
	encoded, err := s.describer.encodeDescription(settings, string(call.Payload))
	if err != nil {
		call.Fail(err)
		return
	}
	call.ReplyInline(func(buffer []byte) []byte {
		return append(codec.AppendUint(buffer, moment.ComputeAge(s.env.Clock.Now())), encoded...)
	})
}
