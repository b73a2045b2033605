package resp

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// maxPooledBytes bounds the size of a byte buffer that a pool keeps for reuse.
const maxPooledBytes = 2 << 20

// commandKind selects how a command's reply is made.
type commandKind uint8

const (
	kindLiteral commandKind = iota
	// kindShedResults is a run of results that are refused for overload. end is their number.
	kindShedResults
	kindWrite
	kindFGet
	kindFMGet
	kindFRange
	// The kinds from kindGet on belong to the connection's session.
	kindGet
	kindMGet
	kindExists
	kindTTL
	// kindTrackedTTL is a TTL from which a client-side cache takes the lifetime of its entry.
	kindTrackedTTL
	// kindSnapshot has no reply. It spans the keys of a transaction, and is read again in place of its commands.
	kindSnapshot
)

func (k commandKind) isRead() bool        { return k >= kindFGet }
func (k commandKind) isSessionRead() bool { return k >= kindGet }

// command is one reply to come. It holds no pointer, so that recording it is cheap.
type command struct {
	kind    commandKind
	isRESP3 bool
	// includesMaxStale adds max_stale_ms to each result that is not refused.
	includesMaxStale bool
	hasTextIndexes   bool
	// isPacked selects the reply of the option PACKED.
	isPacked bool
	// includesClock adds a reading of the clock to its labels.
	includesClock bool
	// repeatCount is the number of times that some of its keys were read again.
	repeatCount uint8
	// start and end delimit its part of the job's literals, writes or batch items.
	start, end int32
}

// job is a run of consecutive commands whose reads share one batch.
type job struct {
	service.Read
	commands []command
	literals []byte
	writes   []*write
	// pooledStorage takes Batch.Arena.Storage back to storagePool.
	pooledStorage *[]byte
	// firstSequence numbers commands[0] among all commands of the connection.
	firstSequence uint64
	// encodedCount is the number of commands whose replies are made.
	encodedCount int
	// discardedCount of them have passed discardEncodedValues.
	discardedCount int
	// wasDeferred says that each of its commands is read again once the socket has space.
	wasDeferred bool
	// isTransaction says that the commands are the reads of one EXEC, after their kindSnapshot.
	isTransaction bool
	// shedKeyCount is the number of keys that literals refuse for overload.
	shedKeyCount int
	// arrivedAt and clientName are those of the connection when the job was dispatched.
	arrivedAt  clock.Time
	clientName string
	// sizeCheck caches isOversized for the current answers.
	sizeCheck struct{ isValid, isOversized bool }

	// The other fields are set only for a job in the queue.
	deadline   time.Time
	keyStorage []byte
	// nextRequest is Batch.NextRequest. The queue closes it when another job follows.
	nextRequest chan struct{}
	// isReading says that Batch belongs to the goroutine that runs ReadPending.
	isReading atomic.Bool
	// hasAnswers says that the first lookup has ended, and that no labeled read needs another unless it ages.
	hasAnswers                         atomic.Bool
	queuedBytes, writeCost, valueBytes int
}

var jobPool = sync.Pool{New: func() any { return new(job) }}

func newJob(requests *service.Service, firstSequence uint64) *job {
	j := jobPool.Get().(*job)
	requests.BeginRead(&j.Read)
	j.firstSequence = firstSequence
	return j
}

// storagePool is apart from jobPool, so that the jobs of a round take turns with memory that is in the
// processor's cache.
var storagePool = sync.Pool{New: func() any { return new([]byte) }}

// acquireStorage precedes the first read of the batch.
func (j *job) acquireStorage() {
	j.pooledStorage = storagePool.Get().(*[]byte)
	j.Batch.Arena.Storage = (*j.pooledStorage)[:0]
	*j.pooledStorage = nil
}

func (j *job) releaseStorage() {
	if j.pooledStorage != nil && cap(j.Batch.Arena.Storage) <= maxPooledBytes {
		*j.pooledStorage = j.Batch.Arena.Storage
		storagePool.Put(j.pooledStorage)
	}
	j.pooledStorage, j.Batch.Arena.Storage = nil, nil
}

func (j *job) release() {
	j.releaseStorage()
	j.Reset()
	if max(cap(j.commands), cap(j.Batch.Items)) > maxPooledElements ||
		max(cap(j.keyStorage), cap(j.literals)) > maxPooledBytes {
		return
	}
	clear(j.writes)
	j.commands, j.literals, j.writes = j.commands[:0], j.literals[:0], j.writes[:0]
	j.keyStorage, j.discardedCount, j.wasDeferred, j.nextRequest = j.keyStorage[:0], 0, false, nil
	j.encodedCount, j.shedKeyCount, j.valueBytes, j.sizeCheck.isValid, j.isTransaction = 0, 0, 0, false, false
	jobPool.Put(j)
}

// batchOptions are equal for all reads of a job, as is Batch.Range. Each command copies and compares them, and the
// compiler keeps a struct in registers only up to four fields.
type batchOptions struct {
	budget        time.Duration
	requiresFresh bool
	scope         lookup.Scope
	isRange       bool
}

// sessionOptions are those of GET, MGET and the like.
var sessionOptions = batchOptions{requiresFresh: true, scope: lookup.ScopeBaseTables}

func getBatchOptions(batch *lookup.Batch) batchOptions {
	return batchOptions{
		budget: batch.Budget, requiresFresh: batch.RequiresFresh, scope: batch.Scope, isRange: batch.Range.IsSet(),
	}
}

func (o batchOptions) applyTo(batch *lookup.Batch) {
	batch.Budget, batch.RequiresFresh, batch.Scope = o.budget, o.requiresFresh, o.scope
}

// mergeWith returns options that serve the reads of both.
func (o batchOptions) mergeWith(other batchOptions) batchOptions {
	return batchOptions{
		budget:        cmp.Or(min(o.budget, other.budget), o.budget, other.budget),
		requiresFresh: o.requiresFresh && other.requiresFresh,
		scope:         max(o.scope, other.scope),
	}
}

func (j *job) getItems(c *command) []lookup.Item { return j.Batch.Items[c.start:c.end] }

// retainKeys copies the keys out of the input buffer. They are kept apart from Batch.Arena.Storage, so
// that discardAnswers can free that.
func (j *job) retainKeys() {
	keyBytes := 0
	for i := range j.Batch.Items {
		keyBytes += len(j.Batch.Items[i].Key)
	}
	j.keyStorage = slices.Grow(j.keyStorage, keyBytes)
	for i := range j.Batch.Items {
		item := &j.Batch.Items[i]
		start := len(j.keyStorage)
		j.keyStorage = append(j.keyStorage, item.Key...)
		item.Key = slices.Clip(j.keyStorage[start:])
	}
}

// measureSize sets writeCost, and queuedBytes, which omits the values that j reads.
func (j *job) measureSize() {
	j.writeCost = 0
	for _, w := range j.writes {
		j.writeCost += computeRequestCost(&w.request)
	}
	j.queuedBytes = j.writeCost + len(j.keyStorage) + len(j.literals) +
		len(j.commands)*int(unsafe.Sizeof(command{})) + len(j.Batch.Items)*int(unsafe.Sizeof(lookup.Item{}))
}

// discardAnswers frees the values of j. Its keys are read again when their turn comes.
func (j *job) discardAnswers() {
	for i := range j.Batch.Items {
		j.Batch.Items[i].Answer = lookup.Answer{}
	}
	j.releaseStorage()
	j.wasDeferred = j.Batch.Arena.HasDeferredValues
	j.Batch.Arena.HasDeferredValues, j.sizeCheck.isValid = false, false
}

// discardEncodedValues frees the values that repeats have given to the commands whose replies are made.
func (j *job) discardEncodedValues() {
	for ; j.discardedCount < j.encodedCount && !j.isTransaction; j.discardedCount++ {
		if c := &j.commands[j.discardedCount]; c.kind.isRead() {
			for i := c.start; i < c.end; i++ {
				j.Batch.Items[i].Value = nil
			}
		}
	}
}

// sharesSizeLimit reports whether a refusal may be due to the values of other commands of j.
func (j *job) sharesSizeLimit() bool {
	if !j.sizeCheck.isValid {
		j.sizeCheck.isValid, j.sizeCheck.isOversized = true, len(j.commands) > 1 && isOversized(&j.Batch)
	}
	return j.sizeCheck.isOversized || j.Batch.Arena.HasDeferredValues
}

// isOversized reports whether batch may have reached keyspace.MaxReadBytes. One view row can be as
// large as a transaction.
func isOversized(batch *lookup.Batch) bool {
	return countValueBytes(batch) > keyspace.MaxReadBytes-keyspace.MaxTransactionBytes
}

func countValueBytes(batch *lookup.Batch) (byteCount int) {
	for i := range batch.Items {
		byteCount += len(batch.Items[i].Value)
	}
	return byteCount
}
