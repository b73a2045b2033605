package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// collationSQL selects the collation of the attribute a. The default one has the provider and the locale of the
// database.
const collationSQL = `SELECT json_build_object('name', collname, 'isNondeterministic', NOT collisdeterministic,
	'provider', CASE collprovider WHEN 'd' THEN datlocprovider ELSE collprovider END,
	'locale', CASE collprovider WHEN 'd' THEN coalesce(datlocale, datcollate) ELSE coalesce(colllocale, collcollate) END,
	'hasRules', CASE collprovider WHEN 'd' THEN daticurules ELSE collicurules END IS NOT NULL,
	'hasOtherByteOrder', getdatabaseencoding() NOT IN ('UTF8', 'LATIN1', 'SQL_ASCII'))
	FROM pg_collation, pg_database WHERE pg_collation.oid = attcollation AND datname = current_database()`

var (
	// byteOrderLocales are the locales of the C library that order by code points.
	byteOrderLocales = []string{"C", "POSIX", "C.UTF-8", "C.utf8"}
	// extensionTypes are those that views know by name, in whichever schema they are.
	extensionTypes = []string{"citext", "hstore"}
)

// collation is a row of collationSQL. It is zero for a type that has none.
type collation struct {
	// Provider is "b" for the builtin one, "c" for the C library, and "i" for ICU.
	Name, Provider, Locale       string
	IsNondeterministic, HasRules bool
	// HasOtherByteOrder says that the bytes of the database's encoding are not in the order of code points.
	HasOtherByteOrder bool
}

func (c *collation) ordersByBytes() bool {
	return c.Provider == "" || c.Provider == "b" || c.Provider == "c" && slices.Contains(byteOrderLocales, c.Locale)
}

// ViewCheck compares the views of the inspected configuration with the columns in the catalog.
type ViewCheck struct {
	// Config is that configuration, compiled with those columns. A table that lacks a mapped column keeps the recorded
	// ones.
	Config *config.Config
	// Recorded is the Typing of the inspected configuration.
	Recorded config.Typing
	// IsViewBlocked says, for the fingerprint of each inspected view, whether it has another one in Config, or depends
	// on an enum label that does not exist.
	IsViewBlocked map[string]bool
	// NeedsRecording says that the settings must take Config.Typing, because a view or a key depends on a difference.
	// A column that nothing reads by name is no such difference.
	NeedsRecording bool
	// ViewProblems holds the cause for each view that is refused in Config.
	ViewProblems map[string]string
	relations    []*relation
}

// checkViews sets c.ViewCheck, and adds a finding for each mistake. relations are those of the mappings of cfg.
func (c *Catalog) checkViews(cfg *config.Config, relations []*relation) {
	typing := cfg.Typing
	typing.Tables = map[string]viewlang.Table{}
	maps.Copy(typing.Tables, cfg.Typing.Tables)
	for i, mapping := range cfg.Postgres.Tables {
		if table, isComplete := describeTable(&mapping, relations[i]); isComplete {
			recorded := typing.Tables[mapping.GetName()]
			c.NeedsRecording = c.NeedsRecording || !slices.Equal(recorded.KeyColumns, table.KeyColumns)
			typing.Tables[mapping.GetName()] = table
		}
	}
	c.Config, c.Recorded, c.relations = cfg.Recompile(typing), cfg.Typing, relations
	c.IsViewBlocked, c.ViewProblems = map[string]bool{}, map[string]string{}
	for i, table := range c.Config.Tables {
		view, recorded := table.View, cfg.Tables[i].View
		if view == nil {
			continue
		}
		hasChanged := view.Fingerprint != recorded.Fingerprint
		c.NeedsRecording = c.NeedsRecording || hasChanged
		// Every node refuses a view with a Refusal by itself.
		c.IsViewBlocked[recorded.Fingerprint] = hasChanged && recorded.Refusal == ""
		if view.Refusal != "" {
			c.ViewProblems[table.Name] = view.Refusal
		}
		for _, mistake := range view.Mistakes {
			c.addFinding(Finding{Problem: mistake.Error(), Table: table.Name, ConcernsView: true})
		}
	}
	c.checkEnumLabels(relations)
	for _, table := range c.Config.Tables {
		// Such a view is served, so that a cluster that has it still starts.
		for _, order := range c.listDifferingOrders(table.View) {
			c.addFinding(Finding{Problem: c.describeOrder(order), Table: table.Name, ConcernsView: true})
		}
		if table.View != nil {
			for _, err := range table.View.RealComparisons {
				c.addFinding(Finding{Problem: err.Error(), Table: table.Name, ConcernsView: true})
			}
		}
	}
}

// listDifferingOrders returns the ColumnOrders of view, which may be nil, that are known to differ from SQL.
func (v *ViewCheck) listDifferingOrders(view *config.View) []viewlang.ColumnOrder {
	if view == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(view.ColumnOrders), func(order viewlang.ColumnOrder) bool {
		if order.Language == "" {
			return !v.hasCollation(func(c *collation) bool { return c.HasOtherByteOrder })
		}
		return !order.DiffersFromICU && !v.hasOwnRules(order.Collation) && !v.hasOtherLanguage(order)
	})
}

func (v *ViewCheck) describeOrder(order viewlang.ColumnOrder) string {
	if order.Language == "" {
		return order.Field.LocateError(errors.New("SQL orders this text by its bytes in the database's encoding, and a view " +
			"by those in UTF-8; write `collate: bytes`, which accepts the difference")).Error()
	}
	repair, cause := "", "ICU orders some letters of that language otherwise"
	if v.hasOwnRules(order.Collation) {
		repair = fmt.Sprintf("give the column an ICU collation without rules, such as \"%s-x-icu\"; or ", order.Language)
		cause = "that is a collation of the C library, or has rules of its own"
	} else if !order.DiffersFromICU {
		repair, cause = "write the language of that collation; or ", "that has the rules of another language"
	}
	return order.Field.LocateError(fmt.Errorf(
		"the language %s differs from the order of SQL for the collation %q, because %s; %s"+
			"apply string() to the ordered text, which keeps the language and accepts the difference; "+
			"or write `collate: bytes`, which equals COLLATE \"C\"", order.Language, order.Collation, cause, repair)).Error()
}

// hasOwnRules reports whether a mapped table has a collation called name that is not one of ICU's languages.
func (v *ViewCheck) hasOwnRules(name string) bool {
	return v.hasCollation(func(c *collation) bool { return c.Name == name && (c.Provider == "c" || c.HasRules) })
}

// hasOtherLanguage reports whether the column of order has an ICU locale that orders otherwise than its language.
func (v *ViewCheck) hasOtherLanguage(order viewlang.ColumnOrder) bool {
	return v.hasCollation(func(c *collation) bool {
		return c.Name == order.Collation && c.Provider == "i" && !order.MatchesLocale(c.Locale)
	})
}

func (v *ViewCheck) hasCollation(isSelected func(*collation) bool) bool {
	return slices.ContainsFunc(v.relations, func(r *relation) bool {
		return r != nil && slices.ContainsFunc(r.Members[0].Attributes, func(a attribute) bool { return isSelected(&a.Collation) })
	})
}

// checkEnumLabels blocks each view of c.Config with a literal that is no label of its enum, and the views above it.
// A view that was written for a release without types gets only a warning, because that release served it.
func (c *Catalog) checkEnumLabels(relations []*relation) {
	typing := c.Config.Typing
	typing.Tables = maps.Clone(typing.Tables)
	for i, mapping := range c.Config.Postgres.Tables {
		if table, isRecorded := typing.Tables[mapping.GetName()]; isRecorded && relations[i] != nil {
			table.EnumLabels = listEnumLabels(&relations[i].Members[0])
			typing.Tables[mapping.GetName()] = table
		}
	}
	for i, table := range c.Config.Recompile(typing).Tables {
		served := c.Config.Tables[i].View
		if served == nil || served.Refusal != "" {
			continue
		}
		for _, mistake := range table.View.Mistakes {
			c.addFinding(Finding{Problem: mistake.Error(), Table: table.Name, ConcernsView: true, IsWarning: served.IsUntyped})
		}
		if hasTypedMistake(table.View) {
			c.IsViewBlocked[served.Fingerprint], c.ViewProblems[table.Name] = true, table.View.Refusal
		}
	}
}

// hasTypedMistake reports whether view or one below it has a mistake, and is not migrated.
func hasTypedMistake(view *config.View) bool {
	return len(view.Mistakes) > 0 && !view.IsUntyped || slices.ContainsFunc(view.InputViews, hasTypedMistake)
}

// listEnumLabels returns viewlang.Table.EnumLabels, or nil if table has no enum column.
func listEnumLabels(table *member) (labels map[string][]string) {
	for _, a := range table.Attributes {
		if strings.TrimSuffix(describeType(a.Types), "[]") == "enum" {
			if labels == nil {
				labels = map[string][]string{}
			}
			labels[a.Name] = slices.Sorted(maps.Keys(a.Types[len(a.Types)-1].Labels))
		}
	}
	return labels
}

// ListMigrationFindings returns a warning for each of config.Config.ListMigrations.
func (v *ViewCheck) ListMigrationFindings() (findings []Finding) {
	for _, m := range v.Config.ListMigrations() {
		for _, order := range v.listDifferingOrders(m.Migrated) {
			m.Summary += fmt.Sprintf(". The text below has `collate: bytes`, as that release had, and the cluster %s, "+
				"which a file cannot have: %s", order.Language, v.describeOrder(order))
			m.YAML = strings.ReplaceAll(m.YAML, "collate: "+order.Language, "collate: bytes")
		}
		findings = append(
			findings,
			Finding{Problem: m.Summary, YAML: m.YAML, IsWarning: true, Table: m.View, ConcernsView: true},
		)
	}
	return findings
}

// describeTable returns the mapped columns of r, which may be nil, and reports whether all exist.
func describeTable(mapping *config.PostgresTable, r *relation) (table viewlang.Table, isComplete bool) {
	if r == nil {
		return table, false
	}
	root, isComplete := &r.Members[0], true
	describeColumns := func(names []string) (columns []viewlang.Column) {
		for _, name := range names {
			if attribute := root.findAttribute(name); attribute != nil {
				columns = append(columns, describeColumn(attribute))
			} else {
				isComplete = false
			}
		}
		return columns
	}
	table = viewlang.Table{
		From: root.Name, KeyLiterals: mapping.KeyLiterals, IsSingleValue: mapping.ValueColumn != "",
		KeyColumns: describeColumns(mapping.KeyColumns), ValueColumns: describeColumns(listValueColumns(mapping, root)),
	}
	return table, isComplete
}

func describeColumn(a *attribute) viewlang.Column {
	column := viewlang.Column{
		Name:               a.Name,
		Type:               describeType(a.Types),
		IsNondeterministic: a.Collation.IsNondeterministic,
	}
	if !a.Collation.ordersByBytes() {
		column.Collation = a.Collation.Name
		if !a.Collation.HasRules {
			column.Locale = a.Collation.Locale
		}
	}
	return column
}

// describeType returns the viewlang.Column.Type for attribute.Types.
func describeType(types []dataType) string {
	switch first := types[0]; {
	case first.Kind == "d":
		return describeType(types[1:])
	case first.Output == "array_out":
		return describeType(types[1:]) + "[]"
	case first.Kind == "e":
		return "enum"
	case first.OID == pgtype.VarcharOID:
		// No view depends on the length limit.
		return "character varying"
	case slices.Contains(extensionTypes, first.Name):
		return first.Name
	default:
		return first.SQLName
	}
}
