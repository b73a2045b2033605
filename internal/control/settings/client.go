package settings

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/config/security"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// changeTimeout covers a Change that waits on the leader behind those of many joining nodes.
	changeTimeout = 10 * time.Second
	// changeRetryDelay is a mean, because only one of the changes that start together is taken.
	changeRetryDelay = 200 * time.Millisecond
)

// ErrRefused reports a Change that is invalid or unsafe. Nothing was changed.
var ErrRefused = errors.New("the change is refused")

// SubmitChange sends change to the source members of placement until their leader has stored or
// refused it, or ctx ends. It returns the stored Document. It presents the security.Access of ctx.
func SubmitChange(ctx context.Context, network wire.Network, placement *topology.Map, change Change) (*Document, error) {
	request, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	endpoint := security.GetAccess(ctx).NewEndpoint(network)
	var failures []error
	for {
		var roundFailures []error
		for _, member := range placement.ListHolders(topology.RoleSource, keyspace.AllSlots) {
			reply, err := callNode(ctx, endpoint, member, methodChange, request)
			if refusal, isRefused := errors.AsType[wire.RemoteError](err); isRefused {
				return nil, fmt.Errorf("%w: %w", ErrRefused, refusal)
			}
			if len(reply) > 0 {
				return decompressDocument(bytes.NewReader(reply))
			}
			if err == nil {
				err = errors.New("it is not a leader with a majority")
			}
			roundFailures = append(roundFailures, fmt.Errorf("%s: %w", member.Name, err))
		}
		for _, failure := range roundFailures {
			if errors.Is(failure, wire.ErrUnauthorized) {
				return nil, failure
			}
		}
		if ctx.Err() == nil || failures == nil {
			failures = roundFailures
		}
		if !watch.Sleep(ctx, changeRetryDelay/2+rand.N(changeRetryDelay)) {
			return nil, fmt.Errorf("no source member has confirmed the change, and repeating it is safe:\n%w", errors.Join(failures...))
		}
	}
}

// RequestRestart asks node to stop and to start its executable again. A node can stop before it
// replies, so only its status shows whether it has restarted.
func RequestRestart(ctx context.Context, network wire.Network, node topology.Node) error {
	caller, err := dialNode(ctx, security.GetAccess(ctx).NewEndpoint(network), node)
	if err != nil {
		return err
	}
	defer caller.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err = caller.Call(ctx, methodRestart, nil)
	if refusal, isRefused := errors.AsType[wire.RemoteError](err); isRefused {
		return refusal
	}
	return nil
}

// SendNotice tells node, which has not confirmed document, that the source has stored it. A node whose own settings
// allow more is suspended until the cluster has brought them up to date.
func SendNotice(ctx context.Context, network wire.Network, node topology.Node, document *Document) (isSuspended bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, wire.DialTimeout+callTimeout)
	defer cancel()
	reply, err := callNode(ctx, security.GetAccess(ctx).NewEndpoint(network), node, methodNotice, document.compress())
	if err != nil {
		return false, err
	}
	decoder := codec.NewDecoder(reply)
	return decoder.ReadBool(), decoder.Finish()
}

func callNode(ctx context.Context, endpoint *wire.Endpoint, node topology.Node, method wire.Kind, request []byte) ([]byte, error) {
	caller, err := dialNode(ctx, endpoint, node)
	if err != nil {
		return nil, err
	}
	defer caller.Close()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return caller.Call(ctx, method, wire.EncodeBytes(request))
}
