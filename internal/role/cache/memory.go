package cache

import (
	"cmp"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

// Each other use of memory gets at most a share of the spare memory, which is what the entries leave of the host.
const (
	// minSpareBytes, or half of a smaller host, is never given to entries.
	minSpareBytes = 1 << 30

	baseWindowDivisor = 4
	viewWindowDivisor = 8
	inputDivisor      = 4
	// A reply takes up to three times the memory of its values.
	replyDivisor = 12
	// These admit the largest request, and the inputs, the rows and the reply of the largest read.
	minReplyBytes = 128 << 20
	minInputBytes = 256 << 20
)

// newStore also fits the budgets of env into the spare memory.
func newStore(env *environment.Environment, maxBytes int64) (*store, error) {
	hostBytes := cmp.Or(env.HostBytes, hostmemory.GetLimit())
	entryBytes := min(maxBytes, max(hostBytes-minSpareBytes, hostBytes/2))
	if entryBytes < maxBytes {
		env.Logger.Warn("cache.max_memory leaves too little of the host, so less is used", "max_memory", maxBytes, "host_bytes", hostBytes, "used_bytes", entryBytes)
	}
	spareBytes := hostBytes - entryBytes
	env.ReplyMemory.LimitReplies(int(min(memory.MaxReplyBytes, max(minReplyBytes, spareBytes/replyDivisor))))
	env.InputMemory.SetMaxBytes(int(min(memory.MaxInputBytes, max(minInputBytes, spareBytes/inputDivisor))))
	table, err := entrytable.New(entryBytes)
	return &store{table: table, maxWindowBytes: int(max(entryBytes, minWindowBytes)), hostBytes: hostBytes}, err
}

// computeWindowLimit makes the windows of all views share one limit. Each may use what the others leave, and at
// least an equal part. The caller holds store.mutex.
func (d *dataset) computeWindowLimit() int {
	// A window can shrink at once, so it may use the memory of entries that do not exist yet.
	spareBytes := int(d.store.hostBytes - d.store.table.GetStatistics().ResidentBytes)
	if d.view == nil {
		return min(d.store.maxWindowBytes, spareBytes/baseWindowDivisor)
	}
	maxBytes, views := min(d.store.maxWindowBytes, spareBytes/viewWindowDivisor), d.cache.layout.Load().datasets[1:]
	equalBytes := maxBytes / max(1, len(views))
	if d.window.byteCount <= equalBytes {
		return equalBytes
	}
	for _, other := range views {
		if other != d && other.store == d.store {
			maxBytes -= other.window.byteCount
		}
	}
	return max(equalBytes, maxBytes)
}
