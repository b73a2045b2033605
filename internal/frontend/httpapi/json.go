package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// encoding says how the keys and values of a JSON request and its reply are written.
type encoding string

const (
	encodingText   encoding = "text"
	encodingBase64 encoding = "base64"
)

func (e encoding) decodeBytes(field, text string) ([]byte, error) {
	switch e {
	case "", encodingText:
		return []byte(text), nil
	case encodingBase64:
		decoded, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("%s=%.80q: %w", field, text, err)
		}
		return decoded, nil
	default:
		return nil, fmt.Errorf("encoding=%.40q: expected %q or %q", string(e), encodingText, encodingBase64)
	}
}

func (e encoding) encodeBytes(data []byte) string {
	if e == encodingBase64 {
		return base64.StdEncoding.EncodeToString(data)
	}
	return string(data)
}

func newStrictDecoder(data []byte) *json.Decoder {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder
}

// decodeStrictly rejects unknown and repeated fields, because a floor or condition must not be ignored.
func decodeStrictly(data []byte, document any) error {
	decoder := newStrictDecoder(data)
	if err := decoder.Decode(document); err != nil {
		return fmt.Errorf("invalid JSON body: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("invalid JSON body: text follows the object")
	}
	return checkRepeatedNames(gjson.ParseBytes(data), true)
}

// checkRepeatedNames requires a decoded request or a part of one. encoding/json keeps the last value of a name, and
// matches the fields of a struct, which is the request or an element of one of its arrays, in any letter case.
func checkRepeatedNames(value gjson.Result, isStruct bool) error {
	isArray, names := value.IsArray(), map[string]bool{}
	for key, member := range value.ForEach {
		name := key.Str
		if isStruct {
			name = strings.ToLower(strings.ToUpper(name))
		}
		if names[name] {
			return fmt.Errorf("invalid JSON body: name=%.80q appears twice in one object", key.Str)
		} else if !isArray {
			names[name] = true
		}
		if member.Type == gjson.JSON {
			if err := checkRepeatedNames(member, isArray); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSpecialBytes marks the top bit of the first byte of word that is not ASCII or needs an escape in a JSON string,
// and of no earlier one. Subtracting from a byte sets its top bit if it was smaller.
func findSpecialBytes(word uint64) uint64 {
	const ones, topBits = 0x01010101_01010101, 0x80808080_80808080
	return (word | (word - ' '*ones) | ((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones)) & topBits
}

// countPlainBytes returns the length of the start of text that a JSON string holds without escapes, and that is ASCII.
func countPlainBytes(text []byte) (count int) {
	for ; count+8 <= len(text); count += 8 {
		if flags := findSpecialBytes(binary.LittleEndian.Uint64(text[count:])); flags != 0 {
			return count + bits.TrailingZeros64(flags)/8
		}
	}
	for count < len(text) && byte(findSpecialBytes(uint64(text[count]))) == 0 {
		count++
	}
	return count
}

func isPlainText(text []byte) bool { return countPlainBytes(text) == len(text) }

// appendBytesField appends the member name, which is null beside name_base64 unless data is UTF-8. The quotes of a
// value that is itself JSON take a third of the time of gjson.AppendJSONString here.
func appendBytesField(body []byte, name string, data []byte) []byte {
	body = append(append(append(body, '"'), name...), `":"`...)
	start := len(body) - len(`"`)
	for remaining := data; ; {
		count := countPlainBytes(remaining)
		if body = append(body, remaining[:count]...); count == len(remaining) {
			return append(body, '"')
		} else if remaining[count] != '"' && remaining[count] != '\\' {
			break
		}
		body, remaining = append(body, '\\', remaining[count]), remaining[count+1:]
	}
	if utf8.Valid(data) {
		return gjson.AppendJSONString(body[:start], string(data))
	}
	body = append(append(append(body[:start], `null,"`...), name...), `_base64":"`...)
	return append(base64.StdEncoding.AppendEncode(body, data), '"')
}

// cutPlainKeys splits a body that starts with the field keys, if all of them are plain text. rest
// follows the array, and is not checked.
func cutPlainKeys(body []byte) (keys [][]byte, rest []byte, isPlain bool) {
	rest = body
	cutToken := func(token string) (isFound bool) {
		for len(rest) > 0 && (rest[0] == ' ' || rest[0] == '\n') {
			rest = rest[1:]
		}
		if isFound = len(rest) >= len(token) && string(rest[:len(token)]) == token; isFound {
			rest = rest[len(token):]
		}
		return isFound
	}
	if !cutToken("{") || !cutToken(`"keys"`) || !cutToken(":") || !cutToken("[") {
		return nil, nil, false
	}
	keys = make([][]byte, 0, min(bytes.Count(rest, []byte(`"`))/2, keyspace.MaxBatchKeys))
	for len(keys) < keyspace.MaxBatchKeys && cutToken(`"`) {
		length := bytes.IndexByte(rest, '"')
		if length < 0 || !isPlainText(rest[:length]) {
			break
		}
		keys, rest = append(keys, rest[:length:length]), rest[length+1:]
		if !cutToken(",") {
			isPlain = cutToken("]")
			break
		}
	}
	return keys, rest, isPlain
}

// boundedList is a JSON array whose length is checked before its elements take memory.
type boundedList[T any] []T

func (l *boundedList[T]) UnmarshalJSON(data []byte) error {
	decoder := newStrictDecoder(data)
	if first, err := decoder.Token(); err != nil || first != json.Delim('[') && first != nil {
		return fmt.Errorf("expected an array, got %.40q", data)
	}
	for decoder.More() {
		if len(*l) == keyspace.MaxBatchKeys {
			return fmt.Errorf("an array exceeds the limit of %d elements", keyspace.MaxBatchKeys)
		}
		var element T
		if err := decoder.Decode(&element); err != nil {
			return err
		}
		*l = append(*l, element)
	}
	return nil
}

// floorMap is a JSON object whose length is checked before its members take memory.
type floorMap map[string]freshness.CommitIndex

func (m *floorMap) UnmarshalJSON(data []byte) error {
	nameCount := 0
	for range gjson.ParseBytes(data).ForEach {
		if nameCount++; nameCount > keyspace.MaxBatchKeys {
			return fmt.Errorf("an object exceeds the limit of %d names", keyspace.MaxBatchKeys)
		}
	}
	return json.Unmarshal(data, (*map[string]freshness.CommitIndex)(m))
}
