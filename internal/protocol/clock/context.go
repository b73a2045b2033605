package clock

import "context"

type contextKey struct{}

// processClock is shared, so that a process takes each sample of the kernel's clocks once.
var processClock = NewSystem()

// WithClock returns a context that makes freshpath.Dial use c. Simulations need it, because the
// public options cannot name this package.
func WithClock(ctx context.Context, c Clock) context.Context {
	return context.WithValue(ctx, contextKey{}, c)
}

// FromContext returns the Clock of WithClock, or else the system clock.
func FromContext(ctx context.Context) Clock {
	if c, isSet := ctx.Value(contextKey{}).(Clock); isSet {
		return c
	}
	return processClock
}

// IsReplaced reports whether ctx has a Clock of WithClock.
func IsReplaced(ctx context.Context) bool { return ctx.Value(contextKey{}) != nil }
