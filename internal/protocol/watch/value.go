// Package watch provides a value that many goroutines read without locking and can wait on.
package watch

import "sync/atomic"

// Value holds an immutable T that is replaced as a whole.
type Value[T any] struct{ current atomic.Pointer[revision[T]] }

type revision[T any] struct {
	value    T
	replaced chan struct{}
}

// NewValue returns a Value that holds initial.
func NewValue[T any](initial T) *Value[T] {
	v := &Value[T]{}
	v.current.Store(&revision[T]{value: initial, replaced: make(chan struct{})})
	return v
}

// Load returns the current value.
func (v *Value[T]) Load() T { return v.current.Load().value }

// Watch returns the current value and a channel that is closed when it is replaced.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	current := v.current.Load()
	return current.value, current.replaced
}

// Store replaces the value and wakes every watcher.
func (v *Value[T]) Store(value T) {
	close(v.current.Swap(&revision[T]{value: value, replaced: make(chan struct{})}).replaced)
}
