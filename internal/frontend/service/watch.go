package service

import (
	"errors"

	"github.com/betterfield/freshpath/internal/config"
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
	return opened, err
}
