package commit

import (
	"math"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// AppendCallHeader appends what precedes the Request in a client's call: its Expiry, and codec.Fields.
func AppendCallHeader(buffer []byte, expiry CacheTime) []byte {
	return codec.EndFields(expiry.appendTo(buffer))
}

// CutCallHeader decodes the start of payload. request is empty if that is malformed.
func CutCallHeader(payload []byte) (expiry CacheTime, request []byte) {
	decoder := codec.NewDecoder(payload)
	expiry = readCacheTime(&decoder)
	decoder.SkipFields()
	return expiry, decoder.GetRemaining()
}

// AppendTo appends the encoding of r. The Raft log stores it, so a change needs a cluster version.
func (r *Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBytes(buffer, r.ID), r.IsFirstAttempt)
	buffer = codec.AppendUint(appendConditions(buffer, r.Conditions), len(r.Writes))
	for i := range r.Writes {
		write := &r.Writes[i]
		buffer = codec.AppendBool(codec.AppendBytes(buffer, write.Key), write.IsDelete)
		if !write.IsDelete {
			buffer = codec.AppendBytes(buffer, write.Value)
		}
	}
	return buffer
}

// Decode replaces the content of r and reuses its slices. The ID, keys and values alias payload.
func (r *Request) Decode(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	r.ID, r.IsFirstAttempt = decoder.ReadBytes(), decoder.ReadBool()
	r.Conditions, r.Writes = readConditions(&decoder, r.Conditions[:0]), r.Writes[:0]
	for count := decoder.ReadBoundedUint(keyspace.MaxBatchKeys); count > 0 && !decoder.IsMalformed(); count-- {
		write := Write{Key: decoder.ReadBytes(), IsDelete: decoder.ReadBool()}
		if !write.IsDelete {
			write.Value = decoder.ReadBytes()
		}
		r.Writes = append(r.Writes, write)
	}
	return decoder.Finish()
}

// DecodeID returns the ID of an encoded Request, or nil if that is malformed.
func DecodeID(payload []byte) []byte {
	decoder := codec.NewDecoder(payload)
	return decoder.ReadBytes()
}

// DecodeHeader returns the fields ID and IsFirstAttempt of an encoded Request.
func DecodeHeader(payload []byte) (id []byte, isFirstAttempt bool) {
	decoder := codec.NewDecoder(payload)
	return decoder.ReadBytes(), decoder.ReadBool()
}

// AppendTo appends the encoding of r.
func (r *Result) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.Outcome), r.Index), r.DeletedCount)
	buffer = codec.AppendBytes(appendConditions(buffer, r.Conflicts), r.Reason)
	// The source stores only results that end here.
	if r.Code == CodeNone && r.CacheTime == (CacheTime{}) {
		return buffer
	}
	return codec.EndFields(r.CacheTime.appendTo(codec.AppendUint(buffer, r.Code)))
}

// Decode replaces the content of r, which keeps no reference to payload. An Outcome of a later release becomes
// OutcomeUnknown, and its Code is kept.
func (r *Result) Decode(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	*r = Result{
		Outcome:      Outcome(decoder.ReadBoundedUint(math.MaxUint8)),
		Index:        freshness.ReadIndex(&decoder),
		DeletedCount: int(decoder.ReadBoundedUint(keyspace.MaxBatchKeys)),
		Conflicts:    readConditions(&decoder, nil),
		Reason:       decoder.ReadString(),
	}
	if len(decoder.GetRemaining()) > 0 {
		r.Code, r.CacheTime = Code(decoder.ReadBoundedUint(math.MaxUint8)), readCacheTime(&decoder)
		decoder.SkipFields()
	}
	if r.Outcome > OutcomeInvalid {
		r.Outcome = OutcomeUnknown
	}
	for i := range r.Conflicts {
		r.Conflicts[i].Key = append([]byte{}, r.Conflicts[i].Key...)
	}
	return decoder.Finish()
}

func appendConditions(buffer []byte, conditions []Condition) []byte {
	buffer = codec.AppendUint(buffer, len(conditions))
	for _, condition := range conditions {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, condition.Key), condition.Version)
	}
	return buffer
}

func readConditions(decoder *codec.Decoder, conditions []Condition) []Condition {
	for count := decoder.ReadBoundedUint(keyspace.MaxBatchKeys); count > 0 && !decoder.IsMalformed(); count-- {
		conditions = append(conditions, Condition{Key: decoder.ReadBytes(), Version: freshness.ReadIndex(decoder)})
	}
	return conditions
}
