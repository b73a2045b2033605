package settings

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// methodWatch carries the caller's Versions and whether it waits. The reply says whether the node's
	// data is current and whether it awaits settings itself, followed by a compressed Document if that has
	// a newer part. With waiting, a reply without a Document takes watchDuration.
	methodWatch = wire.FirstServiceMethod + iota
	// methodChange carries a Change in JSON, and returns the resulting compressed Document. The reply is
	// empty if the node is not a leader that has caught up.
	methodChange
	// methodRestart is empty in both directions.
	methodRestart
)

const watchDuration = time.Second

// Service distributes the Document of a Store.
type Service struct {
	Store *Store
	// IsCurrent reports whether the node's data is recent, which shows that it has a path to the source.
	IsCurrent func() bool
	// Authority is nil except on a source member.
	Authority *Authority
	// Restart makes the process start again. It is nil if the process cannot.
	Restart func()
}

// Register offers the Service on the server of the Store's environment.
func (s *Service) Register() {
	s.Store.env.Server.Handle(wire.ServiceSettings, func(ctx context.Context, conn *wire.Conn) {
		// A caller has one call open, so waiting for the previous one bounds the goroutines.
		var worker sync.WaitGroup
		defer worker.Wait()
		wire.ServeCalls(conn, func(call wire.Call) {
			call.Payload = append([]byte(nil), call.Payload...)
			worker.Wait()
			worker.Go(func() {
				if reply, err := s.serveCall(ctx, call); err != nil {
					call.Fail(err)
				} else {
					call.Reply(wire.EncodeBytes(reply))
				}
			})
		})
	})
}

func (s *Service) serveCall(ctx context.Context, call wire.Call) ([]byte, error) {
	switch {
	case call.Method == methodWatch:
		return s.serveWatch(ctx, call.Payload)
	case call.Method == methodChange && s.Authority != nil:
		return s.serveChange(ctx, call.Payload)
	case call.Method == methodRestart && s.Restart != nil:
		s.Restart()
		return nil, nil
	}
	return nil, fmt.Errorf("method=%d is not offered by service=%s of node=%s", call.Method, wire.ServiceSettings, s.Store.env.Self.Name)
}

func (s *Service) serveWatch(ctx context.Context, payload []byte) ([]byte, error) {
	decoder := codec.NewDecoder(payload)
	known, waits := Versions{Config: decoder.ReadUint(), Topology: decoder.ReadUint(), Credentials: decoder.ReadUint()}, decoder.ReadBool()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, watchDuration)
	defer cancel()
	for {
		// The flag is loaded first, so that it never vouches for an earlier Document.
		header := codec.AppendBool(codec.AppendBool(nil, s.IsCurrent()), s.Store.env.AwaitsSettings.Load())
		current, changed := s.Store.current.Watch()
		if !known.Covers(current.GetVersions()) {
			return append(header, current.getCompressed()...), nil
		}
		if !waits || ctx.Err() != nil {
			return header, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (s *Service) serveChange(ctx context.Context, payload []byte) ([]byte, error) {
	var change Change
	if len(payload) > MaxDocumentBytes {
		return nil, fmt.Errorf("the change exceeds the limit of %d bytes", MaxDocumentBytes)
	}
	if err := json.Unmarshal(payload, &change); err != nil {
		return nil, fmt.Errorf("decode the change: %w", err)
	}
	switch err := s.Authority.applyChange(ctx, &change); {
	case errors.Is(err, errRetryable):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return s.Store.current.Load().getCompressed(), nil
}
