package httpapi

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/betterfield/freshpath/internal/keyspace"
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

func decodeStrictly(data []byte, document any) error {
	decoder := newStrictDecoder(data)
	if err := decoder.Decode(document); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("text follows the object")
	}
	return nil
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
