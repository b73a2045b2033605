package lookup

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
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
	// flagFound says that a version and a value follow, and not the start of an absence.
	flagFound      = 32
	flagNewThrough = 64
	allFlags       = 127
	// A refusal has its Code in place of the flags, and with flagRefusesRest stands for every remaining key.
	codeShift       = 2
	flagRefusesRest = 64
)

// AppendRequest encodes the options of b and the items at itemIndexes.
func (b *Batch) AppendRequest(buffer []byte, itemIndexes []int) []byte {
	buffer = b.appendHeader(buffer, len(itemIndexes))
	var floor freshness.CommitIndex
	var id DefinitionID
	for _, i := range itemIndexes {
		// The exclusive or with the previous value is one byte for the keys of one table.
		item := &b.Items[i]
		buffer = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, item.Floor^floor), item.DefinitionID^id), item.Key)
		floor, id = item.Floor, item.DefinitionID
	}
	return buffer
}

// AppendUniformRequest is Batch.AppendRequest for keys that have one floor and one id.
func AppendUniformRequest(buffer []byte, header RequestHeader, keys []string, floor freshness.CommitIndex, id DefinitionID) []byte {
	buffer = header.appendHeader(buffer, len(keys))
	for _, key := range keys {
		buffer, floor, id = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, floor), id), key), 0, 0
	}
	return buffer
}

// ReadKeys adds the keys that follow a RequestHeader. They alias the decoder's input.
func (b *Batch) ReadKeys(decoder *codec.Decoder, keyCount int) {
	var floor freshness.CommitIndex
	var id DefinitionID
	for i := 0; i < keyCount && !decoder.IsMalformed(); i++ {
		if !decoder.SkipZeroPair() {
			floor ^= readIndex(decoder)
			id ^= DefinitionID(decoder.ReadUint())
		}
		b.AddKey(decoder.ReadBytes(), floor)
		b.Items[len(b.Items)-1].DefinitionID = id
	}
}

// DecodeRequest replaces the content of b. Its keys alias payload.
func (b *Batch) DecodeRequest(payload []byte) error {
	b.Reset()
	decoder := codec.NewDecoder(payload)
	header, keyCount := ReadRequestHeader(&decoder)
	b.RequestHeader = header
	b.ReadKeys(&decoder, keyCount)
	return decoder.Finish()
}

// RetainKeys copies the keys into the Arena, so that b outlives the memory that they aliased.
func (b *Batch) RetainKeys() {
	for i := range b.Items {
		b.Items[i].Key = b.Arena.CopyBytes(b.Items[i].Key)
	}
}

// AppendResponse encodes every answer with its age at now. held is the time from a reading taken
// after the request arrived until now; zero is always safe.
func (b *Batch) AppendResponse(buffer []byte, now clock.Time, held time.Duration) []byte {
	return AppendAnswers(buffer, b.Items, now, ResponseHeader{Held: held})
}

// AppendAnswers is Batch.AppendResponse for some items.
func AppendAnswers(buffer []byte, items []Item, now clock.Time, header ResponseHeader) []byte {
	buffer = header.appendHeader(buffer, items)
	previous := &noAnswer
	for i := range items {
		answer, flagsIndex := &items[i].Answer, len(buffer)
		buffer = append(buffer, byte(answer.State))
		if answer.State != StateAnswered {
			buffer[flagsIndex] |= byte(answer.Code) << codeShift
			buffer = codec.AppendBytes(buffer, answer.Reason)
			continue
		}
		if answer.AsOf != previous.AsOf {
			buffer[flagsIndex] |= flagNewAsOf
			buffer = codec.AppendUint(buffer, answer.AsOf)
		}
		if answer.ValidThrough != previous.ValidThrough {
			buffer[flagsIndex] |= flagNewThrough
			buffer = codec.AppendUint(buffer, answer.ValidThrough)
		}
		if answer.Moment != previous.Moment {
			ageCode := time.Duration(unknownAgeCode)
			if answer.Moment != freshness.UnknownMoment {
				ageCode = answer.Moment.ComputeAge(now)/ageUnit + 1
			}
			buffer[flagsIndex] |= flagNewAge
			buffer = appendFlagged(buffer, uint64(ageCode), answer.Moment.IsUnverified())
		}
		if answer.Limits != previous.Limits {
			buffer[flagsIndex] |= flagNewLimits
			buffer = codec.AppendUint(codec.AppendUint(buffer, answer.Limits.Budget/limitUnit), answer.Limits.MaxStale/limitUnit)
		}
		if answer.Version != 0 {
			buffer[flagsIndex] |= flagFound
			// A row keeps its version through a reload of its table, during which it was not valid.
			isReloaded := answer.ValidFrom > answer.Version
			if buffer = appendFlagged(buffer, uint64(answer.Version), isReloaded); isReloaded {
				buffer = codec.AppendUint(buffer, answer.ValidFrom)
			}
			buffer = codec.AppendBytes(buffer, answer.Value)
		} else {
			buffer = codec.AppendUint(buffer, answer.ValidFrom)
		}
		previous = answer
	}
	return buffer
}

// appendFlagged appends a value below 2^63, and in its lowest bit whether a rare field follows.
func appendFlagged(buffer []byte, value uint64, hasField bool) []byte {
	if hasField {
		return codec.AppendUint(buffer, value<<1|1)
	}
	return codec.AppendUint(buffer, value<<1)
}

func readFlagged(decoder *codec.Decoder) (value uint64, hasField bool) {
	flagged := decoder.ReadUint()
	return flagged >> 1, flagged&1 != 0
}

// AppendRefusal encodes the response that refuses all keyCount keys, in a size that does not depend on their number.
func AppendRefusal(buffer []byte, keyCount int, code Code, reason string, state NodeState) []byte {
	buffer = AppendAnswers(buffer, nil, 0, ResponseHeader{NodeState: state})
	if keyCount == 0 {
		return buffer
	}
	return codec.AppendBytes(append(buffer, byte(StateRefused)|byte(code)<<codeShift|flagRefusesRest), reason)
}

// noAnswer precedes the first answer of a response.
var noAnswer Answer

// DecodeResponse passes the answers to a request of answerCount keys, sent at sentAt, to visit.
// Their values alias payload. visit sees no answer at or after a malformed one.
func DecodeResponse(payload []byte, answerCount int, sentAt clock.Time, visit func(position int, answer Answer)) error {
	return DecodeMonitoredResponse(payload, answerCount, sentAt, nil, visit)
}

// DecodeMonitoredResponse is DecodeResponse with ages that include the freezes that monitor has detected.
func DecodeMonitoredResponse(
	payload []byte, answerCount int, sentAt clock.Time, monitor *freshness.ClockMonitor, visit func(position int, answer Answer),
) error {
	decoder := codec.NewDecoder(payload)
	header := ReadResponseHeader(&decoder)
	correction := monitor.ObserveReading(header.Reading, sentAt, header.Held)
	answer, reason := Answer{State: StateAnswered, BlockedViews: header.blockedViews}, ""
	for position := range answerCount {
		flags := decoder.ReadBoundedUint(allFlags)
		if state := State(flags & stateMask); state != StateAnswered {
			// The keys of a refused read share their reason.
			if text := decoder.ReadBytes(); string(text) != reason {
				reason = string(text)
			}
			refusal := Answer{State: state, Code: Code(flags &^ flagRefusesRest >> codeShift), Reason: reason}
			if decoder.IsMalformed() || state == StatePending {
				return codec.ErrMalformed
			}
			if refusal.Code >= CodeCount {
				refusal.Code = CodeUnavailable
			}
			visit(position, refusal)
			if flags&flagRefusesRest == 0 {
				continue
			}
			for rest := position + 1; rest < answerCount; rest++ {
				visit(rest, refusal)
			}
			break
		}
		answer.readFields(&decoder, flags, sentAt, header.Held, &correction)
		if decoder.IsMalformed() || answer.ValidFrom > answer.AsOf || answer.Found && answer.Version == 0 {
			return codec.ErrMalformed
		}
		// An answer without an interval is valid at its as-of.
		bounded := answer
		bounded.ValidThrough = max(answer.ValidThrough, answer.AsOf)
		bounded.IsOutdated = header.outdatedThrough != 0 && answer.AsOf <= header.outdatedThrough
		if answer.ValidFrom == 0 {
			bounded.ValidFrom = answer.AsOf
		}
		visit(position, bounded)
	}
	return decoder.Finish()
}

// readFields turns the previous answer of a response into the next.
func (a *Answer) readFields(decoder *codec.Decoder, flags uint64, sentAt clock.Time, held time.Duration, correction *freshness.AgeCorrection) {
	if flags&flagNewAsOf != 0 {
		a.AsOf = readIndex(decoder)
	}
	if flags&flagNewThrough != 0 {
		a.ValidThrough = readIndex(decoder)
	}
	if flags&flagNewAge != 0 {
		a.Moment = freshness.UnknownMoment
		ageCode, isUnverified := readFlagged(decoder)
		if ageCode > uint64(freshness.UnknownAge/ageUnit) {
			decoder.MarkMalformed()
		} else if ageCode != unknownAgeCode {
			a.Moment = freshness.ConvertAge(sentAt, held, correction.CorrectAge(time.Duration(ageCode)*ageUnit))
		}
		if isUnverified {
			a.Moment = a.Moment.MarkUnverified()
		}
	}
	if flags&flagNewLimits != 0 {
		a.Limits.Budget, a.Limits.MaxStale = readDuration(decoder, limitUnit), readDuration(decoder, limitUnit)
	}
	if a.Found = flags&flagFound != 0; !a.Found {
		a.Version, a.ValidFrom, a.Value = 0, readIndex(decoder), nil
		return
	}
	version, isReloaded := readFlagged(decoder)
	if a.Version, a.ValidFrom = freshness.CommitIndex(version), freshness.CommitIndex(version); isReloaded {
		a.ValidFrom = max(a.Version, readIndex(decoder))
	}
	a.Value = decoder.ReadBytes()
}

func readIndex(decoder *codec.Decoder) freshness.CommitIndex {
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
}

func readDuration(decoder *codec.Decoder, unit time.Duration) time.Duration {
	return time.Duration(decoder.ReadBoundedUint(uint64(freshness.UnknownAge/unit))) * unit
}
