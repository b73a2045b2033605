package commit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseCacheTime(f *testing.F) {
	f.Add("9f3a:1500")
	f.Add("0:-1")
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := ParseCacheTime(text); err == nil {
			parsed, err := ParseCacheTime(expected.String())
			require.NoError(t, err)
			decoded, rest := CutCallHeader(append(AppendCallHeader(nil, expected), text...))
			require.Equal(t, []any{expected, expected, text}, []any{parsed, decoded, string(rest)})
		}
	})
}
