// Package prefetch loads memory into the processor's cache ahead of its use. A thread that has slept finds little
// of its state there, and each dependent miss then costs about 200 ns (journal/run-to-completion.md).
package prefetch

import (
	"sync"
	"unsafe"
)

// maxBytes leaves the rest of a long run to the processor's own prefetcher.
const maxBytes = 4 << 10

// LoadSlice starts to load values. It neither waits nor counts as an access.
func LoadSlice[T any](values []T) {
	if len(values) > 0 {
		loadRange(unsafe.Pointer(&values[0]), min(len(values)*int(unsafe.Sizeof(values[0])), maxBytes))
	}
}

// Load is LoadSlice for one value, which may be nil.
func Load[T any](value *T) {
	if value != nil {
		LoadSlice(unsafe.Slice(value, 1))
	}
}

// Pool is a sync.Pool of *T for callers that take several values in a row. Its zero value is ready for use.
type Pool[T any] struct{ values sync.Pool }

// Get returns a value that was put back, or else a zero one, and starts to load the next.
func (p *Pool[T]) Get() *T {
	value, isPooled := p.values.Get().(*T)
	if !isPooled {
		return new(T)
	}
	if next, isPooled := p.values.Get().(*T); isPooled {
		Load(next)
		p.values.Put(next)
	}
	return value
}

// Put makes value available to Get.
func (p *Pool[T]) Put(value *T) { p.values.Put(value) }
