package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

var defaultStatuses = map[service.ErrorCode]int{
	service.CodeInvalid:         http.StatusBadRequest,
	service.CodeStale:           http.StatusServiceUnavailable,
	service.CodeConflict:        http.StatusConflict,
	service.CodeUnavailable:     http.StatusServiceUnavailable,
	service.CodeUnknown:         http.StatusGatewayTimeout,
	service.CodeUnauthenticated: http.StatusUnauthorized,
	service.CodeForbidden:       http.StatusForbidden,
}

// statusError is a service.Failure with an explicit HTTP status.
type statusError struct {
	*service.Failure
	status int
	// keyEncoding applies to the keys of a conflict.
	keyEncoding encoding
}

func newStatusError(status int, code service.ErrorCode, message string) error {
	return &statusError{Failure: &service.Failure{Code: code, Message: message}, status: status}
}

func newInvalidError(status int, format string, arguments ...any) error {
	return newStatusError(status, service.CodeInvalid, fmt.Sprintf(format, arguments...))
}

func newUnavailableError(message string) *service.Failure {
	return &service.Failure{Code: service.CodeUnavailable, Message: message}
}

// failureJSON is the body of an error reply.
type failureJSON struct {
	Code               service.ErrorCode `json:"code"`
	RefusalCode        string            `json:"refusal_code,omitempty"`
	IsTableUnavailable bool              `json:"is_table_unavailable,omitempty"`
	Message            string            `json:"error"`
	Conflicts          []conditionJSON   `json:"conflicts,omitempty"`
	service.OutcomeJSON
}

func encodeFailure(failure *service.Failure, keyEncoding encoding) []byte {
	document := failureJSON{Code: failure.Code, Message: failure.Message, OutcomeJSON: failure.DescribeOutcome()}
	if failure.Code == service.CodeStale {
		document.RefusalCode = failure.Refusal.String()
		document.IsTableUnavailable = failure.Refusal == lookup.CodeTableUnavailable
	}
	if failure.Result != nil {
		for _, conflict := range failure.Result.Conflicts {
			key := keyEncoding.encodeBytes(conflict.Key)
			document.Conflicts = append(document.Conflicts, conditionJSON{Key: key, Version: &conflict.Version})
		}
	}
	return encodeJSON(document)
}

var shedBody = encodeFailure(service.NewRefusal(lookup.CodeOverloaded, admission.RefusalReason), encodingText)

func (c *connection) writeError(err error) {
	if reply, hasStatus := errors.AsType[*statusError](err); hasStatus {
		c.writeFailure(reply.status, encodeFailure(reply.Failure, reply.keyEncoding))
		return
	}
	failure := service.ClassifyError(err)
	if c.mayHaveRequestID() {
		failure = failure.AccountForEarlierAttempt()
	}
	if failure.Code == service.CodeUnauthenticated {
		for _, challenge := range security.HTTPChallenges {
			c.addHeader("Www-Authenticate", challenge)
		}
	}
	c.writeFailure(defaultStatuses[failure.Code], encodeFailure(failure, encodingText))
}

func (c *connection) writeFailure(status int, body []byte) {
	if status == http.StatusServiceUnavailable {
		c.addHeader("Retry-After", "1")
	}
	c.writeJSON(status, body, delivery.NoExpiry)
}
