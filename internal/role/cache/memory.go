package cache

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

// Each other use of memory gets at most a share of the spare memory, which is what the entries leave of the host.
const (
	// minSpareBytes, or half of a smaller host, is never given to entries.
	minSpareBytes = 1 << 30

	// minWindowBytes is the limit of the base tables' window, and of those of all views together, unless
	// max_memory is higher or the host is small. It holds over a minute of 30,000 changes a second.
	minWindowBytes = 768 << 20

	baseWindowDivisor = 4
	viewWindowDivisor = 8
	inputDivisor      = 4
	// A reply takes up to three times the memory of its values.
	replyDivisor = 12
	// These admit the largest request, and the inputs, the rows and the reply of the largest read.
	minReplyBytes = 128 << 20
	minInputBytes = 256 << 20
)

// store is a rowcache.Store with the limits of its windows. Its lock also guards the fills and floor queues of its
// datasets.
type store struct {
	*rowcache.Store
	maxWindowBytes int
	hostBytes      int64
	// shareBytes is the part of hostBytes for this cache, and spareBytes what its entries leave of that.
	shareBytes, spareBytes atomic.Int64
	// targetBytes is the size of the latest resize. resizeMutex precedes the store's lock.
	targetBytes atomic.Int64
	resizeMutex sync.Mutex
}

func newStore(env *environment.Environment, maxBytes int64) (_ *store, err error) {
	s := &store{hostBytes: cmp.Or(env.HostBytes, hostmemory.GetLimit())}
	entryBytes := s.divideMemory(env, maxBytes)
	s.maxWindowBytes = int(max(entryBytes, minWindowBytes))
	s.Store, err = rowcache.NewStore(entryBytes)
	return s, err
}

// startResize reports false if the store cannot take a new cache.max_memory. It does not wait for the evictions,
// which would delay the other settings.
func (d *dataset) startResize(maxBytes int64) bool {
	s, entryBytes := d.store, d.store.divideMemory(d.cache.env, maxBytes)
	if !s.CanResize(entryBytes) {
		return false
	}
	s.Lock()
	s.maxWindowBytes = int(max(entryBytes, minWindowBytes))
	s.Unlock()
	for _, view := range d.cache.layout.Load().datasets[1:] {
		view.rows.DropPartitions()
	}
	s.targetBytes.Store(entryBytes)
	d.cache.startGoroutine(func() {
		s.resizeMutex.Lock()
		defer s.resizeMutex.Unlock()
		d.rows.Resize(s.targetBytes.Load())
	})
	return true
}

// divideMemory returns the size of the entries, and fits the budgets of env into the spare memory.
func (s *store) divideMemory(env *environment.Environment, maxBytes int64) int64 {
	hostBytes := s.hostBytes
	entryBytes := min(maxBytes, max(hostBytes-minSpareBytes, hostBytes/2))
	if entryBytes < maxBytes {
		env.Logger.Warn("cache.max_memory leaves too little of the host, so less is used", "max_memory", maxBytes, "host_bytes", hostBytes, "used_bytes", entryBytes)
	}
	shareBytes := min(hostBytes, max(hostmemory.GetShare(), entryBytes+minSpareBytes))
	spareBytes := shareBytes - entryBytes
	s.shareBytes.Store(shareBytes)
	s.spareBytes.Store(spareBytes)
	env.ReplyMemory.LimitReplies(int(min(memory.MaxReplyBytes, max(minReplyBytes, spareBytes/replyDivisor))))
	env.InputMemory.SetMaxBytes(int(min(memory.MaxInputBytes, max(minInputBytes, spareBytes/inputDivisor))))
	return entryBytes
}

// computeUnusedBytes returns what residentBytes leaves of the share. A resize lowers the share before it evicts, so
// residentBytes can exceed it.
func (s *store) computeUnusedBytes(residentBytes int64) int {
	return int(min(s.hostBytes-residentBytes, max(s.shareBytes.Load()-residentBytes, s.spareBytes.Load())))
}

// ComputeWindowLimit makes the windows of all views share one limit. Each may use what the others leave, and at
// least an equal part. The caller holds the store's lock.
func (d *dataset) ComputeWindowLimit() int {
	// A window can shrink at once, so it may use the memory of entries that do not exist yet.
	spareBytes := d.store.computeUnusedBytes(d.store.GetStatistics().ResidentBytes)
	if d.view == nil {
		return min(d.store.maxWindowBytes, spareBytes/baseWindowDivisor)
	}
	maxBytes, views := min(d.store.maxWindowBytes, spareBytes/viewWindowDivisor), d.cache.layout.Load().datasets[1:]
	equalBytes := maxBytes / max(1, len(views))
	if d.rows.GetWindowBytes() <= equalBytes {
		return equalBytes
	}
	for _, other := range views {
		if other != d && other.store == d.store {
			maxBytes -= other.rows.GetWindowBytes()
		}
	}
	return max(equalBytes, maxBytes)
}
