package settings

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// changeTimeout covers a Change that waits on the leader behind those of many joining nodes.
	changeTimeout = 10 * time.Second
	// changeRetryDelay is a mean, because only one of the changes that start together is taken.
	changeRetryDelay = 200 * time.Millisecond
	// minCollectionDelay exceeds any round trip over which a dial with TLS succeeds.
	minCollectionDelay = CollectionTimeout * 3 / 4
	// noticeTimeout bounds the dial and the call of a notice, a grant or a revocation.
	noticeTimeout = wire.DialTimeout + callTimeout
)

// ErrRefused reports a Change that is invalid or unsafe. Nothing was changed.
var ErrRefused = errors.New("the change is refused")

// ErrNotStored reports a Change that no leader has answered. It may yet be stored.
var ErrNotStored = errors.New("no source member has confirmed the change, and repeating it is safe")

// SubmitChange sends change to the source members of placement until their leader has stored or
// refused it, or ctx ends. It returns the stored Document. It presents the security.Access of ctx.
func SubmitChange(ctx context.Context, network wire.Network, placement *topology.Map, change Change) (*Document, error) {
	reply, err := submitToLeader(ctx, network, placement, change)
	if err != nil {
		return nil, err
	}
	return decompressDocument(bytes.NewReader(reply))
}

func submitToLeader(ctx context.Context, network wire.Network, placement *topology.Map, change Change) ([]byte, error) {
	request, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	endpoint := security.GetAccess(ctx).NewEndpoint(network)
	var failures []error
	for {
		var roundFailures []error
		for _, member := range placement.ListHolders(topology.RoleSource, keyspace.AllSlots) {
			reply, err := sendChange(ctx, endpoint, member, request)
			if refusal, isRefused := errors.AsType[wire.RemoteError](err); isRefused {
				return nil, fmt.Errorf("%w: %w", ErrRefused, refusal)
			}
			if len(reply) > 0 {
				return reply, nil
			}
			if err == nil {
				err = errors.New("it is not a leader with a majority")
			}
			roundFailures = append(roundFailures, fmt.Errorf("%s: %w", member.Name, err))
		}
		for _, failure := range roundFailures {
			if errors.Is(failure, wire.ErrUnauthorized) || errors.Is(failure, version.ErrUnsupported) {
				return nil, failure
			}
		}
		if ctx.Err() == nil || failures == nil {
			failures = roundFailures
		}
		if !waitForChangeRetry(ctx) {
			return nil, fmt.Errorf("%w:\n%w", ErrNotStored, errors.Join(failures...))
		}
	}
}

// sendChange returns the reply of member to methodChange. An empty one after minCollectionDelay suggests a leader that
// has waited for a silent node, and skips it for the next CollectionTimeout. The retries of that time go only to
// member, because the dial of a silent one would outlast it.
func sendChange(ctx context.Context, endpoint *wire.Endpoint, member topology.Node, request []byte) ([]byte, error) {
	caller, err := dialNode(ctx, endpoint, member)
	if err != nil {
		return nil, err
	}
	sentAt := time.Now()
	reply, err := callAndClose(ctx, caller, methodChange, request)
	if endpoint.Token == "" || time.Since(sentAt) < minCollectionDelay {
		return reply, err
	}
	for deadline := time.Now().Add(CollectionTimeout); len(reply) == 0 && err == nil && waitForChangeRetry(ctx) && time.Now().Before(deadline); {
		reply, err = callNode(ctx, endpoint, member, methodChange, request)
	}
	return reply, err
}

// waitForChangeRetry reports false if ctx ends first.
func waitForChangeRetry(ctx context.Context) bool {
	return watch.Sleep(ctx, changeRetryDelay/2+rand.N(changeRetryDelay))
}

// RequestRestart asks node to stop and to start its executable again. A node can stop before it
// replies, so only its status shows whether it has restarted.
func RequestRestart(ctx context.Context, network wire.Network, node topology.Node) error {
	caller, err := dialNode(ctx, security.GetAccess(ctx).NewEndpoint(network), node)
	if err != nil {
		return err
	}
	defer caller.Close()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err = caller.Call(ctx, methodRestart, nil)
	if refusal, isRefused := errors.AsType[wire.RemoteError](err); isRefused {
		return refusal
	}
	return nil
}

// Notice tells a node of a Document that the source has stored.
type Notice struct {
	compressed []byte
	// grant, if set, replaces the sender's token.
	grant string
}

// NewNotice returns a Notice that only a node which knows the sender's token accepts.
func NewNotice(document *Document) Notice { return Notice{compressed: document.compress()} }

// FetchSignedNotice returns a Notice of the Document of signer, which needs no token.
func FetchSignedNotice(ctx context.Context, network wire.Network, signer topology.Node) (Notice, error) {
	reply, err := callNodeBriefly(ctx, security.GetAccess(ctx).NewEndpoint(network), signer, methodGrant, nil)
	if err != nil {
		return Notice{}, err
	}
	return decodeNotice(reply)
}

func decodeNotice(reply []byte) (Notice, error) {
	decoder := codec.NewDecoder(reply)
	decoder.SkipFields()
	return Notice{grant: decoder.ReadString(), compressed: decoder.ReadRemaining()}, decoder.Finish()
}

// SendNotice sends notice to node, which has not confirmed its Document. A node whose own settings allow more is
// suspended until the cluster has brought them up to date.
func SendNotice(ctx context.Context, network wire.Network, node topology.Node, notice Notice) (isSuspended bool, err error) {
	endpoint := security.GetAccess(ctx).NewEndpoint(network)
	endpoint.Token = cmp.Or(notice.grant, endpoint.Token)
	reply, err := callNodeBriefly(ctx, endpoint, node, methodNotice, notice.compressed)
	if err != nil {
		return false, err
	}
	decoder := codec.NewDecoder(reply)
	decoder.SkipFields()
	return decoder.ReadBool(), decoder.Finish()
}

// SendRevocations returns nil once node refuses the tokens with hashes, also after a restart. It needs the node
// identity, and no source. The node passes the revocations on, until the source has stored them.
func SendRevocations(ctx context.Context, network wire.Network, node topology.Node, revocations *Revocations) error {
	_, err := callNodeBriefly(ctx, security.GetAccess(ctx).NewEndpoint(network), node, methodRevoke, revocations.encode())
	return err
}

func callNodeBriefly(ctx context.Context, endpoint *wire.Endpoint, node topology.Node, method wire.Kind, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	return callNode(ctx, endpoint, node, method, request)
}

func callNode(ctx context.Context, endpoint *wire.Endpoint, node topology.Node, method wire.Kind, request []byte) ([]byte, error) {
	caller, err := dialNode(ctx, endpoint, node)
	if err != nil {
		return nil, err
	}
	return callAndClose(ctx, caller, method, request)
}

func callAndClose(ctx context.Context, caller *wire.Caller, method wire.Kind, request []byte) ([]byte, error) {
	defer caller.Close()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return caller.Call(ctx, method, wire.EncodeBytes(request))
}
