package httpapi

import (
	"encoding/json"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// FuzzDecodeKeys compares decodeKeys with encoding/json alone, which a leading tab selects.
func FuzzDecodeKeys(f *testing.F) {
	for _, body := range []string{
		`{"keys":["price:a","stock:0123456789"]}`, ` { "keys" : [ "a" , "" ] , "after": 7, "floors": {"prices": 3} } `, `{"keys":["a\"b","\u00e9"]}`,
		`{"keys":["YQ=="],"encoding":"base64"}`, `{"keys":["a"],"KEYS":["b"]}`, `{"keys":["a"],"keys":null}`, `{"keys":["a",]}`, `{"keys":["a"]}}`, `{"keys":["a"],}`, `{"keys":[]}`,
	} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		var expected, actual readRequest
		expectedKeys, expectedErr := expected.decodeKeys([]byte("\t" + body))
		actualKeys, actualErr := actual.decodeKeys([]byte(body))
		require.Equal(t, expectedErr == nil, actualErr == nil, "expected=%v actual=%v", expectedErr, actualErr)
		if actualErr == nil {
			require.Equal(t, expectedKeys, actualKeys)
			require.Equal(t, expected.Encoding == encodingBase64, actual.Encoding == encodingBase64)
			expected.Keys, expected.Encoding = actual.Keys, actual.Encoding
			require.Equal(t, expected, actual)
		}
	})
}

func FuzzAppendValue(f *testing.F) {
	for character := range 256 {
		f.Add([]byte{byte(character)})
		f.Add([]byte{'!', '#', ']', byte(character), ' ', '[', '~', 'a', 'b'})
	}
	f.Add([]byte("\u2028 \ufffd é <b>"))
	f.Fuzz(func(t *testing.T, value []byte) {
		var result resultJSON
		body := append(appendValue([]byte(`{"status":"fresh"`), &lookup.Answer{Found: true, Value: value}, encodingText), '}')
		require.NoError(t, json.Unmarshal(body, &result), "body=%q", body)
		if utf8.Valid(value) {
			require.Equal(t, string(value), *result.Value)
		} else {
			require.Equal(t, resultJSON{Status: "fresh", Found: true, ValueBase64: value}, result)
		}
	})
}

type resultJSON struct {
	Status          string                `json:"status"`
	Path            string                `json:"path"`
	Found           bool                  `json:"found"`
	Value           *string               `json:"value"`
	ValueBase64     []byte                `json:"value_base64"`
	Reason          string                `json:"reason"`
	Version         freshness.CommitIndex `json:"version"`
	AsOf            freshness.CommitIndex `json:"as_of"`
	AgeMilliseconds int64                 `json:"age_ms"`
	TTLMilliseconds int64                 `json:"ttl_ms"`
}

type readReply struct {
	Results []resultJSON `json:"results"`
}

func FuzzAppendBytesField(f *testing.F) {
	for _, seed := range []string{"", "plain", `{"a":"\\"}`, `12345678"1234567\`, "\"\n", "\"é", "\"\xff", "\x7f\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded struct {
			Value  string
			Base64 []byte `json:"value_base64"`
		}
		require.NoError(t, json.Unmarshal(append(appendBytesField([]byte("{"), "value", data), '}'), &decoded))
		require.Equal(t, string(data), decoded.Value+string(decoded.Base64))
	})
}
