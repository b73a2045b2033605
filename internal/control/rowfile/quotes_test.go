package rowfile

import (
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatFeed returns a file without quoting that has a row for each of titles, and those rows for valueColumn.
func formatFeed(separator, valueColumn string, titles ...string) (content string, rows []string) {
	content = strings.Join([]string{"key", "title", "cents\n"}, separator)
	for i, title := range titles {
		key, cents := fmt.Sprint("k", i), fmt.Sprint(100+i)
		content += strings.Join([]string{key, title, cents + "\n"}, separator)
		rows = append(rows, key+"="+map[string]string{"title": title, "cents": cents}[valueColumn])
	}
	return content, rows
}

func TestFeedWithoutQuotingKeepsItsQuotes(t *testing.T) {
	for _, titles := range [][]string{
		{`Pizza 12"`, "Milk"}, {`12" x 8" tray`}, {`"Best" pizza`, "Milk"}, {`"Harvest blend`, "Milk"}, {`{"a":1}`},
		{`"Harvest blend`, "Rye", `12" pizza`},
	} {
		for _, separator := range separators {
			for _, valueColumn := range []string{"title", "cents"} {
				content, expected := formatFeed(string(separator), valueColumn, titles...)
				rows, err := describeRows(content, Options{ValueColumn: valueColumn})
				require.NoError(t, err, content)
				require.Equal(t, expected, rows, content)
			}
		}
	}
}

func TestQuotedSeparatorBesideAnInchMark(t *testing.T) {
	rows, err := describeRows("key,value\na,\"Tea, green\"\nb,Pizza 12\"\n", Options{})
	require.NoError(t, err)
	require.Equal(t, []string{"a=Tea, green", `b=Pizza 12"`}, rows)
}

func TestAmbiguousQuotesAreNamedByLine(t *testing.T) {
	const joined = "line 2: a field starts with a quote, and the next one ends a field on line 4"
	for _, test := range []struct {
		titles       []string
		expectedText string
	}{
		{[]string{`"Harvest blend`, "Rye", `Pizza 12"`, "Milk"}, joined},
		{[]string{`"Harvest blend`, "Rye\tdamaged", `Pizza 12"`}, joined},
		{[]string{`"Harvest blend`, "Rye", `Pizza 12"`, "\"Tea\tgreen\""}, joined},
		{[]string{`"Harvest blend`, "Rye", `Pizza 12"`, `Pizza 14"`}, joined},
		{[]string{`Pizza 12"`, `"Organic"`}, "line 3: the quotes of `\"Organic\"` can enclose it"},
		{[]string{"Milk", `"Harvest bl`}, "line 3: the quote of `\"Harvest bl` is text, or the file is truncated"},
	} {
		content, _ := formatFeed("\t", "title", test.titles...)
		_, err := describeRows(content, Options{ValueColumn: "title"})
		require.ErrorContains(t, err, test.expectedText, content)
	}
	content, literalRows := formatFeed("\t", "cents", `"Harvest blend`, "Rye", `Pizza 12"`)
	for rule, expected := range map[QuoteRule][]string{QuotesLiteral: literalRows, QuotesEnclose: {"k0=102"}} {
		rows, err := describeRows(content, Options{ValueColumn: "cents", Quotes: rule})
		require.NoError(t, err)
		require.Equal(t, expected, rows)
	}
}

func generateTitles(random *rand.Rand, titleCount int, words ...string) []string {
	titles := make([]string, titleCount)
	for i := range titles {
		for range 1 + random.IntN(4) {
			titles[i] += words[random.IntN(len(words))]
		}
	}
	return titles
}

func TestRandomFeedsLoseNoRow(t *testing.T) {
	const fileCount = 5000
	random, ambiguousCount := rand.New(rand.NewPCG(1, 2)), 0
	for range fileCount {
		content, expected := formatFeed("\t", "cents", generateTitles(random, 1+random.IntN(8), "tea", "12", ", ", `"`)...)
		if rows, err := describeRows(content, Options{ValueColumn: "cents"}); err != nil {
			require.ErrorContains(t, err, "--quotes literal")
			ambiguousCount++
			rows, err = describeRows(content, Options{ValueColumn: "cents", Quotes: QuotesEnclose})
			require.NoError(t, err, content)
			require.NotContains(t, fmt.Sprint(rows), "line ", "a refused file must have a second valid reading")
			require.Less(t, len(rows), len(expected), content)
		} else {
			require.Equal(t, expected, rows, content)
		}
	}
	t.Logf("ambiguous_count=%d", ambiguousCount)
}

func TestRandomSpreadsheetExportsAreExact(t *testing.T) {
	const fileCount = 5000
	random, ambiguousCount := rand.New(rand.NewPCG(3, 4)), 0
	for range fileCount {
		records, expected := [][]string{{"key", "value", "cents"}}, []string(nil)
		for i, title := range generateTitles(random, 1+random.IntN(8), "tea", "12", ",", `"`, "\n") {
			records, expected = append(records, []string{fmt.Sprint(i), title, "1"}), append(expected, fmt.Sprint(i, "=", title))
		}
		var content strings.Builder
		require.NoError(t, csv.NewWriter(&content).WriteAll(records))
		if rows, err := describeRows(content.String(), Options{Spaces: SpacesKeep}); err != nil {
			require.ErrorContains(t, err, "one row or several")
			ambiguousCount++
		} else {
			require.Equal(t, expected, rows, content.String())
		}
	}
	t.Logf("ambiguous_count=%d", ambiguousCount)
	require.Less(t, ambiguousCount, fileCount/20)
}

func TestConcatenatedFilesGiveOnlyTheirRows(t *testing.T) {
	for _, part := range []string{
		"key,value\n%s,1\n", "\ufeffkey,value\r\n%s,1\r\n", "\ufeff\"Key\";\"Value\";\n\"%s\";1;\n",
		"Prices,\n,\nkey,value\n%s,1\n", "\ufeffsep=;\n\"Prices\" of May\nkey;value\n%s;1\n",
		"\ufeff{\"key\":\"%s\",\"value\":1}\n",
	} {
		var options Options
		if strings.Contains(part, "{") {
			options.Format = FormatJSONLines
		}
		rows, err := describeRows(fmt.Sprintf(part+part, "a", "b"), options)
		require.NoError(t, err, part)
		require.Equal(t, []string{"a=1", "b=1"}, rows, part)
	}
	for content, expectedText := range map[string]string{
		"key,value\na,1\nvalue,key\n":                   "line 3: this header has other columns than that on line 1",
		"Store,1\nkey,value\nStore,2\nkey,value\n":      "line 4: line 3 above this repeated header can be a title",
		"List\nkey,value\na,1List\nkey,value\n":         "line 4: line 3 above this repeated header can be a title",
		"Page 1,\nkey,value\na,1\nPage 2,\nkey,value\n": "line 5: line 4 above this repeated header can be a title",
	} {
		rows, err := describeRows(content, Options{})
		require.NoError(t, err)
		require.Contains(t, rows[len(rows)-1], expectedText)
	}
}
