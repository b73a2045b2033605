package clock

import "context"

type contextKey struct{}

// WithClock returns a context that makes freshpath.Dial use c. Simulations need it, because the
// public options cannot name this package.
func WithClock(ctx context.Context, c Clock) context.Context {
	return context.WithValue(ctx, contextKey{}, c)
}

// FromContext returns the Clock of WithClock, or else a new system clock.
func FromContext(ctx context.Context) Clock {
	if c, isSet := ctx.Value(contextKey{}).(Clock); isSet {
		return c
	}
	return NewSystem()
}
