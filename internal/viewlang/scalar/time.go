package scalar

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"
)

// time.Parse lacks years above 9999, " BC", the infinities and 24:00, all of which PostgreSQL outputs.

const (
	microsecondsPerSecond = 1_000_000
	secondsPerDay         = 24 * 60 * 60
	microsecondsPerDay    = secondsPerDay * microsecondsPerSecond
	maxYear               = 5_874_897
	maxZoneHours          = 15
)

// scanner consumes text, and records whether it was as expected.
type scanner struct {
	text      string
	hasFailed bool
}

func (s *scanner) require(condition bool) { s.hasFailed = s.hasFailed || !condition }

func (s *scanner) isComplete() bool { return !s.hasFailed && s.text == "" }

func (s *scanner) skipByte(character byte) bool {
	isFound := s.text != "" && s.text[0] == character
	if isFound {
		s.text = s.text[1:]
	}
	return isFound
}

func (s *scanner) readDigits() (number int64, digitCount int) {
	for ; digitCount < len(s.text) && s.text[digitCount]-'0' <= 9; digitCount++ {
		number = number*10 + int64(s.text[digitCount]-'0')
	}
	s.text = s.text[digitCount:]
	return number, digitCount
}

// readField reads one or two digits.
func (s *scanner) readField(maximum int64) int64 {
	number, digitCount := s.readDigits()
	s.require(1 <= digitCount && digitCount <= 2 && number <= maximum)
	return number
}

func (s *scanner) readDate(isBeforeChrist bool) (days int64) {
	year, digitCount := s.readDigits()
	s.require(4 <= digitCount && digitCount <= 7 && 1 <= year && year <= maxYear && s.skipByte('-'))
	month := time.Month(s.readField(12))
	s.require(s.skipByte('-'))
	if isBeforeChrist {
		year = 1 - year
	}
	midnight := time.Date(int(year), month, int(s.readField(31)), 0, 0, 0, 0, time.UTC)
	s.require(midnight.Month() == month)
	return midnight.Unix() / secondsPerDay
}

// readClock rounds nanoseconds as PostgreSQL does.
func (s *scanner) readClock() (microseconds int64) {
	hours := s.readField(24)
	s.require(s.skipByte(':'))
	seconds := (hours*60 + s.readField(59)) * 60
	if s.skipByte(':') {
		if seconds += s.readField(59); s.skipByte('.') {
			fraction, digitCount := s.readDigits()
			s.require(1 <= digitCount && digitCount <= 9)
			microseconds = int64(math.RoundToEven(float64(fraction) / math.Pow10(digitCount) * microsecondsPerSecond))
		}
	}
	microseconds += seconds * microsecondsPerSecond
	s.require(microseconds <= microsecondsPerDay)
	return microseconds
}

// readZone takes an omitted zone as UTC.
func (s *scanner) readZone() (secondsWest int64) {
	if s.text == "" || s.skipByte('Z') {
		return 0
	}
	s.skipByte(' ')
	sign := int64(1)
	if !s.skipByte('-') {
		sign = -1
		s.require(s.skipByte('+'))
	}
	if len(s.text) == len("hhmm") && !strings.Contains(s.text, ":") {
		s.text = s.text[:2] + ":" + s.text[2:]
	}
	seconds := s.readField(maxZoneHours) * 3600
	for unit := int64(60); unit > 0 && s.skipByte(':'); unit /= 60 {
		seconds += s.readField(59) * unit
	}
	return sign * seconds
}

func parseTime(dataType Type, text string) (Value, bool) {
	s := scanner{text: text}
	value := Value{dataType: dataType, high: s.readClock()}
	if dataType == TimeTZ {
		value.low = s.readZone()
		value.high += value.low * microsecondsPerSecond
	}
	return value, s.isComplete()
}

func parseTimestamp(dataType Type, text string) (Value, bool) {
	switch text {
	case "infinity":
		return Value{dataType: dataType, high: math.MaxInt64}, true
	case "-infinity":
		return Value{dataType: dataType, high: math.MinInt64}, true
	}
	text, isBeforeChrist := strings.CutSuffix(text, " BC")
	s := scanner{text: text}
	// microseconds counts from the previous midnight, so that no zone makes it negative.
	days, microseconds := s.readDate(isBeforeChrist)-1, int64(microsecondsPerDay)
	if dataType != Date && (s.skipByte('T') || s.skipByte(' ')) {
		if microseconds += s.readClock(); dataType == TimestampTZ {
			microseconds += s.readZone() * microsecondsPerSecond
		}
	}
	days += microseconds / microsecondsPerDay
	return Value{dataType: dataType, high: days, low: microseconds % microsecondsPerDay}, s.isComplete()
}

func (v Value) appendTime(buffer []byte) []byte {
	if buffer = appendClock(buffer, v.high-v.low*microsecondsPerSecond); v.dataType == Time {
		return buffer
	}
	sign, seconds := byte('+'), -v.low
	if seconds < 0 {
		sign, seconds = '-', v.low
	}
	if buffer = appendField(append(buffer, sign), seconds/3600); seconds%3600 != 0 {
		buffer = appendField(append(buffer, ':'), seconds/60%60)
	}
	if seconds%60 != 0 {
		buffer = appendField(append(buffer, ':'), seconds%60)
	}
	return buffer
}

func (v Value) appendTimestamp(buffer []byte, isColumnText bool) []byte {
	switch v.high {
	case math.MaxInt64:
		return append(buffer, "infinity"...)
	case math.MinInt64:
		return append(buffer, "-infinity"...)
	}
	year, month, day := time.Unix(v.high*secondsPerDay, 0).UTC().Date()
	separator, zone, era := byte('T'), "+00:00", ""
	if isColumnText {
		separator, zone = ' ', "+00"
	}
	if year < 1 {
		year, era = 1-year, " BC"
	}
	for limit := 1000; limit > year; limit /= 10 {
		buffer = append(buffer, '0')
	}
	buffer = appendField(append(strconv.AppendInt(buffer, int64(year), 10), '-'), int64(month))
	if buffer = appendField(append(buffer, '-'), int64(day)); v.dataType != Date {
		buffer = appendClock(append(buffer, separator), v.low)
	}
	if v.dataType == TimestampTZ {
		buffer = append(buffer, zone...)
	}
	return append(buffer, era...)
}

func appendClock(buffer []byte, microseconds int64) []byte {
	seconds, fraction := microseconds/microsecondsPerSecond, microseconds%microsecondsPerSecond
	buffer = appendField(append(appendField(buffer, seconds/3600), ':'), seconds/60%60)
	if buffer = appendField(append(buffer, ':'), seconds%60); fraction == 0 {
		return buffer
	}
	buffer = appendField(appendField(append(buffer, '.'), fraction/10_000), fraction/100%100)
	return bytes.TrimRight(appendField(buffer, fraction%100), "0")
}

func appendField(buffer []byte, number int64) []byte {
	return append(buffer, byte('0'+number/10), byte('0'+number%10))
}
