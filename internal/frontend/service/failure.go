package service

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// ErrorCode is the first word of a Redis error, and the field code of an HTTP error.
type ErrorCode string

// The error codes.
const (
	CodeInvalid         ErrorCode = "ERR"
	CodeStale           ErrorCode = "STALE"
	CodeConflict        ErrorCode = "CONFLICT"
	CodeUnavailable     ErrorCode = "UNAVAILABLE"
	CodeUnknown         ErrorCode = "UNKNOWN"
	CodeUnauthenticated ErrorCode = wire.UnauthorizedCode
	CodeForbidden       ErrorCode = wire.ForbiddenCode
)

// Failure is the error reply to a whole request. Programs act on its fields; Message is only for people.
type Failure struct {
	Code    ErrorCode
	Message string
	// Refusal is the kind of a CodeStale.
	Refusal lookup.Code
	// Result is that of a commit which the Committer has answered, and otherwise nil.
	Result *commit.Result
}

func (f *Failure) Error() string { return f.Message }

// ClassifyError returns the Failure of err. An error of an unknown type is an invalid request.
func ClassifyError(err error) *Failure {
	if failure, isFailure := errors.AsType[*Failure](err); isFailure {
		return failure
	}
	if denial, isDenied := errors.AsType[*security.DeniedError](err); isDenied {
		return &Failure{Code: ErrorCode(denial.Code), Message: denial.Reason}
	}
	if errors.Is(err, wire.ErrUnconfirmedToken) {
		return &Failure{Code: CodeUnavailable, Message: err.Error()}
	}
	return &Failure{Code: CodeInvalid, Message: err.Error()}
}

// NewRefusal returns the Failure of a read that is refused as a whole.
func NewRefusal(code lookup.Code, message string) *Failure {
	return &Failure{Code: CodeStale, Refusal: code, Message: message}
}

// DescribeFailure returns the Failure of a request that cannot send the item at itemIndex, whose age is age.
func (r *Read) DescribeFailure(itemIndex int, age time.Duration) *Failure {
	item := &r.Batch.Items[itemIndex]
	if item.State == lookup.StateInvalid {
		return &Failure{Code: CodeInvalid, Message: item.Reason}
	}
	reason := item.DescribeRefusal(age)
	message := fmt.Sprintf("%s key=%.80q", reason, item.Key)
	if path := " path=" + r.GetPathName(itemIndex); !strings.Contains(reason, path) {
		message += path
	}
	return NewRefusal(item.GetRefusalCode(), message)
}
