package keyformat

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A ? is a column or a placeholder. Each expected character is a Format: * is Opaque, and = is Plain.
func TestAlignPattern(t *testing.T) {
	for _, test := range []struct {
		mapping, pattern, expected string
		hasSameEnd                 bool
	}{
		{"t:{?}:?", "t:{?}:?", "}=", true},
		{"t:{?}:?", "t:?", "*", false},
		{"t:{?}:?", "t:{s?}:0", "}", false},
		{"t:?", "t:{?}:?", "==", true},
		{"t:{?}:?:?", "t:{?}:?", "}*", false},
		{"t:?:?:?", "t:?:?", "**", false},
		{"t:{?}:sku?", "t:{?}:?", "}*", false},
		{"t:{?}:(?)", "t:{s}:(?)", "=", true},
		{"t:{?}:{?}", "t:{?}", "*", false},
	} {
		layout := Layout{Literals: strings.Split(test.mapping, "?")}
		for i := range len(layout.Literals) - 1 {
			layout.Parts = append(layout.Parts, Part{Format: FindMappingFormat(layout.Literals, i)})
		}
		parts, hasSameEnd := layout.AlignPattern(strings.Split(test.pattern, "?"))
		var formats []byte
		for _, part := range parts {
			formats = append(formats, byte(part.Format))
		}
		require.Equal(t, test.expected, strings.NewReplacer("\x00", "*", "\x01", "=").Replace(string(formats)), test)
		require.Equal(t, test.hasSameEnd, hasSameEnd, test)
	}
}

func TestAlignPlaceholdersKeepsEachPartOfAlignPattern(t *testing.T) {
	patterns := []string{"t:"}
	for i := 0; len(patterns[i]) < len("t:")+5; i++ {
		for _, character := range "?:{}" {
			patterns = append(patterns, patterns[i]+string(character))
		}
	}
	for _, mapping := range []string{"t:", "t:?", "t:{?}", "t:??", "t:{?}:?", "t:?:{?}", "t:{?}:?:?", "t:{?:?}:?"} {
		layout := Layout{Literals: strings.Split(mapping, "?")}
		for i := range len(layout.Literals) - 1 {
			layout.Parts = append(layout.Parts, Part{Format: Format('a' + i)})
		}
		for _, pattern := range patterns {
			expected, _ := layout.AlignPattern(strings.Split(pattern, "?"))
			for i, actual := range layout.AlignPlaceholders(strings.Split(pattern, "?"), true).Parts {
				if expected[i].Format != Opaque {
					require.Equal(t, expected[i], actual, "mapping=%s pattern=%s", mapping, pattern)
				}
			}
		}
	}
}
