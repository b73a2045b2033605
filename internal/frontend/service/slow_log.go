package service

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// The defaults and limits of Redis's slow log. Its 32 arguments are the command, the keys, the count of other keys and
// the outcome here.
const (
	// MaxSlowReads is the capacity of a SlowLog.
	MaxSlowReads         = 128
	defaultSlowThreshold = 10 * time.Millisecond
	maxSlowReadKeys      = 29
	maxSlowReadTextBytes = 128
)

// minSlowReadLifetime bounds the cost of an overload, in which every read is slow: no younger entry is replaced.
const minSlowReadLifetime = time.Second

// Caller describes the origin of a read.
type Caller struct {
	// Command is that of the Redis protocol, the method and route of HTTP, or READ or RANGE for the Go client.
	Command       string `json:"command"`
	ClientAddress string `json:"client_address"`
	// ClientName is from CLIENT SETNAME, or else the name of the credential.
	ClientName string `json:"client_name"`
}

// SlowRead is an entry of a SlowLog.
type SlowRead struct {
	ID                  int       `json:"id"`
	Time                time.Time `json:"time"`
	LatencyMicroseconds int64     `json:"latency_us"`
	Caller
	// Keys are the first of KeyCount keys, truncated.
	Keys     []string `json:"keys"`
	KeyCount int      `json:"key_count"`
	Paths    []string `json:"paths"`
	// Status is the worst of any key, AgeMilliseconds the highest of an answered one, and RefusalCode the first.
	Status          string `json:"status"`
	AgeMilliseconds int64  `json:"age_ms"`
	RefusalCode     string `json:"refusal_code,omitempty"`

	recordedAt clock.Time
}

// SlowLog holds the latest reads whose latency reached a threshold. It is safe for concurrent use.
type SlowLog struct {
	threshold atomic.Int64
	// fullUntil is the clock.Time before which no entry can be replaced.
	fullUntil atomic.Int64

	mutex sync.Mutex
	// entries has the oldest first.
	entries []*SlowRead
	nextID  int
}

// GetThreshold returns the lowest latency of a slow read. A negative one disables the log.
func (l *SlowLog) GetThreshold() time.Duration { return time.Duration(l.threshold.Load()) }

// SetThreshold changes the result of GetThreshold until the process ends.
func (l *SlowLog) SetThreshold(threshold time.Duration) { l.threshold.Store(int64(threshold)) }

// AcceptsRead reports whether a read with latency whose reply is made at now needs AddRead.
func (l *SlowLog) AcceptsRead(latency time.Duration, now clock.Time) bool {
	threshold := l.GetThreshold()
	return latency >= threshold && threshold >= 0 && int64(now) >= l.fullUntil.Load()
}

// AddRead logs the reply to one request. It does not retain items.
func (l *SlowLog) AddRead(conditions ReplyConditions, caller Caller, items []lookup.Item, latency time.Duration) {
	caller.ClientName = truncateText([]byte(caller.ClientName))
	entry := &SlowRead{
		Time: time.Now().UTC(), LatencyMicroseconds: latency.Microseconds(), Caller: caller, recordedAt: conditions.Now,
	}
	entry.describeItems(&conditions, items)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry.ID = l.nextID
	l.nextID++
	if len(l.entries) == MaxSlowReads {
		l.entries = slices.Delete(l.entries, 0, 1)
	}
	if l.entries = append(l.entries, entry); len(l.entries) == MaxSlowReads {
		l.fullUntil.Store(int64(l.entries[0].recordedAt.Add(minSlowReadLifetime)))
	}
}

// ListReads returns the entries, the newest first. The caller must not change them.
func (l *SlowLog) ListReads() []*SlowRead {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := append([]*SlowRead{}, l.entries...)
	slices.Reverse(entries)
	return entries
}

// Reset removes the entries. IDs keep rising.
func (l *SlowLog) Reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = nil
	l.fullUntil.Store(0)
}

func (r *SlowRead) describeItems(conditions *ReplyConditions, items []lookup.Item) {
	r.KeyCount, r.Paths = len(items), []string{}
	for i := range min(len(items), maxSlowReadKeys) {
		r.Keys = append(r.Keys, truncateText(items[i].Key))
	}
	worst := freshness.StatusFresh
	for i := range items {
		item := &items[i]
		if table := conditions.Catalog.findPathTable(item); table != nil {
			if path := table.definition.Path.Name; !slices.Contains(r.Paths, path) {
				r.Paths = append(r.Paths, path)
			}
		}
		status, age := conditions.classifyItem(item)
		if status != freshness.StatusRefused {
			r.AgeMilliseconds = max(r.AgeMilliseconds, freshness.RoundUpToMilliseconds(age))
		} else if r.RefusalCode == "" {
			r.RefusalCode = item.GetRefusalCode().String()
		}
		if status != freshness.StatusFresh && worst != freshness.StatusRefused {
			worst = status
		}
	}
	r.Status = worst.String()
}

func truncateText(text []byte) string {
	if len(text) <= maxSlowReadTextBytes {
		return string(text)
	}
	return fmt.Sprintf("%s... (%d more bytes)", text[:maxSlowReadTextBytes], len(text)-maxSlowReadTextBytes)
}
