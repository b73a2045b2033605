package resp

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// formatError returns the reply of a refused command.
func formatError(err error) string { return string(appendFailure(nil, service.ClassifyError(err))) }

func appendFailure(buffer []byte, failure *service.Failure) []byte {
	return appendError(buffer, string(failure.Code), describeFailure(failure))
}

func describeFailure(failure *service.Failure) string {
	switch failure.Code {
	case service.CodeStale:
		return failure.Refusal.String() + " " + failure.Message
	case service.CodeConflict:
		return describeConflicts(failure.Result.Conflicts)
	default:
		return failure.Message
	}
}

// appendOutcome is appendFailure under the option JSONERRORS. ERR needs no fields, so it keeps its text.
func appendOutcome(buffer []byte, failure *service.Failure) []byte {
	if failure.Code == service.CodeInvalid {
		return appendFailure(buffer, failure)
	}
	document := struct {
		Message string `json:"error"`
		service.OutcomeJSON
		// AsOf is a string, because a JSON parser can round a number from 2^53.
		AsOf freshness.CommitIndex `json:"as_of,omitempty,string"`
	}{describeFailure(failure), failure.DescribeOutcome(), failure.Result.Index}
	encoded, _ := json.Marshal(document) // It holds nothing that can fail to encode.
	return appendError(buffer, string(failure.Code), string(encoded))
}

// describeConflicts lists alternating keys and versions. A key that is not one plain word is quoted.
func describeConflicts(conflicts []commit.Condition) string {
	var text []byte
	for i, conflict := range conflicts {
		if i > 0 {
			text = append(text, ' ')
		}
		if bytes.ContainsFunc(conflict.Key, func(r rune) bool { return r <= ' ' || r > '~' || r == '"' }) {
			text = strconv.AppendQuote(text, string(conflict.Key))
		} else {
			text = append(text, conflict.Key...)
		}
		text = fmt.Appendf(text, " %d", conflict.Version)
	}
	return string(text)
}
