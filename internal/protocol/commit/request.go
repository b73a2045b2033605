// Package commit defines write transactions, their results and their binary encodings. The Go client
// imports it, so it depends on no server package.
package commit

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Condition requires that Key has Version when the transaction commits. Zero requires its absence.
type Condition struct {
	Key     []byte
	Version freshness.CommitIndex
}

// Write sets or deletes one key. Of several writes to one key in a Request, the last one counts.
type Write struct {
	Key      []byte
	Value    []byte
	IsDelete bool
}

// MaxOrderingDelay is the longest time from a write's arrival at a cache's host to its Request.Deadline.
const MaxOrderingDelay = 2 * time.Second

// EarlierAttemptNotice ends the reason of a refusal that is reported as OutcomeUnknown because the Request has an ID.
// Its text is fixed, because the Python and TypeScript packages of cd0fa5f match it.
const EarlierAttemptNotice = "; this attempt wrote nothing, but an earlier one with the same ID may have"

// Request is one atomic transaction.
type Request struct {
	// Deadline is the reading of the cache's clock by which the transaction takes its position in the commit
	// order, or never does. A front end derives it from the earliest time at which the request can have
	// reached the host. Zero stands for MaxOrderingDelay after the submission. It is not encoded.
	Deadline clock.Time
	// ArrivedAt is the kernel's timestamp, in Unix nanoseconds, of input that is no older than the request, or zero.
	// It is not encoded.
	ArrivedAt int64
	// ID makes retries idempotent for IDLifetime, and a different transaction with it is invalid. It may be empty.
	ID []byte
	// IsFirstAttempt says that the sender accounts for any other request with this ID itself. Without it,
	// a request with an ID never gets OutcomeUnavailable, because an earlier attempt may have committed.
	IsFirstAttempt bool
	Conditions     []Condition
	Writes         []Write
	// Expiry, if HasExpiry, is the client's own deadline. Neither is part of the encoding.
	Expiry    CacheTime
	HasExpiry bool
	// SentAfter is a reading of the cache's clock from before the client can have abandoned the request, apart from
	// the network's delay. Zero stands for the submission. It is not encoded.
	SentAfter clock.Time
	// Connection, if set, is the one on which the client waits for the result. It is not encoded.
	Connection Connection
	// PrecedesBacklog says that Connection is likely to need ProbePeer, which it can serve only a few times. It is not encoded.
	PrecedesBacklog bool
}

// IsClockQuery reports whether r is the Go client's and has no content, so that its result only states the cache's time.
func (r *Request) IsClockQuery() bool {
	return r.IsFirstAttempt && len(r.ID)+len(r.Conditions)+len(r.Writes) == 0
}

// Connection is that of a Redis or HTTP client.
type Connection interface {
	// HasPeerClosed reports whether the client can have stopped waiting. It does not block, and runs on any goroutine.
	HasPeerClosed() bool
	// MayHideClose reports whether a backlog of input can hide a close from HasPeerClosed. It does not block.
	MayHideClose() bool
	// ProbePeer reports whether the client had not closed before the call, also behind a backlog. It blocks until the
	// client has acknowledged output. It reports false if a backlog remains, and either that exceeds timeout or the
	// process has had a long pause since sentAfter, which is the Request.SentAfter of the write in question.
	// isForOldest says that the caller holds back the connection's oldest unanswered write, so that no reply can come.
	ProbePeer(sentAfter clock.Time, timeout time.Duration, isForOldest bool) (isOpen bool)
	// WaitForDrain is a ProbePeer that also reveals a half-close. It reports false unless the backlog ends soon, and within timeout.
	WaitForDrain(timeout time.Duration) (isOpen bool)
}

// Outcome says whether a Request took effect.
type Outcome uint8

// The outcomes. The zero value promises nothing.
const (
	// OutcomeUnknown means that the transaction may or may not commit.
	OutcomeUnknown Outcome = iota
	// OutcomeCommitted means that the transaction is saved on a majority.
	OutcomeCommitted
	// OutcomeConflict means that a Condition failed and nothing was written.
	OutcomeConflict
	// OutcomeUnavailable means that nothing was or will be written.
	OutcomeUnavailable
	// OutcomeInvalid means that the Request is malformed and nothing was written.
	OutcomeInvalid
)

// Code is the cause of an unknown, unavailable or invalid Outcome.
type Code uint8

// The codes. Result's encoding holds their values.
const (
	// CodeNone belongs to a commit, a conflict and a malformed Request.
	CodeNone Code = iota
	// CodeOverloaded means that the source or the cache takes no more transactions now.
	CodeOverloaded
	// CodeExpired means that Request.Deadline or Request.Expiry passed before the attempt took its position.
	CodeExpired
	// CodeNoLeader means that this cache has no route to a leader, or is starting or stopping.
	CodeNoLeader
	// CodeUnconfirmed means that the attempt was sent and its result did not arrive.
	CodeUnconfirmed
	// CodeRestoring means that the cluster takes only the transactions of the current run of a restore.
	CodeRestoring
	// CodeIDReused means that a different transaction has used Request.ID.
	CodeIDReused
	// CodeUnauthorized means that the credential lacks access.
	CodeUnauthorized
)

var codeNames = map[Code]string{
	CodeOverloaded: "overloaded", CodeExpired: "expired", CodeNoLeader: "no_leader", CodeUnconfirmed: "unconfirmed",
	CodeRestoring: "restoring", CodeIDReused: "id_reused", CodeUnauthorized: "unauthorized",
}

// String returns the name that the client protocols use. It is empty for CodeNone and for an unknown code.
func (c Code) String() string { return codeNames[c] }

// IsFinal reports whether every cache would give the same answer, which forbids a retry.
func (c Code) IsFinal() bool { return c == CodeOverloaded || c == CodeRestoring || c == CodeIDReused }

// Result is the reply to a Request.
type Result struct {
	Outcome Outcome
	Code    Code
	// Index is the commit index of a committed transaction. For a conflict it is an index at which
	// the Conflicts were current.
	Index freshness.CommitIndex
	// DeletedCount is the number of distinct deleted keys that existed.
	DeletedCount int
	// Conflicts lists each failed Condition's key with its current version.
	Conflicts []Condition
	// Reason explains an unknown, unavailable or invalid outcome.
	Reason string
	// CacheTime is set if Request.Expiry shortened the deadline, so that the client can renew its sample of that clock.
	CacheTime CacheTime
	// IsAttemptRefused says that an unknown outcome is due only to other attempts with the ID. It is not encoded.
	IsAttemptRefused bool
}

// AccountForEarlierAttempt makes an unavailable outcome unknown, for a Request whose ID may have been sent before.
func (r *Result) AccountForEarlierAttempt() {
	if r.Outcome == OutcomeUnavailable {
		r.Outcome, r.IsAttemptRefused, r.Reason = OutcomeUnknown, true, r.Reason+EarlierAttemptNotice
	}
}

// Sequence commits the requests of one client connection in the order of their submission.
type Sequence interface {
	// Submit validates request and starts its commit without waiting for earlier ones. It does not
	// block and does not retain request. onResult is called exactly once, within 2.8 s, on any
	// goroutine, possibly before Submit returns; it must not block.
	Submit(request *Request, onResult func(Result))
}

// Committer is the write side of a cache.
type Committer interface {
	// NewSequence is cheap, and a Sequence needs no closing.
	NewSequence() Sequence
}

// A transaction past one of these limits is bulk: it has a lower priority than other transactions and reads.
const (
	maxInteractiveWrites = 32
	maxInteractiveBytes  = 128 << 10
)

// ComputeBulkBytes returns the size of the keys and values of a bulk transaction, and zero for any other.
func (r *Request) ComputeBulkBytes() (byteCount int) {
	for i := range r.Writes {
		byteCount += len(r.Writes[i].Key) + len(r.Writes[i].Value)
	}
	for i := range r.Conditions {
		byteCount += len(r.Conditions[i].Key)
	}
	if len(r.Writes) <= maxInteractiveWrites && byteCount <= maxInteractiveBytes {
		return 0
	}
	return byteCount
}
