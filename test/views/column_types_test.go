package views

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

const rowCount = 14

// columnType is a SQL type with values that are awkward in keys, in JSON or in comparisons.
type columnType struct {
	// family is equal for the types that an expression may combine.
	name, sql, family string
	// values are inputs of the type. They are also the literals, so many are not in their canonical spelling.
	values []string
}

var (
	awkwardTexts = []string{
		"a:b",
		"A:B",
		"a0",
		"a%3Ab",
		"20%",
		"a}b",
		"{x}",
		"",
		"É",
		"7",
		"07",
		"true",
		"null",
		"a-b",
		`q"\`,
		"a b",
		"-Infinity",
	}
	columnTypes = []*columnType{
		{"integer", "integer", "number", []string{"0", "1", "2", "7", "10", "-3"}},
		{"bigint", "bigint", "number", []string{"1", "7", "9", "10", "-3", "4000000000"}},
		{"scaled", "numeric(6,2)", "number", []string{"0", "1", "7", "7.5", "0.10", "-3", "10"}},
		{"numeric", "numeric", "number", []string{"1", "1.0", "7.50", "7.5", "10", "-3", "0.1", "NaN", "-Infinity"}},
		{"float", "float8", "number", []string{"0", "-0", "1", "7.5", "0.1", "1e20", "Infinity", "-Infinity", "NaN"}},
		{"text", "text COLLATE pg_c_utf8", "text", awkwardTexts},
		{"domain", "code", "text", awkwardTexts},
		{
			"collated",
			`text COLLATE "en-x-icu"`,
			"collated",
			[]string{"apple", "Apple", "Éclair", "Zucchini", "a b", "ab", "a:b", "Öl", "10", "9"},
		},
		{"boolean", "boolean", "boolean", []string{"true", "false"}},
		{
			"date",
			"date",
			"date",
			[]string{"2027-03-01", "2027-03-02", "2026-12-31", "0044-03-15 BC", "10000-01-01", "infinity", "-infinity"},
		},
		{"time", "time", "time", []string{"09:00", "09:00:00", "09:00:00.50", "18:30:00", "24:00:00", "00:00:00"}},
		{
			"timetz",
			"timetz",
			"timetz",
			[]string{"18:00:00+05", "13:00:00+00", "15:00+00", "20:00:00.5-03:30", "09:00:00+00:00"},
		},
		{
			"timestamp",
			"timestamp",
			"timestamp",
			[]string{"2027-03-01", "2027-03-01 10:00:00", "2027-03-01T10:00:00", "2027-03-01T10:00:00.25", "infinity"},
		},
		{
			"instant",
			"timestamptz",
			"instant",
			[]string{
				"2027-03-01",
				"2027-03-01T10:00:00Z",
				"2027-03-01 12:00:00+02",
				"2027-03-01T10:00:00.5+00:00",
				"2027-02-28T23:30:00-05:00",
				"-infinity",
			},
		},
		{
			"uuid",
			"uuid",
			"uuid",
			[]string{
				"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
				"A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11",
				"00000000-0000-0000-0000-000000000001",
				"B0000000-0000-0000-0000-000000000000",
			},
		},
		{"padded", "char(3)", "padded", []string{"DE", "DE ", "DEU", "D:", ""}},
		{"citext", "citext", "citext", []string{"a@example.com", "A@Example.com", "b:c", "B:C"}},
		{"enum", "status", "enum", []string{"placed", "in:transit", "delivered"}},
		{"money", "money", "money", []string{"0", "$0.00", "5", "$1,000.00"}},
		{"interval", "interval", "interval", []string{"24 hours", "1 day", "01:30:00"}},
		{"inet", "inet", "inet", []string{"10.0.0.1", "10.0.0.1/32", "9.0.0.1", "::1"}},
		{"bytea", "bytea", "bytea", []string{`\x00`, `\x3A`, `\x3a`, "ab"}},
	}
	// keyLayouts have the placeholders of two columns and of one that makes the key unique.
	keyLayouts = []string{
		"{<A>}:<B>:<id>",
		"<A>:<B>:<id>",
		"<id>:<A>:<B>",
		"{s<A>:<B>}:<id>",
		"<A>-<B>/<id>",
		"{<id>}:<B>.<A>",
	}
	// lookupLayouts have the placeholder of the joined column, and of one that is always 1.
	lookupLayouts = []string{
		"<value>",
		"{<value>}",
		"{<value>}:<kind>",
		"<value>:<kind>",
		"<kind>:<value>",
		"<value>-<kind>",
	}
)

func selectRandom[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}

func quoteSQL(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// generateTables returns the SQL of the table facts, which has the columns required_TYPE and nullable_TYPE for each
// type, and of a table lookup_TYPE for each.
func generateTables(random *rand.Rand) string {
	columns, lookups := "", ""
	for _, column := range columnTypes {
		columns += fmt.Sprintf(", required_%s %s NOT NULL, nullable_%[1]s %[2]s", column.name, column.sql)
		lookups += fmt.Sprintf(
			"CREATE TABLE lookup_%s (value %s PRIMARY KEY, kind int NOT NULL, weight int);",
			column.name,
			column.sql,
		)
		for weight, i := range random.Perm(len(column.values))[1:] {
			lookups += fmt.Sprintf(
				"INSERT INTO lookup_%s VALUES (%s, 1, %d) ON CONFLICT DO NOTHING;",
				column.name,
				quoteSQL(column.values[i]),
				weight,
			)
		}
	}
	sql := `DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE EXTENSION citext;
		CREATE DOMAIN code AS varchar(20) COLLATE pg_c_utf8; CREATE TYPE status AS ENUM ('placed', 'in:transit', 'delivered');
		CREATE TABLE facts (id int PRIMARY KEY, details jsonb NOT NULL` + columns + ");" + lookups
	for id := 1; id <= rowCount; id++ {
		details := fmt.Sprintf(`{"cents": %d}`, random.IntN(11))
		if random.IntN(4) > 0 {
			details = fmt.Sprintf(`{"cents": %d.50, "label": %q}`, random.IntN(11), selectRandom(random, awkwardTexts))
		}
		values := []string{fmt.Sprint(id), quoteSQL(details)}
		for _, column := range columnTypes {
			values = append(values, quoteSQL(selectRandom(random, column.values)), "NULL")
			if random.IntN(4) > 0 {
				values[len(values)-1] = quoteSQL(selectRandom(random, column.values))
			}
		}
		sql += "INSERT INTO facts VALUES (" + strings.Join(values, ", ") + ");"
	}
	return sql
}

// mappedTable is a mapping of facts, or of a lookup table.
type mappedTable struct {
	name string
	// layout is an element of keyLayouts or lookupLayouts, and keyTypes are the types of its first placeholders.
	layout   string
	keyTypes []*columnType
}

// findSeparator returns the byte that is escaped in the part of placeholder, or "" for the last part.
func (m *mappedTable) findSeparator(placeholder string) string {
	if _, rest, _ := strings.Cut(m.layout, placeholder); strings.Contains(rest, "<") {
		return rest[:1]
	}
	return ""
}

// generateMappings maps facts and a lookup table once for each type.
func generateMappings(random *rand.Rand) (facts, lookups []*mappedTable, mappings map[string]string) {
	mappings = map[string]string{}
	for i, column := range columnTypes {
		other := columnTypes[(i+1+random.IntN(len(columnTypes)-1))%len(columnTypes)]
		fact := &mappedTable{"fact_" + column.name, selectRandom(random, keyLayouts), []*columnType{column, other}}
		lookup := &mappedTable{"lookup_" + column.name, selectRandom(random, lookupLayouts), []*columnType{column}}
		key := strings.NewReplacer("<A>", "<required_"+column.name+">", "<B>", "<required_"+other.name+">").
			Replace(fact.layout)
		mappings[fact.name] = formatMapping("facts", fact.name+":"+key)
		mappings[lookup.name] = formatMapping(lookup.name, lookup.name+":"+lookup.layout)
		facts, lookups = append(facts, fact), append(lookups, lookup)
	}
	return facts, lookups, mappings
}
