package rowfile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// describeRows returns "key=value" for each row, and "line N: error" for each bad one.
func describeRows(content string, options Options) (descriptions []string, err error) {
	options.Format, options.KeyTemplate, options.ValueColumn = cmp.Or(options.Format, FormatCSV), cmp.Or(options.KeyTemplate, "$key"), cmp.Or(options.ValueColumn, "value")
	if options.Quotes, err = DetectQuotes(strings.NewReader(content), options); err != nil {
		return nil, err
	}
	err = ReadRows(strings.NewReader(content), options, func(row Row) error {
		if row.Err != nil {
			descriptions = append(descriptions, fmt.Sprintf("line %d: %v", row.Line, row.Err))
		} else {
			descriptions = append(descriptions, string(row.Key)+"="+string(row.Value))
		}
		return nil
	})
	return descriptions, err
}

func TestSavedFormsGiveTheSameRows(t *testing.T) {
	const clean = "key,value\nprice:é,\"1,99\"\nprice:b,2\n"
	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		content string
		options Options
	}{
		"clean":           {content: clean},
		"byte order mark": {content: "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n")},
		"utf-16":          {content: utf16Content},
		"windows-1252":    {strings.ReplaceAll(clean, "é", "\xe9"), Options{Encoding: "windows-1252"}},
		"title and blank": {content: "sep=;\n\"Prices\" of May\n\nNote;VALUE;Key;\nx;1,99;price:é;\n;;;\n\n;2;price:b"},
		"tabs":            {content: "key\tvalue\nprice:é\t1,99\nprice:b\t2\n"},
		"padded":          {content: "key , value\nprice:é , \"1,99\"\nprice:b , 2 \n"},
		"trimmed":         {"key,value\nprice:é,\" 1,99\"\nprice:b,2 \n", Options{Spaces: SpacesTrim}},
		"template":        {"SKU,Unit price\né,\"1,99\"\nb,2\n", Options{KeyTemplate: "price:$sku", ValueColumn: "unit price"}},
		"json lines":      {"{\"Key\":\"price:\\u00e9\",\"value\":\"1,99\"}\r\n \n{\"value\": 2, \"key\": \"price:b\"}", Options{Format: FormatJSONLines}},
	} {
		rows, err := describeRows(test.content, test.options)
		require.NoError(t, err, name)
		require.Equal(t, []string{"price:é=1,99", "price:b=2"}, rows, name)
	}
}

func TestBadRowsAreNamedByLine(t *testing.T) {
	for format, rows := range map[Format]map[string]string{
		FormatCSV: {
			"price:a,1,99": "has no column", "price:a": `"value" is missing`, ",1": "key is empty",
			`price:a,"{"a":1}"`: "double the quotes",
			"price:a,\xe9":      "--encoding", "price:a, 1": "--spaces", `price:a,"1`: "double the quotes",
		},
		FormatJSONLines: {
			`{"key":"a","value":null}`: `"value" is missing`, `{"key":"a","value":1,"Value":2}`: "twice", `[1]`: "one JSON object",
			`{"key":"a",`: "one whole JSON object", `{"key":"a","value_base64":"%"}`: "base64", `{"key":"a","value":"1","value_base64":"AA=="}`: "both set",
		},
	} {
		prefix := map[Format]string{FormatCSV: "Title\nkey,value,\nprice:b,\"two\nlines\"\n", FormatJSONLines: "\n\n{\"key\":\"b\",\"value\":1}\n\n"}[format]
		for row, expectedText := range rows {
			descriptions, err := describeRows(prefix+row+"\n", Options{Format: format, Quotes: QuotesEnclose})
			require.NoError(t, err, row)
			require.Len(t, descriptions, 2, row)
			require.Regexp(t, "^line 5: .*"+expectedText, descriptions[1], row)
		}
	}
}

func TestRowWithFewerFieldsThanTheHeaderIsRefused(t *testing.T) {
	rows, err := describeRows("key,value,currency\nprice:a,EUR\nprice:b,2,\n", Options{})
	require.NoError(t, err)
	require.Contains(t, rows[0], "line 2: the row has 2 of the 3 fields")
	require.Equal(t, "price:b=2", rows[1])
}

func TestRowWithAnEmptyExtraFieldIsRefused(t *testing.T) {
	for _, content := range []string{
		"key,value,note\nprice:a,3,49,\nprice:b,2,\n", "key,value,note\nprice:b,2,\nprice:a,3,49,\n",
		"key,value,note,\nprice:b,2,,\nprice:a,3,49,,\n", "key,value,note,\nprice:b,2,\nprice:a,3,49,\n",
	} {
		rows, err := describeRows(content, Options{})
		require.NoError(t, err)
		slices.Sort(rows)
		require.Regexp(t, `^line \d: the row has \d fields, expected \d`, rows[0], content)
		require.Equal(t, "price:b=2", rows[1], content)
	}
}

func TestUndecodableTextIsRefused(t *testing.T) {
	utf16Content, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("key,value\nprice:a,1")
	require.NoError(t, err)
	for content, options := range map[string]Options{
		"key,value\nprice:caf\xe9,1":                 {Encoding: "UTF8"},
		"key,value\nprice:a,\x81\x20x":               {Encoding: "shift_jis"},
		utf16Content + "\x3c\xd8x\x00":               {},
		"{\"key\":\"price:\xa0\",\"value\":1}":       {Format: FormatJSONLines, Encoding: "euc-kr"},
		`{"key":"price:\ud83c","value":1}`:           {Format: FormatJSONLines},
		`{"key":"price:a","value":"\udf4e\ud83c x"}`: {Format: FormatJSONLines},
	} {
		rows, err := describeRows(content, options)
		require.NoError(t, err)
		require.Regexp(t, `^line \d: .*(--encoding|surrogate)`, rows[0], "%q", content)
	}
}

func TestReplacementCharacterInUTF8IsKept(t *testing.T) {
	for content, options := range map[string]Options{
		"key,value\nprice:a,\ufffd":                          {Encoding: "utf-8"},
		"\ufeffkey,value\nprice:a,\ufffd":                    {Encoding: "windows-1252"},
		`{"key":"price:a","value":"\ufffd","note":"\ud83c"}`: {Format: FormatJSONLines},
	} {
		rows, err := describeRows(content, options)
		require.NoError(t, err)
		require.Equal(t, []string{"price:a=\ufffd"}, rows)
	}
}

func TestQuotedColumnNameDoesNotTrimValues(t *testing.T) {
	rows, err := describeRows("key,value,\"name, first\"\nprice:a, 1,x\n", Options{Spaces: SpacesKeep})
	require.NoError(t, err)
	require.Equal(t, []string{"price:a= 1"}, rows)
}

func FuzzQuotedFieldsAreExact(f *testing.F) {
	f.Add("a\r\nb\nc\r\r\n\r\nd\r", "\n\r\n")
	f.Fuzz(func(t *testing.T, value, note string) {
		value, note = strings.ToValidUTF8(value, ""), strings.ToValidUTF8(note, "")
		row := fmt.Sprintf(`"%s",k,"%s"`, strings.ReplaceAll(note, `"`, `""`), strings.ReplaceAll(value, `"`, `""`))
		rows, err := describeRows("Title\r\n\"note\",key,value\n"+row+"\r\n\n"+row, Options{Spaces: SpacesKeep})
		require.NoError(t, err)
		require.Equal(t, []string{"k=" + value, "k=" + value}, rows)
	})
}

func TestUnreadableFilesAreRefused(t *testing.T) {
	_, err := describeRows("id,cents\n1,2\n", Options{})
	require.ErrorContains(t, err, `starts with "id,cents"`)
	rows, err := describeRows("key,value\na,\""+strings.Repeat(strings.Repeat("x", 1<<10)+"\n", maxRowBytes>>10),
		Options{Quotes: QuotesEnclose})
	require.NoError(t, err)
	require.Contains(t, rows[0], "line 2: the row exceeds the limit")
	_, err = describeRows("\n"+strings.Repeat("x", maxRowBytes+1<<16), Options{Format: FormatJSONLines})
	require.ErrorContains(t, err, "line 2: the row exceeds the limit")
}

func FuzzRoundTrip(f *testing.F) {
	for _, value := range []string{"", " ", "a\r\nb", "\xff\x00", `{"a":"<b>"}`, "=1+1", "-5", "\u2028\ufeff"} {
		f.Add("price:"+value, value)
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		for _, format := range []Format{FormatCSV, FormatJSONLines} {
			var file bytes.Buffer
			encoder, err := NewEncoder(&file, format)
			require.NoError(t, err)
			require.NoError(t, encoder.WriteRow([]byte("t:"+key), []byte(value), 1))
			require.NoError(t, encoder.Flush())
			rows, err := describeRows(file.String(), Options{Format: format})
			require.NoError(t, err)
			require.Equal(t, []string{"t:" + key + "=" + value}, rows)
		}
	})
}

func FuzzReadRows(f *testing.F) {
	f.Add("key;value_base64\na;AA==\n")
	f.Add(`{"key":"a","value":[1]}`)
	f.Fuzz(func(t *testing.T, content string) {
		for _, format := range []Format{FormatCSV, FormatJSONLines} {
			previousLine := 0
			_ = ReadRows(strings.NewReader(content), Options{Format: format, KeyTemplate: "$key", ValueColumn: "value"}, func(row Row) error {
				require.Greater(t, row.Line, previousLine)
				require.Equal(t, row.Err == nil, len(row.Key) > 0)
				previousLine = row.Line
				return nil
			})
		}
	})
}

func TestKeyTemplateAccountsForEachDollarSign(t *testing.T) {
	const content = "store,Артикул,value\ns1,a,1\n"
	for _, template := range []string{"price:{$store}:$артикул", "price:{${store}}:${Артикул}"} {
		rows, err := describeRows(content, Options{KeyTemplate: template})
		require.NoError(t, err)
		require.Equal(t, []string{"price:{s1}:a=1"}, rows)
	}
	for _, template := range []string{"price:$store:${артикул", "price:$store:$", "price:$store:${}", "price:$store:$€"} {
		_, err := describeRows(content, Options{KeyTemplate: template})
		require.ErrorContains(t, err, "names no column", template)
	}
}
