package lookup

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Durations in an answer are rounded so that they only ever understate freshness.
const (
	ageUnit   = 100 * time.Microsecond
	limitUnit = time.Millisecond
	// unknownAgeCode stands for freshness.UnknownAge. A known age is at least one ageUnit.
	unknownAgeCode = 0
)

// The first byte of an answer holds its State and these flags. A field whose flag is clear equals that
// of the previous answer, as it does for most keys of one table.
const (
	stateMask     = 3
	flagNewAsOf   = 4
	flagNewAge    = 8
	flagNewLimits = 16
	// flagFound says that a version and a value follow.
	flagFound = 32
	allFlags  = 63
	// flagLacksToken is the only flag of a refusal.
	flagLacksToken = 4
)

// AppendRequest encodes the options of b and the items at itemIndexes.
func (b *Batch) AppendRequest(buffer []byte, itemIndexes []int) []byte {
	buffer = b.GetHeader().appendTo(buffer, len(itemIndexes))
	var floor freshness.CommitIndex
	for _, i := range itemIndexes {
		// The exclusive or with the previous floor is one byte for the keys of one path.
		buffer = codec.AppendBytes(codec.AppendUint(buffer, b.Items[i].Floor^floor), b.Items[i].Key)
		floor = b.Items[i].Floor
	}
	return buffer
}

// AppendUniformRequest is Batch.AppendRequest for keys that have one floor.
func AppendUniformRequest(buffer []byte, keys []string, floor freshness.CommitIndex, budget, reserve time.Duration) []byte {
	buffer = RequestHeader{budget: budget, reserve: reserve}.appendTo(buffer, len(keys))
	for _, key := range keys {
		buffer, floor = codec.AppendBytes(codec.AppendUint(buffer, floor), key), 0
	}
	return buffer
}

// RequestHeader is what a request says before its keys.
type RequestHeader struct {
	budget, reserve            time.Duration
	requiresFresh, isForwarded bool
	definition                 string
}

func (h RequestHeader) appendTo(buffer []byte, keyCount int) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.budget), h.reserve)
	buffer = codec.AppendBool(codec.AppendBool(buffer, h.requiresFresh), h.isForwarded)
	return codec.AppendUint(codec.AppendBytes(buffer, h.definition), keyCount)
}

// ReadRequestHeader decodes the start of a request.
func ReadRequestHeader(decoder *codec.Decoder) (header RequestHeader, keyCount int) {
	header = RequestHeader{budget: decoder.ReadDuration(), reserve: decoder.ReadDuration(), requiresFresh: decoder.ReadBool(), isForwarded: decoder.ReadBool()}
	header.definition = decoder.ReadString()
	return header, int(decoder.ReadBoundedUint(keyspace.MaxBatchKeys))
}

// GetHeader returns the options of b.
func (b *Batch) GetHeader() RequestHeader {
	return RequestHeader{budget: b.Budget, reserve: b.Reserve, requiresFresh: b.RequiresFresh, isForwarded: b.IsForwarded, definition: b.Definition}
}

// SetHeader replaces the options of b.
func (b *Batch) SetHeader(header RequestHeader) {
	b.Budget, b.Reserve, b.RequiresFresh, b.IsForwarded = header.budget, header.reserve, header.requiresFresh, header.isForwarded
	b.Definition = header.definition
}

// ReadKeys adds the keys that follow a RequestHeader. They alias the decoder's input.
func (b *Batch) ReadKeys(decoder *codec.Decoder, keyCount int) {
	var floor freshness.CommitIndex
	for i := 0; i < keyCount && !decoder.IsMalformed(); i++ {
		floor ^= readIndex(decoder)
		b.AddKey(decoder.ReadBytes(), floor)
	}
}

// DecodeRequest replaces the content of b. Its keys alias payload.
func (b *Batch) DecodeRequest(payload []byte) error {
	b.Reset()
	decoder := codec.NewDecoder(payload)
	header, keyCount := ReadRequestHeader(&decoder)
	b.SetHeader(header)
	b.ReadKeys(&decoder, keyCount)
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
	return AppendAnswers(buffer, b.Items, now, held)
}

// AppendAnswers is Batch.AppendResponse for some items.
func AppendAnswers(buffer []byte, items []Item, now clock.Time, held time.Duration) []byte {
	buffer = codec.AppendUint(buffer, max(0, held))
	previous := &noAnswer
	for i := range items {
		answer, flagsIndex := &items[i].Answer, len(buffer)
		buffer = append(buffer, byte(answer.State))
		if answer.State != StateAnswered {
			if answer.LacksToken {
				buffer[flagsIndex] |= flagLacksToken
			}
			buffer = codec.AppendBytes(buffer, answer.Reason)
			continue
		}
		if answer.AsOf != previous.AsOf {
			buffer[flagsIndex] |= flagNewAsOf
			buffer = codec.AppendUint(buffer, answer.AsOf)
		}
		if answer.Moment != previous.Moment {
			ageCode := time.Duration(unknownAgeCode)
			if answer.Moment != freshness.UnknownMoment {
				ageCode = answer.Moment.ComputeAge(now)/ageUnit + 1
			}
			buffer[flagsIndex] |= flagNewAge
			buffer = codec.AppendUint(buffer, ageCode)
		}
		if answer.Limits != previous.Limits {
			buffer[flagsIndex] |= flagNewLimits
			buffer = codec.AppendUint(codec.AppendUint(buffer, answer.Limits.Budget/limitUnit), answer.Limits.MaxStale/limitUnit)
		}
		if answer.Version != 0 {
			buffer[flagsIndex] |= flagFound
			buffer = codec.AppendBytes(codec.AppendUint(buffer, answer.Version), answer.Value)
		}
		previous = answer
	}
	return buffer
}

// noAnswer precedes the first answer of a response.
var noAnswer Answer

// DecodeResponse passes the answers to a request of answerCount keys, sent at sentAt, to visit.
// Their values alias payload. visit sees no answer at or after a malformed one.
func DecodeResponse(payload []byte, answerCount int, sentAt clock.Time, visit func(position int, answer Answer)) error {
	decoder := codec.NewDecoder(payload)
	held := decoder.ReadDuration()
	answer, reason := Answer{State: StateAnswered}, ""
	for position := range answerCount {
		flags := decoder.ReadBoundedUint(allFlags)
		if state := State(flags & stateMask); state != StateAnswered {
			// The keys of a refused read share their reason.
			if text := decoder.ReadBytes(); string(text) != reason {
				reason = string(text)
			}
			if decoder.IsMalformed() || state == StatePending {
				return codec.ErrMalformed
			}
			visit(position, Answer{State: state, LacksToken: flags&flagLacksToken != 0, Reason: reason})
			continue
		}
		answer.readFields(&decoder, flags, sentAt, held)
		if decoder.IsMalformed() || answer.Version > answer.AsOf || answer.Found && answer.Version == 0 {
			return codec.ErrMalformed
		}
		visit(position, answer)
	}
	return decoder.Finish()
}

// readFields turns the previous answer of a response into the next.
func (a *Answer) readFields(decoder *codec.Decoder, flags uint64, sentAt clock.Time, held time.Duration) {
	if flags&flagNewAsOf != 0 {
		a.AsOf = readIndex(decoder)
	}
	if flags&flagNewAge != 0 {
		a.Moment = freshness.UnknownMoment
		if age := readDuration(decoder, ageUnit); age != unknownAgeCode {
			a.Moment = freshness.ConvertAge(sentAt, held, age)
		}
	}
	if flags&flagNewLimits != 0 {
		a.Limits.Budget, a.Limits.MaxStale = readDuration(decoder, limitUnit), readDuration(decoder, limitUnit)
	}
	if a.Found, a.Version, a.Value = flags&flagFound != 0, 0, nil; a.Found {
		a.Version, a.Value = readIndex(decoder), decoder.ReadBytes()
	}
}

func readIndex(decoder *codec.Decoder) freshness.CommitIndex {
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
}

func readDuration(decoder *codec.Decoder, unit time.Duration) time.Duration {
	return time.Duration(decoder.ReadBoundedUint(uint64(freshness.UnknownAge/unit))) * unit
}
