package catalog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// The tables t and single refer to u by the column c. Each view by_* joins a row of u, or of a view of it.
const joinConfig = `
paths: {all: {tables: [t, u, single, copied, grouped, by_field, by_part, by_value, by_field_to_view, by_part_to_view], budget: 5s}}
postgres: {tables: [{from: t, key: "t:%[1]s"}, {from: u, key: "u:%[2]s"}, {from: t, key: "single:<n>", value: c}]}
views:
  copied:  {from: "u:%[2]s", key: "copied:%[2]s"}
  grouped: {from: "u:%[2]s", key: "grouped:%[3]s"}
  by_field: {from: "t:%[1]s", join: {j: "u:%[3]s"}, key: "by_field:1", select: j.n}
  by_part:  {from: "t:%[1]s", join: {j: "u:%[2]s"}, key: "by_part:1", select: j.n}
  by_value: {from: "single:<n>", join: {j: "u:%[4]s"}, key: "by_value:1", select: j.n}
  by_field_to_view: {from: "t:%[1]s", join: {j: "copied:%[3]s"}, key: "by_field_to_view:1", select: j.n}
  by_part_to_view:  {from: "t:%[1]s", join: {j: "grouped:%[2]s"}, key: "by_part_to_view:1", select: j.n}
`

var keyColumnTypes = map[string]uint32{
	"2027-03-01 10:00:00+00": pgtype.TimestamptzOID, "2027-03-01 10:00:00.5": pgtype.TimestampOID, "0044-03-15 10:00:00+00 BC": pgtype.TimestamptzOID,
	"infinity": pgtype.TimestampOID, "19.00": pgtype.NumericOID, "-0.50": pgtype.NumericOID, "NaN": pgtype.NumericOID, "1e+15": pgtype.Float8OID,
	"100": pgtype.Int4OID, "t": pgtype.BoolOID, "10:00:00": pgtype.TimeOID, "SAVE10%": pgtype.TextOID, "a}:b%25": pgtype.TextOID, "19.0": pgtype.TextOID,
}

func TestJoinsAlongForeignKeysFindTheirRow(t *testing.T) {
	patterns := []string{"<n>:<%s>", "{<%s>}:<n>", "<n>:{<%s>}", "<%s>:<n>", "<%s>.<n>", "<%s>-<n>"}
	for _, fromPattern := range patterns {
		for _, joinedPattern := range patterns {
			configText := fmt.Sprintf(joinConfig,
				fmt.Sprintf(fromPattern, "c"), fmt.Sprintf(joinedPattern, "c"), fmt.Sprintf(joinedPattern, "row.c"), fmt.Sprintf(joinedPattern, "row"))
			for text, typeOID := range keyColumnTypes {
				cfg := parseUntypedConfig(t, configText, typeOID)
				if typeOID == pgtype.Float8OID {
					require.Contains(t, cfg.FindTable([]byte("by_field")).View.Refusal, "several spellings")
					continue
				}
				var rows change.Batch
				for i := range cfg.Postgres.Tables {
					key, value := encodeRow(t, &cfg.Postgres.Tables[i], typeOID, text)
					rows = rows.AppendSet(1, key, value)
				}
				for _, name := range []string{"by_field", "by_part", "by_value", "by_field_to_view", "by_part_to_view"} {
					pipeline := dataflow.New(dataflow.Options{
						View: cfg.FindTable([]byte(name)).View, Slots: keyspace.AllSlots, Index: 1, ReportError: func([]byte, *viewlang.RowError) {},
					})
					pipeline.LoadRows(rows)
					pipeline.FinishLoad()
					actual, _ := pipeline.ReadRow(new([]byte), []byte(name+":1"))
					require.Equal(t, "7", string(actual), "view=%s from=%s joined=%s text=%s", name, fromPattern, joinedPattern, text)
				}
			}
		}
	}
}

// The patterns omit the braces of each hash tag, or a separator.
const omittedBracesConfig = `
paths: {all: {tables: [t, u, single, by_field, by_part, from_part, compared, spanning, bare, before_rest,
  tagged, below, by_default, by_split, by_constant, by_tag, to_tag, above,
  by_condition, by_slice, by_escape, by_tag_choice], budget: 5s}}
postgres: {tables: [{from: t, key: "t:{c}:c2:n"}, {from: u, key: "u:{c}:n:c2"}, {from: t, key: "single:c"}, {from: t, key: "bare:c:c2:n"},
  {from: t, key: "tagged:{c}"}]}
views:
  by_field:  {from: "u:<tag>:<n>:<c>", join: {j: "t:<tag>:<row.c>:<n>"}, key: "by_field:1", select: j.n}
  by_part:   {from: "u:<tag>:<n>:<c>", join: {j: "t:<tag>:<c>:<n>"}, key: "by_part:1", select: j.n}
  from_part: {from: "t:<tag>:<c>:<n>", join: {j: "single:<c>"}, key: "from_part:1", select: j.n}
  spanning:  {from: "t:<tag>:<rest>", key: "spanning:1", select: "int(split(rest, ':')[1])"}
  before_rest: {from: "bare:<c>:<rest>", join: {j: "single:<c>"}, key: "before_rest:1", select: j.n}
  by_default:  {from: "bare:<c>:<rest>", join: {j: "bare:<(row.n == 0 ? row.c : nil) ?? c>:<rest>"}, key: "by_default:1", select: j.n}
  by_split:    {from: "t:<tag>:<rest>", join: {j: "t:<tag>:<split(rest, ':')[0]>:<row.n>"}, key: "by_split:1", select: j.n}
  by_constant: {from: "t:<tag>:<c>:<n>", join: {j: "t:<tag>:<row.c == 'a:b' ? split(c, '%3A')[0] + '%3Ab' : c>:<row.n>"}, key: "by_constant:1", select: j.n}
  by_condition: {from: "t:<tag>:<c>:<n>", join: {j: "t:<tag>:<row.c != '100%' ? row.c : nil>:<n>"}, key: "by_condition:1", select: j.n}
  by_slice:     {from: "t:<tag>:<c>:<n>", join: {j: "single:<row.c[0:1] != 'M' ? c : nil>"}, key: "by_slice:1", select: j.n}
  by_escape:    {from: "t:<tag>:<c>:<n>", join: {j: "t:<tag>:<row.c != 'a:b' || c == 'a%3Ab' ? c : nil>:<n>"}, key: "by_escape:1", select: j.n}
  by_tag:    {from: "t:<tag>:<c>:<n>", join: {j: "tagged:<tag>"}, key: "by_tag:1", select: j.n}
  by_tag_choice: {from: "t:<tag>:<c>:<n>", join: {j: "tagged:<row.n == 0 ? nil : tag>"}, key: "by_tag_choice:1", select: j.n}
  to_tag:    {from: "tagged:<tag>", join: {j: "u:<tag>:<row.n>:<row.c>"}, key: "to_tag:1", select: j.n}
  below:     {from: "t:<tag>:<c>:<n>", key: "below:<tag>:<n>"}
  above:     {from: "below:<tag>:<n>", key: "above:1", select: int(n)}
  compared:  {from: "t:<tag>:<c>:<n>", where: "c == row.c", key: "compared:1", select: row.n}
`

func TestPatternWithoutBracesDecodesItsParts(t *testing.T) {
	cfg := parseUntypedConfig(t, omittedBracesConfig, pgtype.TextOID)
	for _, text := range []string{"plain", "a:b", "SAVE10%", "a}:b%25"} {
		var rows change.Batch
		for i := range cfg.Postgres.Tables {
			// encodeRow gives c2 the text of c.
			key, value := encodeRow(t, &cfg.Postgres.Tables[i], pgtype.TextOID, text)
			rows = rows.AppendSet(1, key, value)
		}
		for _, name := range []string{"by_field", "by_part", "from_part", "spanning", "before_rest", "compared", "by_default", "by_split", "by_constant", "by_tag", "to_tag", "above",
			"by_condition", "by_slice", "by_escape", "by_tag_choice"} {
			pipeline := dataflow.New(dataflow.Options{
				View: cfg.FindTable([]byte(name)).View, Slots: keyspace.AllSlots, Index: 1, ReportError: func([]byte, *viewlang.RowError) {},
			})
			pipeline.LoadRows(rows)
			pipeline.FinishLoad()
			actual, _ := pipeline.ReadRow(new([]byte), []byte(name+":1"))
			assert.Equal(t, "7", string(actual), "view=%s text=%s", name, text, cfg.FindTable([]byte(name)).View.Refusal, cfg.FindTable([]byte(name)).View.MigratedYAML)
		}
	}
}

func TestNumbersRankBeforeStrings(t *testing.T) {
	cfg := parseUntypedConfig(t, `
paths: {all: {tables: [t, sorted, extremes], budget: 5s}}
postgres: {tables: [{from: t, key: "t:n"}]}
views:
  sorted:   {from: "t:<n>", key: "sorted:1", top: {limit: 9, by: "row.c ?? 0", order: ascending}, select: row.c}
  extremes: {from: "t:<n>", key: "extremes:1", aggregate: {a: min(row.c), b: max(row.c)}}`, pgtype.JSONBOID)
	for _, values := range [][]string{{"-1" + strings.Repeat("0", 900), "-1", "3", `"Infinity"`, `"NaN"`}, {"3", `""`, `"#1"`, `"n/a"`}, {`""`, `"+1"`, `"-Infinity"`, `"-J"`, `"a"`}} {
		var rows change.Batch
		for i, value := range values {
			rows = rows.AppendSet(1, fmt.Append(nil, "t:", len(values)-i), []byte(`{"c":`+value+"}"))
		}
		for name, expected := range map[string]string{"sorted": "[" + strings.Join(values, ",") + "]", "extremes": `{"a":` + values[0] + `,"b":` + values[len(values)-1] + "}"} {
			pipeline := dataflow.New(dataflow.Options{
				View: cfg.FindTable([]byte(name)).View, Slots: keyspace.AllSlots, Index: 1, ReportError: func([]byte, *viewlang.RowError) {},
			})
			pipeline.LoadRows(rows)
			pipeline.FinishLoad()
			actual, _ := pipeline.ReadRow(new([]byte), []byte(name+":1"))
			require.Equal(t, expected, string(actual))
		}
	}
}

// Programs spell these keys, so they must not change between releases.
func TestKeysHoldTheTextOfColumns(t *testing.T) {
	for text, typeOID := range keyColumnTypes {
		key, value := encodeRow(t, &config.PostgresTable{KeyLiterals: []string{"t:{", "}"}, KeyColumns: []string{"c"}}, typeOID, text)
		require.Equal(t, "t:{"+text+"}", string(key))
		cfg := parseUntypedConfig(t, `
paths: {all: {tables: [t, v], budget: 5s}}
postgres: {tables: [{from: t, key: "t:{c}"}]}
views: {v: {from: "t:{<c>}", key: "v:{<c>}:<'10%:'>:x"}}`, typeOID)
		contribution, _ := cfg.FindTable([]byte("v")).View.AcquireEvaluator().Evaluate(nil, key, viewlang.Input{Value: value, Version: 1}, nil)
		outputKey, _ := viewlang.Contribution(contribution).Split()
		require.Equal(t, "v:{"+text+"}:10%::x", string(outputKey))
	}
}

var typeNames = map[uint32]string{
	pgtype.TimestamptzOID: "timestamp with time zone", pgtype.TimestampOID: "timestamp without time zone",
	pgtype.NumericOID: "numeric(9,2)", pgtype.Float8OID: "double precision", pgtype.Int4OID: "integer",
	pgtype.BoolOID: "boolean", pgtype.TimeOID: "time without time zone", pgtype.TextOID: "text", pgtype.JSONBOID: "jsonb",
}

// parseUntypedConfig migrates the views of text, for the columns of encodeRow.
func parseUntypedConfig(t *testing.T, text string, typeOID uint32) *config.Config {
	cfg, err := config.Parse("test.yaml", []byte(text))
	require.NoError(t, err)
	types := []dataType{{OID: typeOID, SQLName: typeNames[typeOID]}}
	attributes := []attribute{{Name: "c", Types: types}, {Name: "c2", Types: types}, {Name: "n", Types: []dataType{{SQLName: "integer"}}}}
	typing := config.Typing{Tables: map[string]viewlang.Table{}, UntypedViews: []string{config.AllViews}}
	for _, mapping := range cfg.Postgres.Tables {
		typing.Tables[mapping.GetName()], _ = describeTable(&mapping, &relation{Members: []member{{Name: mapping.From, Attributes: attributes}}})
	}
	return cfg.Recompile(typing)
}

// encodeRow converts the row in which c has text, and n is 7.
func encodeRow(t *testing.T, mapping *config.PostgresTable, typeOID uint32, text string) (key, value []byte) {
	row := []Field{{Text: []byte(text)}, {Text: []byte("7")}}
	format := RowFormat{
		Columns:     []Column{{Name: "c", BaseOID: typeOID}, {Name: "n", BaseOID: pgtype.Int4OID}},
		KeyLiterals: mapping.KeyLiterals, ValueIndexes: []int{0, 1}, IsSingleValue: mapping.ValueColumn != "",
	}
	for _, name := range mapping.KeyColumns {
		format.KeyIndexes = append(format.KeyIndexes, map[string]int{"c": 0, "n": 1}[name])
	}
	key, err := format.AppendKey(nil, row)
	require.NoError(t, err)
	return key, format.EncodeValue(key, row, nil)
}
