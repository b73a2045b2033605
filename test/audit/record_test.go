package audit

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"
)

// stallThreshold is the delay of a timer above which the recorder's process counts as stalled.
const stallThreshold = 50 * time.Millisecond

// instant is the time since the recorder's process started.
type instant = time.Duration

var processStart = time.Now()

func readClock() instant { return time.Since(processStart) }

type interval struct{ start, end instant }

func (i interval) overlaps(other interval) bool { return i.start <= other.end && other.start <= i.end }

// The interfaces through which a read is made.
const (
	interfaceGo      = "go"
	interfaceGoLocal = "go-local-cache"
	interfaceFGet    = "fget"
	interfaceSlow    = "slow-reader"
	interfacePlain   = "plain"
	interfaceHTTP    = "http"
)

const (
	statusFresh    = "fresh"
	statusDegraded = "degraded"
	statusRefused  = "refused"
)

// read is one key of a request with its answer.
type read struct {
	interval
	interfaceName, node, key string
	// floor is the session's when the request was sent, and budget is the request's, or zero.
	floor  uint64
	budget time.Duration
	// connection identifies a Redis connection, and sequence the command on it.
	connection, sequence int
	// request is equal for the keys of one request. isSnapshot says that it asks for one as-of over all tables.
	request    int
	isSnapshot bool

	status string
	// refusalCode is empty unless a reply has refused the key.
	refusalCode string
	// digest is zero for an absent key.
	digest        uint64
	version, asOf uint64
	age, ttl      time.Duration
	// cacheLifetime is the s-maxage of an HTTP reply.
	cacheLifetime time.Duration
	// The age was true at or after measuredAfter, and the caller got the answer at or after deliveredAfter.
	measuredAfter, deliveredAfter instant
}

// setRefusal takes the code from the first word of reason.
func (r *read) setRefusal(reason string) {
	code, _, _ := strings.Cut(reason, " ")
	r.refusalCode = cmp.Or(code, "missing")
}

type outcome string

const (
	outcomeCommitted   outcome = "committed"
	outcomeConflict    outcome = "conflict"
	outcomeUnavailable outcome = "unavailable"
	outcomeUnknown     outcome = "unknown"
)

// attempt is one submission of a transaction. index is zero if the reply has none.
type attempt struct {
	interval
	outcome outcome
	index   uint64
	// sentAt is when the whole request had reached the cache's host, or zero if that is unknown.
	sentAt instant
}

// write sets key to value, or deletes it if value is empty.
type write struct{ key, value string }

type condition struct {
	key     string
	version uint64
}

type transaction struct {
	// marker is the request ID, and a key of writes that no other transaction writes.
	marker     string
	writes     []write
	conditions []condition
	attempts   []attempt
	// hasGeneratedID says that the request ID is the Go client's or none, so the recorder cannot retry.
	hasGeneratedID bool
	// connection and sequence are those of the first attempt, if it used the Redis protocol.
	connection, sequence int
	// index is the marker's version after the run: the commit index, or zero if nothing was written.
	index uint64
}

// exchange is one Redis command, from its sending to its reply or its timeout.
type exchange struct {
	interval
	node string
}

// arrivalCount is the growth of one source member's escalation counter within an interval.
type arrivalCount struct {
	interval
	count float64
}

// settingsChange is a run of `config apply`. isConfirmed says that every node had adopted it at the end.
type settingsChange struct {
	interval
	isTight, isConfirmed bool
}

// record is everything that the checker knows. mutex guards it while the run lasts.
type record struct {
	mutex           sync.Mutex
	reads           []read
	transactions    []*transaction
	exchanges       []exchange
	arrivals        []arrivalCount
	settingsChanges []settingsChange
	pauses          map[string][]interval
	stalls          []interval
	// malformedReplies describes the replies that do not have the documented shape.
	malformedReplies []string
}

func appendLocked[T any](r *record, list *[]T, elements ...T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*list = append(*list, elements...)
}

func (r *record) recordPause(node string, pause interval) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pauses[node] = append(r.pauses[node], pause)
}

func (r *record) recordStalls(ctx context.Context) {
	for previous := readClock(); ctx.Err() == nil; {
		time.Sleep(5 * time.Millisecond)
		now := readClock()
		if now-previous > stallThreshold {
			appendLocked(r, &r.stalls, interval{previous, now})
		}
		previous = now
	}
}
