package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const viewStart = "v:\n  from: t:<code>:<start>:<id>\n  key: v:<id>\n  "

var testTable = viewlang.Table{
	KeyLiterals: []string{"t:", ":", ":", ""},
	KeyColumns: []viewlang.Column{
		{Name: "code", Type: "text"},
		{Name: "start", Type: "time without time zone"},
		{Name: "id", Type: "integer"},
	},
	ValueColumns: []viewlang.Column{
		{
			Name: "code",
			Type: "text",
		},
		{Name: "day", Type: "date"},
		{Name: "price", Type: "money"},
		{Name: "state", Type: "enum"},
		{Name: "details", Type: "jsonb"},
		{Name: "email", Type: "citext"},
		{
			Name:      "name",
			Type:      "text",
			Collation: "sv_SE",
			Locale:    "sv_SE.UTF-8",
		},
		{Name: "title", Type: "text", Collation: "custom"},
		{Name: "label", Type: "text", Collation: "shifted", Locale: "en-u-ka-shifted"},
	},
}

func migrateFields(t *testing.T, fields string) Result {
	document, err := yamlfile.Parse("test.yaml", []byte(viewStart+fields))
	require.NoError(t, err)
	inputs := map[string]*viewlang.Schema{"t": viewlang.NewTableSchema(testTable)}
	return MigrateView(document.Root.ListEntries()[0], inputs, map[string]viewlang.Table{"t": testTable})
}

func TestExpressionsAreRewritten(t *testing.T) {
	for source, expected := range map[string]string{
		"code in ['a%3Ab', '20%25'] && row.code == 'a%3Ab'": "code in ['a:b', '20%'] && row.code == 'a%3Ab'",
		"'é' + (code) + ':' + row.code":                     "'é' + (keyText(code)) + ':' + row.code",
		"start[0:7] == '18%3A30' && 0.10 < 1":               "keyText(start)[0:7] == '18%3A30' && 0.10 < 1",
		"lower(start) matches '^18%3a'":                     "lower(keyText(start)) matches '^18%3a'",
		"start matches '^(18|19)%'":                         "keyText(start) matches '^(18|19)%'",
		"id + id":                                           "string(id) + id",
		"id == row.code":                                    "string(id) == row.code",
		"row.day >= '2027-03' && '2028' > row.day":          "row.day >= '2027-03-01' && '2028-01-01' > row.day",
		"(row['price'] ?? '$0.00') != '$0.00'":              "(keyText(row['price']) ?? '$0.00') != '$0.00'",
		"row.email contains '@'":                            "string(row.email) contains '@'",
	} {
		result := migrateFields(t, fmt.Sprintf("select: %q", source))
		assert.Empty(t, result.Mistakes, source)
		assert.Equal(t, viewStart+fmt.Sprintf("select: %q\n", expected), result.YAML)
	}
}

func TestMembersAndCollationsAreDeclared(t *testing.T) {
	for fields, expected := range map[string]string{
		"select: 'sum(row.details.items, #.cents) + row.details.fee'": "members: {row: {optional details: {optional items: {'*': {optional cents: any}}, optional fee: any}}}",
		"top: {limit: 1, by: row.name}\n  where: row.code < 'b'":      "top: {limit: 1, by: row.name, collate: sv-SE}",
		"aggregate: {first: min(row.name), last: max(row.day)}":       "\n  collate: sv-SE",
	} {
		result := migrateFields(t, fields)
		assert.Empty(t, result.Mistakes, fields)
		assert.Contains(t, result.YAML, expected)
	}
	assert.Empty(t, migrateFields(t, "where: code == 'a' && id == '7'").YAML)
}

func TestViewWithoutOneSafeRepairKeepsItsMistake(t *testing.T) {
	for source, expected := range map[string]string{
		"row.state < 'sent'":                    "enum",
		"row.email == 'a@example.com'":          "citext",
		"row.price == '0'":                      "money",
		"row.details.seller == id":              "declare its type",
		"row.day > '2027-03'":                   "is not a date",
		"row.label < 'b'":                       "collate",
		"row.title < 'b'":                       "collate",
		"row.name < 'b' && row.code < 'b'":      "collate",
		"code matches '^a%3[Aa]'":               "its escapes",
		"code" + strings.Repeat(" + code", 200): "exceeds a limit",
	} {
		result := migrateFields(t, fmt.Sprintf("select: %q", source))
		require.NotEmpty(t, result.Mistakes, source)
		assert.ErrorContains(t, result.Mistakes[0].Err, expected)
	}
}

func TestMigratedEqualityKeepsNull(t *testing.T) {
	result := migrateFields(t, "select: '[row.day == row.code, row.day != row.code]'")
	require.Contains(t, result.YAML, "string(row.day)")
	row := viewlang.Input{Value: []byte(`{"day":null,"code":null}`)}
	contribution, rowError := result.Definition.AcquireEvaluator().Evaluate(nil, []byte("t:a:18%3A30%3A00:7"), row, nil)
	require.Nil(t, rowError)
	_, terms := viewlang.Contribution(contribution).Split()
	_, output := terms.ReadNext()
	assert.Equal(t, "[true,false]", string(output))
}
