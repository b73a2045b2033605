package catalog

import (
	"maps"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// earlierPrefix keeps the findings and the details of an earlier mapping apart from those of its base table.
const earlierPrefix = "~"

// DescribeMapping returns the mapping that gives f. takesNewColumns says that it names no value column.
func (f *RowFormat) DescribeMapping(takesNewColumns bool) config.PostgresTable {
	mapping := config.PostgresTable{From: f.From, KeyLiterals: f.KeyLiterals, KeyColumns: f.listNames(f.KeyIndexes)}
	if f.IsSingleValue {
		mapping.ValueColumn = f.listNames(f.ValueIndexes)[0]
	} else if !takesNewColumns {
		mapping.Columns = f.listNames(f.ValueIndexes)
	}
	return mapping
}

func (f *RowFormat) listNames(columnIndexes []int) (names []string) {
	for _, index := range columnIndexes {
		names = append(names, f.Columns[index].Name)
	}
	return names
}

// HasSameKeys reports whether s and other, which may be nil, give each row of one table the same key.
func (s *Shape) HasSameKeys(other *Shape) bool {
	return other != nil && s.OID == other.OID && slices.Equal(s.KeyLiterals, other.KeyLiterals) &&
		slices.Equal(s.listNames(s.KeyIndexes), other.listNames(other.KeyIndexes))
}

// checkEarlierMappings sets c.EarlierShapes. relations are those of mappings.
func (c *Catalog) checkEarlierMappings(mappings []config.PostgresTable, relations []*relation) {
	c.EarlierShapes, c.earlierTables = map[string]*Shape{}, map[string]viewlang.Table{}
	for i, mapping := range mappings {
		renamed := mapping
		renamed.KeyLiterals = slices.Concat([]string{earlierPrefix + mapping.KeyLiterals[0]}, mapping.KeyLiterals[1:])
		if shape, _ := c.checkTable(&renamed, relations[i]); shape != nil {
			shape.KeyLiterals, c.EarlierShapes[mapping.GetName()] = mapping.KeyLiterals, shape
			c.earlierTables[mapping.GetName()], _ = describeTable(&mapping, relations[i])
		}
	}
	c.Findings = slices.DeleteFunc(c.Findings,
		func(finding Finding) bool { return strings.HasPrefix(finding.Table, earlierPrefix) })
}

// ListViewsOfNewMappings returns the fingerprints of the views that do not fit the earlier mappings of tables.
func (c *Catalog) ListViewsOfNewMappings(tables []string) (fingerprints []string) {
	if len(tables) == 0 {
		return nil
	}
	typing := c.Config.Typing
	typing.Tables = maps.Clone(typing.Tables)
	for _, table := range tables {
		typing.Tables[table] = c.earlierTables[table]
	}
	for i, table := range c.Config.Recompile(typing).Tables {
		view := c.Config.Tables[i].View
		if view != nil && (table.View.Fingerprint != view.Fingerprint || table.View.Refusal != "" ||
			slices.ContainsFunc(view.BaseTables, func(name string) bool {
				return typing.Tables[name].IsSingleValue != c.Config.Typing.Tables[name].IsSingleValue
			})) {
			fingerprints = append(fingerprints, view.Fingerprint)
		}
	}
	return fingerprints
}
