package lookup

import (
	"time"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/codec"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/keyspace"
)

// Durations in an answer are rounded so that they only ever understate freshness.
const (
	ageUnit   = 100 * time.Microsecond
	limitUnit = time.Millisecond
	// unknownAgeCode stands for freshness.UnknownAge. A known age is at least one ageUnit.
	unknownAgeCode = 0
)

// AppendRequest encodes the options of b and the items at itemIndexes.
func (b *Batch) AppendRequest(buffer []byte, itemIndexes []int) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.Budget), b.Reserve)
	buffer = codec.AppendBool(codec.AppendBool(buffer, b.RequiresFresh), b.IsForwarded)
	buffer = codec.AppendUint(codec.AppendBytes(buffer, b.Definition), len(itemIndexes))
	for _, i := range itemIndexes {
		buffer = codec.AppendBytes(codec.AppendUint(buffer, b.Items[i].Floor), b.Items[i].Key)
	}
	return buffer
}

// DecodeRequest replaces the content of b. Its keys alias payload.
func (b *Batch) DecodeRequest(payload []byte) error {
	b.Reset()
	decoder := codec.NewDecoder(payload)
	b.Budget, b.Reserve = decoder.ReadDuration(), decoder.ReadDuration()
	b.RequiresFresh, b.IsForwarded = decoder.ReadBool(), decoder.ReadBool()
	b.Definition = decoder.ReadString()
	keyCount := decoder.ReadBoundedUint(keyspace.MaxBatchKeys)
	for i := uint64(0); i < keyCount && !decoder.IsMalformed(); i++ {
		floor := readIndex(&decoder)
		b.AddKey(decoder.ReadBytes(), floor)
	}
	return decoder.Finish()
}

// RetainKeys copies the keys into Storage, so that b outlives the memory that they aliased.
func (b *Batch) RetainKeys() {
	for i := range b.Items {
		b.Items[i].Key = b.CopyBytes(b.Items[i].Key)
	}
}

// AppendResponse encodes every answer with its age at now. held is the time from a reading taken
// after the request arrived until now; zero is always safe.
func (b *Batch) AppendResponse(buffer []byte, now clock.Time, held time.Duration) []byte {
	buffer = codec.AppendUint(buffer, max(0, held))
	for i := range b.Items {
		answer := &b.Items[i].Answer
		buffer = append(buffer, byte(answer.State))
		if answer.State != StateAnswered {
			buffer = codec.AppendBytes(buffer, answer.Reason)
			continue
		}
		ageCode := time.Duration(unknownAgeCode)
		if answer.Moment != freshness.UnknownMoment {
			ageCode = answer.Moment.ComputeAge(now)/ageUnit + 1
		}
		buffer = codec.AppendUint(codec.AppendUint(buffer, answer.AsOf), answer.Version)
		buffer = codec.AppendUint(buffer, ageCode)
		buffer = codec.AppendUint(codec.AppendUint(buffer, answer.Limits.Budget/limitUnit), answer.Limits.MaxStale/limitUnit)
		buffer = codec.AppendBytes(buffer, answer.Value)
	}
	return buffer
}

// DecodeResponse passes the answers to a request of answerCount keys, sent at sentAt, to visit.
// Their values alias payload. visit sees no answer at or after a malformed one.
func DecodeResponse(payload []byte, answerCount int, sentAt clock.Time, visit func(position int, answer Answer)) error {
	decoder := codec.NewDecoder(payload)
	held := decoder.ReadDuration()
	for position := range answerCount {
		answer := Answer{State: State(decoder.ReadBoundedUint(uint64(StateInvalid)))}
		if answer.State == StateAnswered {
			answer.AsOf, answer.Version = readIndex(&decoder), readIndex(&decoder)
			answer.Found = answer.Version != 0
			if age := readDuration(&decoder, ageUnit); age != unknownAgeCode {
				answer.Moment = freshness.ConvertAge(sentAt, held, age)
			}
			answer.Limits.Budget, answer.Limits.MaxStale = readDuration(&decoder, limitUnit), readDuration(&decoder, limitUnit)
			if value := decoder.ReadBytes(); answer.Found {
				answer.Value = value
			}
		} else {
			answer.Reason = decoder.ReadString()
		}
		if decoder.IsMalformed() || answer.State == StatePending || answer.Version > answer.AsOf {
			return codec.ErrMalformed
		}
		visit(position, answer)
	}
	return decoder.Finish()
}

func readIndex(decoder *codec.Decoder) freshness.CommitIndex {
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
}

func readDuration(decoder *codec.Decoder, unit time.Duration) time.Duration {
	return time.Duration(decoder.ReadBoundedUint(uint64(freshness.UnknownAge/unit))) * unit
}
