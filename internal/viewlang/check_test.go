package viewlang

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// buildSchema takes a key with a <type> for each column, and fields as "name type". A field without a name is the
// whole value. A type can end with @collation.
func buildSchema(key string, fields ...string) *Schema {
	newColumn := func(name, dataType string) Column {
		dataType, collation, _ := strings.Cut(dataType, "@")
		return Column{Name: name, Type: dataType, Collation: collation, IsNondeterministic: collation == "caseless"}
	}
	parsed, _ := parseTemplate(key)
	table := Table{From: parsed.getTable(), KeyLiterals: parsed.literals}
	for i, dataType := range parsed.placeholders {
		table.KeyColumns = append(table.KeyColumns, newColumn(fmt.Sprint("k", i), dataType))
	}
	for _, field := range fields {
		name, dataType, _ := strings.Cut(field, " ")
		table.ValueColumns, table.IsSingleValue = append(table.ValueColumns, newColumn(name, dataType)), name == ""
	}
	return NewTableSchema(table)
}

// compileView returns the first mistake as text that starts with "mistake: ".
func compileView(t *testing.T, body string, inputs map[string]*Schema) (*Definition, *Schema, string) {
	t.Helper()
	definition := mustParse(t, body)
	definition.CanBaseRowsFail, definition.HasCanonicalText = true, true
	output, mistakes := definition.Compile(inputs)
	if len(mistakes) > 0 {
		return definition, output, "mistake: " + mistakes[0].Err.Error()
	}
	// Without the columns, `config check` must accept each view that is valid with them.
	_, mistakes = mustParse(t, body).Compile(nil)
	for _, mistake := range mistakes {
		assert.NoError(t, mistake.Err, "without columns")
	}
	return definition, output, ""
}

// requireOutcome takes a value, or a part of the message after "mistake: " or "error: ".
func requireOutcome(t *testing.T, expected, actual, body string) {
	t.Helper()
	for _, prefix := range []string{"mistake: ", "error: "} {
		if message, hasPrefix := strings.CutPrefix(expected, prefix); hasPrefix && strings.HasPrefix(actual, prefix) {
			assert.Contains(t, actual, message, body)
			return
		}
	}
	assert.Equal(t, expected, actual, body)
}

func evaluateView(t *testing.T, body string, input *Schema, key, row string) string {
	t.Helper()
	definition, _, mistake := compileView(t, body, map[string]*Schema{"t": input})
	_, output, rowError := evaluateRow(definition, key, row)
	if mistake != "" {
		require.True(t, IsFailure([]byte(output)), "a view with a mistake must refuse its rows")
		return mistake
	} else if rowError != nil {
		return "error: " + rowError.Cause.Error()
	}
	return output
}

func requireSelections(t *testing.T, header string, input *Schema, key, row string, outcomes map[string]string) {
	t.Helper()
	for source, expected := range outcomes {
		body := fmt.Sprintf("%s\nkey: v:x\nselect: %q", header, source)
		requireOutcome(t, expected, evaluateView(t, body, input, key, row), source)
	}
}

func TestKeyPartsHaveTypesOfTheirColumns(t *testing.T) {
	input := buildSchema("t:{<integer>}:<text>:<numeric(4,2)>:<boolean>:<timestamp with time zone>:<text>",
		"n integer", "absent integer", "name text", "at timestamp with time zone", "doc jsonb")
	requireSelections(t, "from: t:{<id>}:<code>:<rate>:<flag>:<at>:<last>\nmembers: {row: {doc: {optional x: any}}}",
		input,
		"t:{10}:a%3Ab:7.50:t:2027-01-09 18%3A00%3A00+00:%3A",
		`{"n":10,"absent":null,"name":"a:b","at":"2027-01-09T18:00:00+00:00"}`,
		map[string]string{
			`id == row.n && id > 9 && id > '9' && id in [10] && id in ['010']`: "true",
			`rate == 7.5 && flag && flag == 't' && at == row.at`:               "true",
			`code == row.name && lower(code) == 'a:b' && last != ':'`:          "true",
			`any([code], # == row.name) && {a: [id]} == {a: [row.n]}`:          "true",
			`[len(code), code[1], 'x' + code, keyText(code), id + 1]`:          `[3,":","xa:b","a%3Ab",11]`,
			`[string(rate), at[11:16], id + '-', sum([id, rate])]`:             `["7.50","18:00","10-",17.5]`,
			`[id, code, {f: flag}, flag ? code : 'none', max(id, '9')]`:        `["10","a%3Ab",{"f":"t"},"a%3Ab","10"]`,
			`[!flag ? code : 'x:y', !flag ? rate : '7']`:                       `["x%3Ay","7.00"]`,
			`[row.absent ?? id, flag ? code : row.name, flag ? id : 'none']`:   `[10,"a:b","10"]`,

			`id == 'ten'`: `mistake: "ten" is not a number`, `id == code`: "mistake: integer cannot be compared with text",
			`id + rate`: "mistake: add or concatenate", `id == row.doc.x`: "mistake: declare its type",
			`(row.doc.x ?? id) == 10`: "mistake: one type", `row.nam`: `mistake: did you mean "name"`,
		})
}

func TestColumnsCompareAsInSQL(t *testing.T) {
	input := buildSchema("t:<integer>", "day date", "at timestamp with time zone", "opens time without time zone",
		"zoned time with time zone", "country character(3)", "email citext", "price money", "wait interval", "status enum",
		"low numeric", "id uuid", "days date[]", "options jsonb", "name text@en_US", "tag text@caseless", "n integer")
	const row = `{"day":"2027-01-09","at":"2027-01-09T18:00:00+00:00","opens":null,"zoned":"10:00:00+02","country":"DE ",
		"email":"A@b","price":"$1.00","status":"placed","low":"-Infinity","days":["2027-01-09"],"name":"a","n":null,
		"id":"123e4567-e89b-12d3-a456-426614174000"}`
	requireSelections(t, "from: t:<id>", input, "t:1", row, map[string]string{
		`row.at == '2027-01-09 19:00+01' && row.at > row.day && row.zoned < '09:00+00'`: "true",
		`(row.opens ?? '09:00') == '9:00:00' && (row.n ?? '1') == '1'`:                  "true",
		`(row.country ?? 'US') == 'DE' && row.country in ['DE  ']`:                      "true",
		`row.low < -1e300 && row.low == '-Infinity' && row.low < 'NaN'`:                 "true",
		`row.id == '123E4567E89B12D3A456426614174000' && '2027-1-9' in row.days`:        "true",
		`lower(row.email) == 'a@b' && row.status == 'placed' && row.price == row.price`: "true",
		`[row.at[:10], row.country, row.country + '!', row.n ?? 'none']`:                `["2027-01-09","DE ","DE!","none"]`,

		`row.at >= '2027-01'`: "mistake: is not a timestamptz, such as", `row.email == 'a@b'`: "mistake: apply lower()",
		`row.email contains 'a'`: "mistake: apply lower()", `lower(row.tag) == 'a'`: "mistake: nondeterministic",
		`(row.price ?? 0) != 0`: "mistake: one type", `row.wait == row.wait`: "mistake: apply string()",
		`row.status < 'x'`: "mistake: an enum cannot be ordered", `(row.options ?? '{}') == '{}'`: "mistake: not parsed",
		`upper(row.name) < 'b'`: "mistake: add `collate: bytes`", `row.day.year`: `mistake: has no member "year"`,
		`row.n in [1, '2']`: "mistake: as text too", `row.day == row.opens`: "mistake: date cannot be compared with time",
	})
}

func TestMembershipSearchesEveryDimensionOfSQLArray(t *testing.T) {
	input := buildSchema("t:<integer>", "grid integer[]", "days date[]", "absent integer[]", "doc jsonb")
	const row = `{"grid":[[1,2],[3,null]],"days":[[["2027-01-09"]]],"absent":null,"doc":[[1]]}`
	requireSelections(t, "from: t:<id>", input, "t:1", row, map[string]string{
		`[3 in row.grid, 4 in row.grid, 3 not in row.grid, 3 in row.absent]`:   "[true,false,false,false]",
		`'2027-1-9' in row.days && id in (row.absent ?? row.grid ?? [])`:       "true",
		`[row.grid[0] in row.grid, 1 in row.doc, 1 in (row.absent ?? [0, 2])]`: "[true,false,false]",
	})
}

func TestDateIsOrderedOnlyBesideJSONTextThatIsADate(t *testing.T) {
	input := buildSchema("t:<integer>", "day date", "doc jsonb")
	const header = "from: t:<id>\nmembers: {row: {doc: {good: any, bad: any, n: any}}}"
	const row = `{"day":"2027-01-09","doc":{"good":"2027-1-10","bad":"soon","n":5}}`
	requireSelections(t, header, input, "t:1", row, map[string]string{
		`row.day < row.doc.good`: "true", `row.day < row.doc.bad`: `error: "soon" is not a date, such as`,
		`row.day < row.doc.n`: "error: operand 5 is not a string",
	})
}

func TestJSONMembersAreDeclared(t *testing.T) {
	const header = "from: t:<id>\nmembers: {row: {cents: number, sku: text, gone: text, optional size: {width: number}," +
		" items: [{n: number}], tags: [text], prices: {'*': number}, at: timestamptz, optional other: any}}"
	const row = `{"cents":5,"sku":7,"items":[{"n":1},{}],"tags":["a",1],"prices":{"s":2},"at":"2027-01-09T19:00+01:00"}`
	requireSelections(t, header, NewEmbeddedSchema(), "t:s", row, map[string]string{
		`[row.cents, row.size.width, row.items[0].n, row.prices[id], row.prices.x]`: "[5,null,1,2,null]",
		`[row.at, row.at == '2027-01-09T18:00:00Z']`:                                `["2027-01-09T19:00+01:00",true]`,

		`row.cent`:                      "mistake: add `members: {row: {cent: TYPE}}` to the view, or correct it: did you mean \"cents\"",
		`map(row.items ?? [], .m)`:      "mistake: row.items.*.m is not declared",
		`(row.size ?? row.other).width`: "mistake: row.other.width is not declared",
		`{a: row}.a.cent`:               "mistake: row.cent is not declared",
		`'cent' in row`:                 "mistake: row.cent is not declared",
		`row.items.n`:                   `mistake: has no member "n"`,
		`row.cents == '5'`:              "mistake: number cannot be compared with text",
		`row.sku`:                       "error: row.sku is a number, but is declared as text",
		`row.gone ?? ''`:                "error: row.gone is missing or null",
		`sum(row.items, .n ?? 0)`:       "error: row.items.*.n is missing or null",
		`'a' in row.tags`:               "error: row.tags.* is a number",
	})
}

func TestWholeValueHasTypeOfItsColumn(t *testing.T) {
	for _, text := range []string{`4.10`, `"a"`, `a`, `null`, ` {}`} {
		requireSelections(t, "from: t:<id>", buildSchema("t:<integer>", " text"), "t:1", text, map[string]string{
			"row + ''": fmt.Sprintf("%q", text), "row": string(ConvertToJSON([]byte(text))),
			"row ?? 0": "mistake: if row holds JSON", "row.a": "mistake: row.a is not declared",
		})
	}
	requireSelections(t, "from: t:<id>\nmembers: {row: {a: number}}", buildSchema("t:<integer>", " text"), "t:1",
		`{"a":1}`,
		map[string]string{"row.a": "1"})
	requireSelections(t, "from: t:<id>", buildSchema("t:<integer>", " boolean"), "t:1", "t",
		map[string]string{"!row": "false"})
}

func TestPatternIsAlignedWithKeysOfItsTable(t *testing.T) {
	for _, test := range []struct{ mapping, pattern, key, source, expected string }{
		{"t:{<text>}:<date>", "t:<store>:<day>", "t:{a:b}:2027-01-09", "[store, day]", `["{a:b}","2027-01-09"]`},
		{"t:{<integer>}:<date>", "t:<store>:<day>", "t:{7}:2027-01-09", "store == '7'", "mistake: can only be copied"},
		{"t:<integer>-kg:<integer>", "t:<weight>:<n>", "t:5-kg:10", "[keyText(weight), n > 9]", `["5-kg",true]`},
		{"t:{<integer>}:<date>", "t:{7}:<year>-<rest>", "t:{7}:2027-01-09", "rest", `"01-09"`},
		{"t:{<integer>}:<date>", "t:{8}:<day>", "t:{7}:2027-01-09", "day", ""},
		{"t:(<text>)", "t:(<name>)", "t:(Milk (1 l))", "name", `"Milk (1 l)"`},
		{"t:<text>:<integer>", "t:x<code>:<id>", "t:xa%3Ab:1", "code + ''", `"a:b"`},
		{"t:<numeric(4,2)>:<integer>", "t:19:<id>", "t:19.00:1", "id", "mistake: t:<k0 numeric>:<k1 integer>"},
		{"t:<integer>:<integer>", "t:{<a>}:<b>", "t:1:2", "a", "mistake: does not fit"},
	} {
		outcomes := map[string]string{test.source: test.expected}
		requireSelections(t, fmt.Sprintf("from: %q", test.pattern), buildSchema(test.mapping), test.key, "{}", outcomes)
	}
}

func TestJoinRendersKeyAsItsTableDoes(t *testing.T) {
	input := buildSchema("t:{<text>}:<numeric(4,2)>", "n numeric", "flag boolean", "at timestamp with time zone",
		"name text", "day date", "email citext")
	const row = `{"n":19.0,"flag":true,"at":"2027-01-09T18:00:00+00:00","name":"a:b","day":"2027-01-09"}`
	for _, test := range []struct{ mapping, join, expected string }{
		{"u:<numeric(4,2)>:<integer>", "u:<row.n>:<row.n>", "u:19.00:19"},
		{"u:<numeric(4,1)>", "u:<rate>", "u:7.5"},
		{"u:<integer>", "u:<row.name>", ""},
		{"u:<timestamp with time zone>:<boolean>", "u:<row.at>:<row.flag>", "u:2027-01-09 18%3A00%3A00+00:t"},
		{"u:<text>:<text>:<text>", "u:<row.name>:<code>:<code>", "u:a%3Ab:a}b:a}b"},
		{"u:<character(4)>:<text>", "u:<row.name>:x<row.n>", "u:a%3Ab :x19"},
		{"u:<date>", "u:<row.day[:7]>-01", "u:2027-01-01"},
		{"u:<text>:<text>", "u:<keyText(row.name)>", "u:a:b"},
		{"u:{<text>}", "u:<row.name>", "mistake: not for one column"},
		{"u:<numeric>", "u:<row.n>", "mistake: fixed scale"},
		{"u:<date>", "u:<row.at>", "mistake: give both one type"},
		{"u:<citext>", "u:<row.email>", "mistake: normalized value"},
	} {
		body := fmt.Sprintf("from: t:{<code>}:<rate>\nkey: v:x\njoin: {j: %q}", test.join)
		definition, _, actual := compileView(t, body, map[string]*Schema{"t": input, "u": buildSchema(test.mapping)})
		from := Input{Value: []byte(row), Version: 1}
		definition.AcquireEvaluator().Evaluate(nil, []byte("t:{a%7Db}:7.50"), from, func(_ int, key []byte) Input {
			actual = string(key)
			return Input{}
		})
		requireOutcome(t, test.expected, actual, body)
	}
}

func TestPlaceholderThatSpansColumnsJoinsEachByItsValue(t *testing.T) {
	for dataType, expected := range map[string]string{"bigint": "u:{7}:a", "numeric(4,1)": "u:{7.0}:a"} {
		inputs := map[string]*Schema{
			"t": buildSchema("t:{<integer>}:<text>"), "u": buildSchema("u:{<" + dataType + ">}:<text>"),
		}
		definition, _, _ := compileView(t, cardView, inputs)
		actual, _ := definition.AppendInputKey(nil, []byte("v:{7}:a"), 1)
		require.Equal(t, expected, string(actual))
		require.Equal(t, dataType == "bigint", definition.PreservesHashTag("u"))
	}
}

func TestViewAboveReadsTypesOfViewBelow(t *testing.T) {
	inputs := map[string]*Schema{"t": buildSchema("t:<text>:<integer>", "day date", "doc jsonb")}
	_, below, _ := compileView(t, "from: t:<code>:<id>\nkey: v:<row.day>-<id>\ntop: {limit: 1}\n"+
		"select: {code: code, id: id, doc: row.doc}", inputs)
	below.key.literals[0] = "t:"
	requireSelections(t, "from: t:<day>-<id>", below, "t:2027-01-09--5", `[{"code":"a%3Ab","id":"-5"}]`, map[string]string{
		"day == '2027-1-9' && id == -5 && row[0].id < -4 && first(row).code == 'a:b'": "true",
		"row[0].cod": `mistake: did you mean "code"`, "row[0].doc.x": "mistake: row.*.doc.x is not declared",
	})
}

func TestPartWithoutValueOfItsTypeFailsItsRow(t *testing.T) {
	_, below, _ := compileView(t, "from: t:<day>\nkey: v:<day>-<1>", map[string]*Schema{"t": buildSchema("t:<date>")})
	below.key.literals[0] = "t:"
	requireSelections(t, "from: t:<day>-<n>", below, "t:soon-1", "1", map[string]string{"day < day": "error: not a date"})
}

func TestGroupNeedsOneSpellingForEachValue(t *testing.T) {
	inputs := map[string]*Schema{"t": buildSchema("t:<numeric>", "email citext", "wait interval", "price money")}
	for placeholder, isValid := range map[string]bool{
		"rate": false, "row.email": false, "row.wait": false, "row.price ?? '0'": false,
		"float(rate)": true, "lower(row.email)": true,
	} {
		_, _, mistake := compileView(t, "from: t:<rate>\naggregate: {n: count()}\nkey: v:<"+placeholder+">", inputs)
		require.Equal(t, isValid, mistake == "", "placeholder=%s %s", placeholder, mistake)
	}
}

func TestRanksHaveOrderOfTheirType(t *testing.T) {
	for _, test := range []struct{ dataType, collate, values string }{
		{"double precision", "", "-Infinity|-1e+300|-2|9|10|1e+300|Infinity|NaN"},
		{"boolean", "", "f|t"},
		{"time with time zone", "", "10%3A00%3A00+02|09%3A00%3A00+00"},
		{"text@en_US", "bytes", "9|%3A|Zucchini|apple|Éclair"},
		{"text@en_US", "en", "apple|Apple|Äpple|Éclair|Zucchini"},
		{"text", "sv", "apple|Zucchini|Äpple"},
	} {
		body := "from: t:<part>:<id>\nkey: v:x\ntop: {limit: 1, by: part, order: ascending, collate: " + test.collate + "}"
		definition, _, _ := compileView(t, body, map[string]*Schema{"t": buildSchema("t:<" + test.dataType + ">:<integer>")})
		previousRank := ""
		for value := range strings.SplitSeq(test.values, "|") {
			row := Input{Value: []byte("{}"), Version: 1}
			contribution, rowError := definition.AcquireEvaluator().Evaluate(nil, []byte("t:"+value+":1"), row, nil)
			require.Nil(t, rowError)
			_, terms := Contribution(contribution).Split()
			rank, _ := terms.ReadNext()
			require.Greater(t, string(rank), previousRank, "type=%s value=%s", test.dataType, value)
			previousRank = string(rank)
		}
	}
	requireSelections(t, "from: t:<name>\ncollate: en", buildSchema("t:<text@en_US>"), "t:Éclair", "{}",
		map[string]string{"[name < 'fig', max(name, 'Zucchini', 'apple')]": `[true,"Zucchini"]`})
}

func TestTypeTextChangesOnlyWithTypesThatViewUses(t *testing.T) {
	getTypeText := func(key string, fields ...string) string {
		inputs := map[string]*Schema{"t": buildSchema(key, fields...)}
		definition, _, _ := compileView(t, minimalView+"where: row.a == '1'", inputs)
		return definition.TypeText
	}
	original := getTypeText("t:<integer>", "a integer")
	require.Equal(t, original, getTypeText("t:<bigint>", "a bigint", "b date"))
	require.NotEqual(t, original, getTypeText("t:<integer>", "a text"))
	require.NotEqual(t, original, getTypeText("t:<text>", "a integer"))
	require.Equal(t, getTypeText("t:<text>", "a text"), getTypeText("t:<character varying(9)>", "a character varying"))
}

func TestCheckKeyAcceptsOnlyKeysThatRowsCanHave(t *testing.T) {
	schema := buildSchema("t:{<smallint>}:<text>:<numeric>")
	for key, isValid := range map[string]bool{
		"t:{7}:a%3Ab:1.50": true, "t:{-7}::NaN": true,
		"t:7:a:1": false, "t:{07}:a:1": false, "t:{1.5}:a:1": false, "t:{40000}:a:1": false,
		"t:{7}:5%:1": false, "t:{7}:a:+1": false,
	} {
		require.Equal(t, isValid, schema.CheckKey([]byte(key)) == nil, key)
		for length := 0; isValid && length <= len(key); length++ {
			require.NoError(t, schema.CheckPrefix([]byte(key[:length])))
		}
	}
	for name := range sqlTypes {
		schema := buildSchema("t:<" + name + ">:<character(9)>-<numeric(9,2)>")
		require.NoError(t, schema.CheckKey([]byte(schema.FormatExampleKey(70_001))))
		require.NotEqual(t, schema.FormatExampleKey(0), schema.FormatExampleKey(1))
	}
}

func drawSource(t *rapid.T, depth int) string {
	const leaves = `id;code;rest;row;j;j.n;row.n;row.day;row.days;row.pad;row.doc;row.doc.x;row.doc.list;row.wait;row.flag;` +
		`nil;1;'1';'a';'2027-01-09';true;[];{}`
	const forms = `_ + _;_ * _;_ == _;_ < _;_ in _;_ ?? _;_ ? _ : _;_ ?: _;_ && _;!_;_[_];_[0];_[1:];_.x;[_, _];{x: _};` +
		`{_: _};max(_, _);min(_);first(_);len(_);sum(_);string(_);float(_);keyText(_);lower(_);split(_, _);` +
		`_ contains _;map(_, [#, _]);filter(_, # == _);count(_);find(_, # < _)`
	if depth == 0 || rapid.IntRange(0, 3).Draw(t, "isLeaf") == 3 {
		return rapid.SampledFrom(strings.Split(leaves, ";")).Draw(t, "leaf")
	}
	pieces := strings.Split(rapid.SampledFrom(strings.Split(forms, ";")).Draw(t, "form"), "_")
	for _, piece := range pieces[1:] {
		pieces[0] += "(" + drawSource(t, depth-1) + ")" + piece
	}
	return pieces[0]
}

// Rows can contradict their schema until a connector has noticed a migration.
func TestAcceptedExpressionGivesJSONOrFailsItsRow(t *testing.T) {
	inputs := map[string]*Schema{"u": buildSchema("u:<integer>", "n numeric"),
		"t": buildSchema("t:<integer>:<text>:{<date>}",
			"n numeric", "day date", "days date[]", "pad character(2)[]", "doc jsonb", "wait interval", "flag boolean")}
	rapid.Check(t, func(t *rapid.T) {
		body := fmt.Sprintf("from: t:<id>:<code>:<rest>\njoin: {j: 'u:<id>'}\nkey: v:x\n"+
			"members: {row: {doc: {optional x: any, list: [date]}}}\nselect: %q", drawSource(t, 3))
		definition, err := parseDefinition(body)
		if err != nil {
			require.ErrorContains(t, err, "cannot be nested")
			return
		}
		_, mistakesWithoutColumns := definition.Compile(nil)
		if _, mistakes := definition.Compile(inputs); len(mistakes) > 0 {
			return
		}
		for _, mistake := range mistakesWithoutColumns {
			require.NoError(t, mistake.Err)
		}
		for _, row := range []string{
			`{"n":"NaN","day":"2027-01-09","days":[["infinity"],[null]],"pad":["a "],"doc":{"x":[1],"list":[]},"flag":true}`,
			`{"n":[1],"day":5,"days":{"x":1},"pad":"a","doc":"a","wait":false,"flag":"t"}`, `{"n":1,"flag":false}`,
		} {
			_, output, rowError := evaluateRow(definition, "t:1:a%3Ab:{2027-01-09}", row)
			require.True(t, rowError != nil || IsValidJSON([]byte(output)), "output=%q", output)
		}
	})
}
