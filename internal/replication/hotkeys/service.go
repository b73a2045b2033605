package hotkeys

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// methodFetch carries a slot range and codec.Fields. A cache replies with its List for those slots, and a replica
	// with the checkpoint of the caller.
	methodFetch = wire.FirstServiceMethod + iota
	// methodSave carries a List, which replaces the caller's checkpoint on a replica.
	methodSave
)

const (
	// dialTimeout covers a connection to another region. A starting cache does not wait longer for a silent node.
	dialTimeout = 500 * time.Millisecond
	// callTimeout covers the scan of a large cache.
	callTimeout = 10 * time.Second
)

// Fetch returns the List of a cache for slots, or this cache's checkpoint on a replica.
func Fetch(ctx context.Context, endpoint *wire.Endpoint, node topology.Node, slots keyspace.SlotRange) (*List, error) {
	request := codec.EndFields(codec.AppendUint(codec.AppendUint(nil, slots.Start), slots.End))
	reply, err := callNode(ctx, endpoint, node, methodFetch, request)
	if err != nil {
		return nil, err
	}
	return DecodeList(reply)
}

// Save replaces this cache's checkpoint on replica by the result of List.Encode.
func Save(ctx context.Context, endpoint *wire.Endpoint, replica topology.Node, encodedList []byte) error {
	_, err := callNode(ctx, endpoint, replica, methodSave, encodedList)
	return err
}

// callNode uses a connection of its own, so that no read waits behind a list.
func callNode(
	ctx context.Context, endpoint *wire.Endpoint, node topology.Node, method wire.Kind, request []byte,
) ([]byte, error) {
	dialCtx, cancelDial := context.WithTimeout(ctx, dialTimeout)
	defer cancelDial()
	caller, err := endpoint.DialCaller(dialCtx, node.NodeAddress, wire.ServiceHotKeys)
	if err != nil {
		return nil, err
	}
	defer caller.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return caller.Call(ctx, method, wire.EncodeBytes(request))
}

// RegisterCache serves the lists that buildList returns.
func RegisterCache(env *environment.Environment, buildList func(keyspace.SlotRange) *List) {
	env.Server.Handle(wire.ServiceHotKeys, func(_ context.Context, conn *wire.Conn) {
		wire.ServeCalls(conn, func(call wire.Call) {
			if call.Method != methodFetch {
				call.FailUnknownMethod()
				return
			}
			decoder := codec.NewDecoder(call.Payload)
			readSlot := func() keyspace.Slot { return keyspace.Slot(decoder.ReadBoundedUint(keyspace.SlotCount)) }
			slots := keyspace.SlotRange{Start: readSlot(), End: readSlot()}
			if decoder.SkipFields(); decoder.Finish() != nil {
				call.Fail(decoder.Finish())
				return
			}
			call.ReplyInline(wire.EncodeBytes(buildList(slots).Encode()))
		})
	})
}
