package lookup

// Code is the kind of a refusal. Programs act on it; Answer.Reason is only for people.
type Code uint8

// The codes. Their values are part of the protocols, in four bits. An unknown one decodes as CodeUnavailable.
const (
	// CodeUnavailable says that a node that has the key could not be asked, or did not answer.
	CodeUnavailable Code = iota
	// CodeBudgetExceeded says that no answer within the budget exists on this node.
	CodeBudgetExceeded
	// CodeFloorNotReached says that the node is behind the session's floor.
	CodeFloorNotReached
	// CodeNoSnapshot says that the keys of a group had no common as-of in time.
	CodeNoSnapshot
	// CodeOtherDefinition says that the cache has another Item.DefinitionID. Users see CodeUnavailable.
	CodeOtherDefinition
	// CodeInvalidFloor says that the source had not reached the floor when the read arrived, or that a restore or an epoch has lost it.
	CodeInvalidFloor
	// CodeNoToken says that the escalation cap is reached, or that the read has yielded its region's link to the stream.
	CodeNoToken
	// CodeOverloaded says that the node did not admit the read.
	CodeOverloaded
	// CodeDeadlineExceeded says that the read's timeout ended first.
	CodeDeadlineExceeded
	// CodeRowFailed says that the row has no value until its input is repaired.
	CodeRowFailed
	// CodeTooLarge says that the values of the read exceed keyspace.MaxReadBytes.
	CodeTooLarge
	// CodeUnauthorized says that the credential is invalid or, with StateInvalid, lacks access to the key.
	CodeUnauthorized
	// CodeTableUnavailable says that the status row of a base table forbids the read. Users see CodeRowFailed.
	CodeTableUnavailable
	// CodeCount is the number of codes.
	CodeCount
)

// IsFinal reports whether another node must not be asked after a refusal with this code.
func (c Code) IsFinal() bool { return c >= CodeInvalidFloor }

// String returns the name that the client protocols use.
func (c Code) String() string {
	return [CodeCount]string{
		"unavailable", "budget_exceeded", "floor_not_reached", "no_snapshot", "unavailable", "invalid_floor",
		"no_token", "overloaded", "deadline_exceeded", "row_failed", "too_large", "unauthorized", "row_failed",
	}[c]
}

// rowFailureMarker starts no JSON text. It is long because the value of a bytea column can start with any byte.
const rowFailureMarker = "\x00\xffrow_failed\x00"

// EncodeRowFailure returns the stored value of a row that cannot be computed or converted. It is valid
// only in tables whose values are JSON: views, and the tables of a PostgreSQL source. Streams and stores
// carry it as any other value, and a cache refuses the key with CodeRowFailed.
func EncodeRowFailure(cause string) []byte { return []byte(rowFailureMarker + cause) }

// DecodeRowFailure reports whether value, of a table whose values are JSON, is from EncodeRowFailure.
func DecodeRowFailure(value []byte) (cause string, isFailure bool) {
	if !isRowFailure(value) {
		return "", false
	}
	return string(value[len(rowFailureMarker):]), true
}

func isRowFailure(value []byte) bool {
	return len(value) >= len(rowFailureMarker) && string(value[:len(rowFailureMarker)]) == rowFailureMarker
}

// DescribeTableRefusal returns the reason for refusing a key because the status row of table holds cause.
func DescribeTableRefusal(table, cause string) string {
	return "table " + table + " is unavailable: " + cause
}
