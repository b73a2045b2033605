package viewlang

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// renderJoinedKey returns the key that the row t:1 of input joins in the table u.
func renderJoinedKey(t *testing.T, input, joined *Schema, placeholder, row string) (joinedKey string) {
	t.Helper()
	body := "from: t:<id>\nkey: v:x\njoin: {j: 'u:<" + placeholder + ">'}"
	definition, _, mistake := compileView(t, body, map[string]*Schema{"t": input, "u": joined})
	require.Empty(t, mistake)
	from := Input{Value: definition.ConvertBaseValue([]byte(row)), Version: 1}
	definition.AcquireEvaluator().Evaluate(nil, []byte("t:1"), from, func(_ int, key []byte) Input {
		joinedKey = string(key)
		return Input{}
	})
	return joinedKey
}

func TestByteaJoinsAsValueAndAsField(t *testing.T) {
	valueTable, fieldTable := buildSchema("t:<integer>", " bytea"), buildSchema("t:<integer>", "digest bytea")
	_, byValue, _ := compileView(t, "from: t:<id>\nkey: v:<row>", map[string]*Schema{"t": valueTable})
	byValue.key.literals[0] = "u:"
	for value, digits := range map[string]string{"\xca\xfe\x00": "cafe00", `"a"`: "226122", `\x00`: "5c783030", "": ""} {
		require.Equal(t, `u:\x`+digits, renderJoinedKey(t, valueTable, buildSchema("u:<bytea>"), "row", value))
		require.Equal(t, "u:"+value, renderJoinedKey(t, fieldTable, byValue, "row.digest", `{"digest":"\\x`+digits+`"}`))
		require.Equal(t, "u:"+value, renderJoinedKey(t, valueTable, byValue, "row", value))
	}
}

func TestDefaultOfPaddedColumnKeepsItsSpellingInKey(t *testing.T) {
	input := buildSchema("t:<integer>", "country character(3)", "other character(3)")
	for _, placeholder := range []string{"row.country ?? 'XX'", "row.other ?? (row.country ?? 'XX')"} {
		body := "from: t:<id>\nkey: v:<" + placeholder + ">"
		for country, expected := range map[string]string{`null`: "XX", `"XX "`: "XX", `"DE "`: "DE "} {
			definition, output, _ := compileView(t, body, map[string]*Schema{"t": input})
			row := `{"country":` + country + `}`
			key, _, rowError := evaluateRow(definition, "t:1", row)
			require.Nil(t, rowError)
			require.Equal(t, "v:"+expected, key)
			require.NoError(t, output.CheckKey([]byte(key)))
			require.Error(t, output.CheckKey([]byte("v:XX ")))
			if output.key.literals[0] = "u:"; country != "null" {
				require.Equal(t, "u:"+expected, renderJoinedKey(t, input, output, "row.country", row))
			}
		}
	}
}

func TestPaddedValueCannotJoinVarcharKey(t *testing.T) {
	fields := []string{"code character(3)", "name character varying"}
	varcharTable := buildSchema("u:<character varying>")
	inputs := map[string]*Schema{"t": buildSchema("t:<character(3)>", fields...), "u": varcharTable}
	for _, placeholder := range []string{"id", "row.code", "row.code ?? 'XX'"} {
		_, _, mistake := compileView(t, "from: t:<id>\nkey: v:x\njoin: {j: \"u:<"+placeholder+">\"}", inputs)
		require.Contains(t, mistake, "apply string()", placeholder)
	}
	input, row := buildSchema("t:<integer>", fields...), `{"code":"DE ","name":"DE  "}`
	require.Equal(t, "u:DE", renderJoinedKey(t, input, varcharTable, "string(row.code)", row))
	require.Equal(t, "u:DE", renderJoinedKey(t, input, buildSchema("u:<text>"), "row.code", row))
	require.Equal(t, "u:DE ", renderJoinedKey(t, input, buildSchema("u:<character(3)>"), "row.name", row))
}
