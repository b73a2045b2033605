package httpapi

import (
	"errors"
	"net/http"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The error codes, as in the Redis protocol.
const (
	codeInvalid     = "ERR"
	codeStale       = "STALE"
	codeConflict    = "CONFLICT"
	codeUnavailable = "UNAVAILABLE"
	codeUnknown     = "UNKNOWN"
)

// failure is an error reply. Any other error that a handler returns is an invalid request.
type failure struct {
	status      int
	Code        string          `json:"code"`
	RefusalCode string          `json:"refusal_code,omitempty"`
	Message     string          `json:"error"`
	Conflicts   []conditionJSON `json:"conflicts,omitempty"`
	// isCommitResult says that Code already accounts for the request's ID.
	isCommitResult bool
}

func (f *failure) Error() string { return f.Message }

func newRefusal(code lookup.Code, message string) *failure {
	return &failure{status: http.StatusServiceUnavailable, Code: codeStale, RefusalCode: code.String(), Message: message}
}

var shedBody = encodeJSON(newRefusal(lookup.CodeOverloaded, admission.RefusalReason))

func (c *connection) writeError(err error) {
	reply, isFailure := errors.AsType[*failure](err)
	switch denial, isDenied := errors.AsType[*security.DeniedError](err); {
	case isDenied && denial.Code == wire.ForbiddenCode:
		reply = &failure{status: http.StatusForbidden, Code: denial.Code, Message: denial.Reason}
	case isDenied:
		reply = &failure{status: http.StatusUnauthorized, Code: denial.Code, Message: denial.Reason}
		for _, challenge := range security.HTTPChallenges {
			c.addHeader("Www-Authenticate", challenge)
		}
	case !isFailure:
		reply = &failure{status: http.StatusBadRequest, Code: codeInvalid, Message: err.Error()}
	case reply.Code == codeUnavailable && !reply.isCommitResult && c.mayHaveRequestID():
		reply = &failure{status: http.StatusGatewayTimeout, Code: codeUnknown, Message: reply.Message + commit.EarlierAttemptNotice}
	}
	c.writeFailure(reply.status, encodeJSON(reply))
}

func (c *connection) writeFailure(status int, body []byte) {
	if status == http.StatusServiceUnavailable {
		c.addHeader("Retry-After", "1")
	}
	c.writeJSON(status, body, delivery.NoExpiry)
}
