package resp

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// formatError returns the reply of a refused command.
func formatError(err error) string { return string(appendFailure(nil, service.ClassifyError(err))) }

func appendFailure(buffer []byte, failure *service.Failure) []byte {
	message := failure.Message
	switch failure.Code {
	case service.CodeStale:
		message = failure.Refusal.String() + " " + message
	case service.CodeConflict:
		message = describeConflicts(failure.Result.Conflicts)
	}
	return appendError(buffer, string(failure.Code), message)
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
