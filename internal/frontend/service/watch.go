package service

import (
	"context"
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/security"
)

// Watcher is a lookup.Reader that offers watches.
type Watcher interface {
	// OpenWatch keeps the keys of request. It calls authorize for each table before every update.
	OpenWatch(request rowwatch.Request, authorize func(*config.Table) error) (rowwatch.Watch, error)
}

// OpenWatch returns a watch that ends with an error once a target is invalid, or principal may not read it.
func (s *Service) OpenWatch(principal *security.Principal, request rowwatch.Request) (rowwatch.Watch, error) {
	if err := errors.Join(principal.CheckAnyPath(), rowwatch.CheckTargetCount(len(request.Targets))); err != nil {
		return nil, err
	}
	watcher, isWatcher := s.Reader.(Watcher)
	if !isWatcher {
		return nil, errors.New("this node offers no watches")
	}
	opened, err := watcher.OpenWatch(request, principal.CheckRead)
	if errors.Is(err, rowwatch.ErrLimit) {
		return nil, &Failure{Code: CodeUnavailable, Message: err.Error()}
	}
	// A replica in a client has a shorter lease of its own, and labels reads with the whole budget.
	if err != nil || request.IsMerged {
		return opened, err
	}
	return leasedWatch{opened, s.Env.Clock}, nil
}

// leasedWatch applies freshness.LimitsLease to each watermark, so a watcher that is cut off cannot keep an old budget.
type leasedWatch struct {
	rowwatch.Watch
	clock clock.Clock
}

func (w leasedWatch) ReadUpdate(ctx context.Context, interval time.Duration) (rowwatch.Update, error) {
	update, err := w.Watch.ReadUpdate(ctx, interval)
	now := w.clock.Now()
	for i := range update.Steps {
		watermark := &update.Steps[i].Watermark
		watermark.Limits = watermark.Limits.ApplyLease(watermark.Moment.ComputeAge(now))
	}
	return update, err
}
