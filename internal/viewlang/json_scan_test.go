package viewlang

import (
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var scannedRows = []string{
	`{}`, `{"a":1,"b":"0123456789 é","a":-0.5e+3}`, `{ "a" : [1, {"\n":null}, []] ,` + "\n\t" + `"b": {"a": true} }`,
	`{"b":"\u00eF\"\\\/","c":false,"a":10.25E1}`,
}

func requireScanAgrees(t *testing.T, row []byte) (isAccepted bool) {
	names, values := []string{"a", "b"}, make([]jsonValue, 2)
	if isValid := json.Valid(row); IsValidJSON(row) != isValid {
		t.Fatalf("row=%q expected is_valid=%t", row, isValid)
	}
	if !scanMembers(row, names, values) {
		return false
	}
	for i, name := range names {
		if expected, _ := extractField(string(row), name); expected != values[i] || !json.Valid(row) {
			t.Fatalf("row=%q name=%s actual=%v expected=%v", row, name, values[i], expected)
		}
	}
	return true
}

func FuzzScanAgreesWithLibrary(f *testing.F) {
	for _, row := range scannedRows {
		f.Add([]byte(row))
	}
	f.Fuzz(func(t *testing.T, row []byte) { requireScanAgrees(t, row) })
}

func TestScanAgreesWithLibraryAfterEachEdit(t *testing.T) {
	for _, row := range scannedRows {
		require.True(t, requireScanAgrees(t, []byte(row)), row)
		for offset := range len(row) {
			requireScanAgrees(t, []byte(row[:offset]))
			requireScanAgrees(t, []byte(row[:offset]+row[offset+1:]))
			for character := range 256 {
				inserted := row[:offset] + string([]byte{byte(character)})
				requireScanAgrees(t, []byte(inserted+row[offset:]))
				requireScanAgrees(t, []byte(inserted+row[offset+1:]))
			}
		}
	}
}

// A number with a ratio never takes the int64 paths.
func TestSmallNumbersEqualTheirRatios(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var ranks ranker
	var smallSum, ratioSum, term Decimal
	for range 20_000 {
		text := "-"[:random.IntN(2)] + strconv.FormatUint(random.Uint64()>>random.IntN(64), 10)
		if digitCount := random.IntN(9); digitCount > 1 {
			text += "." + strconv.Itoa(1e9 + random.IntN(1e9))[1:digitCount]
		}
		ratio, _ := new(big.Rat).SetString(text)
		small, large := jsonValue{kind: jsonNumber, text: text}, jsonValue{kind: jsonNumber, ratio: ratio}
		actual, _ := ranks.appendRank(nil, small, rankOrder{valueType: numberType})
		expected, _ := ranks.appendRank(nil, large, rankOrder{valueType: numberType})
		require.Equal(t, expected, actual, text)

		if random.IntN(8) == 0 {
			smallSum.DecodeBinary(nil)
			ratioSum.DecodeBinary(nil)
		}
		isNegated := random.IntN(2) == 0
		for sum, number := range map[*Decimal]jsonValue{&smallSum: small, &ratioSum: large} {
			require.NoError(t, term.setNumber(number))
			term.DecodeBinary(term.AppendBinary(nil))
			sum.Add(&term, isNegated)
			sum.DecodeBinary(sum.AppendBinary(nil))
		}
		require.Equal(t, string(ratioSum.AppendJSON(nil)), string(smallSum.AppendJSON(nil)), text)
	}
}
