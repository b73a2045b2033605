package viewlang

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDecimalExpressionsAreExact(t *testing.T) {
	const row = `{"a": 0.30, "b": 0.100, "max": 9223372036854775807, "big": 9223372036854775808.0, "list": [0.1, 0.2], "text": "1.10", "é": 1}`
	for source, expected := range map[string]string{
		`row.a / row.b`: "3", `0.30 / 0.100`: "3", `row.b + 0.2`: "0.3", `row.b + 0.2 == row.a`: "true", `row.a != 0.3`: "false",
		`row.b * 3 in [0.3]`: "true", `row.list == [0.10, 1 / 5]`: "true", `row.b * 3 <= row.a`: "true", `0 < 0.5 < 1`: "true",
		`1 / 3 * 3`: "1", `2 / 3`: "0.666666666666666667", `-1 / 3e30`: "0", `-row.a`: "-0.3", `row.a % 0.25`: "0.05", `-7 % 2`: "-1",
		`1.1 ** 2`: "1.21", `2 ^ -2`: "0.25", `4 ** 0.5`: "2", `row["é"] + 1_000.000000000000000000001`: "1001.000000000000000000001",
		`row.max + 1`: "9223372036854775808", `row.max + 1 == row.big`: "true", `floor(row.big) == row.big`: "true",
		`-2 - row.max`: "-9223372036854775809", `row.max * 2`: "18446744073709551614",
		`sum(row.list)`: "0.3", `sum(row.list, # * 3)`: "0.9", `sum([])`: "0", `sum(1..3)`: "6", `max(row.list)`: "0.2", `min(1, row.a, .5)`: "0.3",
		`round(1.005 * 100) / 100`: "1.01", `round(-2.5)`: "-3", `round(2.675, 2)`: "2.68", `floor(-row.a)`: "-1", `ceil(row.a)`: "1",
		`int(4.35 * 100)`: "435", `int(-1.5)`: "-1", `abs(-row.a)`: "0.3", `float(row.text) * 3`: "3.3",
		`string(row.b * 3)`: `"0.3"`, `type(row.a)`: `"float"`, `{"x": [row.a * 3]}`: `{"x":[0.9]}`, `row.a > 0 ? 0.5 : 1`: "0.5",
	} {
		_, actual, rowError := evaluateRow(mustParse(t, fmt.Sprintf("%sselect: %q", minimalView, source)), "t:1", row)
		require.Nil(t, rowError, source)
		require.Equal(t, expected, actual, source)
	}
}

func TestArithmeticMatchesRationals(t *testing.T) {
	definition := mustParse(t, minimalView+"select: (row[0] * row[1] - row[2]) / 7 * 7 + row[0]")
	number := rapid.OneOf(rapid.Custom(drawNumber), rapid.Map(rapid.Int64(), func(integer int64) string { return fmt.Sprint(integer) }))
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := number.Draw(t, "a"), number.Draw(t, "b"), number.Draw(t, "c")
		expected := new(big.Rat).Mul(mustParseRatio(t, a), mustParseRatio(t, b))
		expected.Sub(expected, mustParseRatio(t, c)).Add(expected, mustParseRatio(t, a))
		_, actual, rowError := evaluateRow(definition, "t:1", fmt.Sprintf("[%s,%s,%s]", a, b, c))
		require.Nil(t, rowError)
		require.Equal(t, expected.String(), mustParseRatio(t, actual).String())
	})
}
