package freshpath

import (
	"errors"
	"fmt"
	"strings"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Match these errors with errors.Is.
var (
	// ErrStale refuses a read that could not be answered within its budget and the session's floor.
	// The error is a *RefusalError.
	ErrStale = errors.New("freshpath: read refused")
	// ErrConflict reports a failed IfVersion. Nothing was written. The error is a *ConflictError.
	ErrConflict = errors.New("freshpath: version conflict")
	// ErrUnavailable reports that the cluster could not be reached. Nothing was written.
	ErrUnavailable = client.ErrUnavailable
	// ErrUnknownOutcome reports a transaction that may or may not commit, though never after a later Commit.
	// Retry it with the same RequestID within a minute, unless the error matches ErrRepeatExpired too.
	ErrUnknownOutcome = client.ErrUnknownOutcome
	// ErrRepeatExpired refuses to repeat a transaction whose RequestID the source may have forgotten. Read its keys
	// to learn whether it has committed. The error matches ErrUnknownOutcome too.
	ErrRepeatExpired = client.ErrRepeatExpired
	// ErrInvalid reports a malformed request, such as a key of an unknown table. Nothing was written.
	ErrInvalid = client.ErrInvalid
	// ErrUnauthorized reports a missing, revoked or insufficient credential. Nothing was read or written,
	// unless the error matches ErrUnknownOutcome too.
	ErrUnauthorized = wire.ErrUnauthorized
	// ErrForeignSession reports a session token that another cluster issued.
	ErrForeignSession = client.ErrForeignSession
)

// Conflict is a key whose version differs from that of its IfVersion.
type Conflict struct {
	Key string
	// Version is the key's current version, or zero if it is absent.
	Version uint64
}

// ConflictError lists every failed IfVersion of a transaction.
type ConflictError struct{ Conflicts []Conflict }

func (e *ConflictError) Error() string {
	var message strings.Builder
	message.WriteString(ErrConflict.Error() + ":")
	for _, conflict := range e.Conflicts {
		fmt.Fprintf(&message, " key=%q version=%d", conflict.Key, conflict.Version)
	}
	return message.String()
}

// Unwrap returns ErrConflict.
func (e *ConflictError) Unwrap() error { return ErrConflict }
