package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/keyformat"
	"github.com/betterfield/freshpath/internal/config/viewdef"
)

// typeFamilies holds, for each type that SQL compares with types of another text, one member of that family.
var typeFamilies = map[uint32]uint32{
	pgtype.Int2OID: pgtype.NumericOID, pgtype.Int4OID: pgtype.NumericOID, pgtype.Int8OID: pgtype.NumericOID,
	pgtype.NumericOID: pgtype.NumericOID, pgtype.Float4OID: pgtype.NumericOID, pgtype.Float8OID: pgtype.NumericOID,
	pgtype.DateOID: pgtype.DateOID, pgtype.TimestampOID: pgtype.DateOID, pgtype.TimestamptzOID: pgtype.DateOID,
	pgtype.TimeOID: pgtype.TimeOID, pgtype.TimetzOID: pgtype.TimeOID, pgtype.InetOID: pgtype.InetOID, pgtype.CIDROID: pgtype.InetOID,
	pgtype.TextOID: pgtype.TextOID, pgtype.BPCharOID: pgtype.TextOID,
}

// joinColumn is one side of a viewdef.Comparison. All its fields are zero for a computed value.
type joinColumn struct {
	attribute
	table string
	// baseType is the type without domains. Its Modifier is that of the column.
	baseType dataType
}

// textForm is equal for two types that give equal values the same text.
type textForm struct {
	typeOID uint32
	// size is the scale of a number, or the modifier of a padded string.
	size int
}

// checkJoins adds a finding for each view with a join that can miss a row which SQL finds. relations are those of the
// mappings of cfg.
func (c *Catalog) checkJoins(cfg *config.Config, relations []*relation) {
	findColumn := func(origin keyformat.Origin) joinColumn {
		index := slices.IndexFunc(cfg.Postgres.Tables, func(mapping config.PostgresTable) bool { return mapping.GetName() == origin.Table })
		if index < 0 || relations[index] == nil {
			return joinColumn{}
		}
		return newJoinColumn(&relations[index].Members[0], origin.Column)
	}
	hasInexactJoin := map[*config.View]bool{}
	for _, table := range cfg.Tables {
		if table.View == nil {
			continue
		}
		for i, join := range table.View.Joins {
			if problem := findJoinProblem(table.View.ListComparisons(i), findColumn); problem != "" {
				problem = fmt.Sprintf("view %s can miss rows of %s, because it joins %s", table.Name, join.Table, problem)
				c.ViewProblems[table.Name] = cmp.Or(c.ViewProblems[table.Name], problem)
				c.addFinding(Finding{Problem: problem, Table: join.Table, ConcernsView: true})
				hasInexactJoin[table.View] = true
			}
		}
	}
	var isBlocked func(view *config.View) bool
	isBlocked = func(view *config.View) bool {
		return hasInexactJoin[view] || slices.ContainsFunc(view.InputViews, isBlocked)
	}
	c.IsViewBlocked = map[string]bool{}
	for _, table := range cfg.Tables {
		if table.View == nil {
			continue
		}
		if c.IsViewBlocked[table.View.Fingerprint] = isBlocked(table.View); isBlocked(table.View) {
			c.ViewProblems[table.Name] = cmp.Or(c.ViewProblems[table.Name], "view "+table.Name+" reads a view whose join can miss rows")
		}
	}
}

func findJoinProblem(comparisons []viewdef.Comparison, findColumn func(keyformat.Origin) joinColumn) (problem string) {
	// Two mappings of one SQL row have the same text for each column.
	isSameRow := true
	for _, comparison := range comparisons {
		source, joined := findColumn(comparison.Source), findColumn(comparison.Joined)
		isSameRow = isSameRow && !comparison.IsGrouped && source.table == joined.table && source.Name == joined.Name
		problem = cmp.Or(problem, describeMismatch(&source, &joined, comparison.IsTextual))
	}
	if isSameRow {
		return ""
	}
	return problem
}

func describeMismatch(source, joined *joinColumn, isTextual bool) string {
	const normalizationHint = "join on columns of type text with a deterministic collation that hold a normalized value, such as lower() of these"
	family := typeFamilies[joined.baseType.OID]
	switch {
	case joined.Collation != "" || source.Collation != "":
		return fmt.Sprintf("%s to %s without the nondeterministic collation %q; %s", source, joined, cmp.Or(joined.Collation, source.Collation), normalizationHint)
	case joined.isCitext() && source.isCitext():
		// SQL compares citext with text as text.
		return fmt.Sprintf("%s to %s with regard to case; %s", source, joined, normalizationHint)
	case joined.baseType.OID == pgtype.IntervalOID && source.baseType.OID == pgtype.IntervalOID:
		return fmt.Sprintf("%s to %s by their text, in which '24 hours' is not '1 day'; join on columns that hold a number of seconds", source, joined)
	case joined.hasInexactElements() && source.hasInexactElements():
		return fmt.Sprintf("%s to %s by their text, which can differ between equal values; join on columns of a scalar type", source, joined)
	case isTextual && family == pgtype.NumericOID && family == typeFamilies[source.baseType.OID] && (!joined.hasFixedScale() || source.getTextForm() != joined.getTextForm()):
		return fmt.Sprintf("%s to %s by the text of their keys, in which 19.0 is not 19; give both an integer type or numeric with one scale, or use the field as the placeholder, as in <row.%s>", source, joined, source.Name)
	case family == 0 || family != typeFamilies[source.baseType.OID] || source.getTextForm() == joined.getTextForm():
		return ""
	case family != pgtype.NumericOID:
		return fmt.Sprintf("%s to %s, which spell equal values differently; give both one type, or convert the placeholder with an expression", source, joined)
	}
	return ""
}

func newJoinColumn(table *member, name string) joinColumn {
	found := table.findAttribute(name)
	if found == nil {
		return joinColumn{}
	}
	column, modifier := joinColumn{attribute: *found, table: table.Name}, found.Modifier
	for _, next := range found.Types {
		if column.baseType = next; next.Kind != "d" {
			break
		}
		modifier = max(modifier, next.Modifier)
	}
	column.baseType.OID, column.baseType.Modifier = NormalizeType(column.baseType.OID), modifier
	return column
}

// String implements fmt.Stringer.
func (c *joinColumn) String() string {
	if c.table == "" {
		return "a computed value"
	}
	return fmt.Sprintf("column %q of table %s (%s)", c.Name, c.table, c.TypeName)
}

func (c *joinColumn) isCitext() bool { return c.baseType.Name == "citext" }

func (c *joinColumn) getTextForm() textForm {
	// The modifier of numeric is 4 more than its precision and its scale, which is in the low 11 bits and has a sign.
	const modifierOffset, scaleMask, scaleSign = 4, 0x7ff, 0x400
	switch oid, modifier := c.baseType.OID, c.baseType.Modifier; {
	case oid == pgtype.Int2OID || oid == pgtype.Int4OID || oid == pgtype.Int8OID:
		return textForm{typeOID: pgtype.NumericOID}
	case oid == pgtype.NumericOID && modifier >= modifierOffset:
		return textForm{typeOID: oid, size: max(0, ((modifier-modifierOffset)&scaleMask^scaleSign)-scaleSign)}
	case oid == pgtype.NumericOID || oid == pgtype.BPCharOID:
		return textForm{typeOID: oid, size: modifier}
	default:
		return textForm{typeOID: oid}
	}
}

// hasFixedScale reports whether the number c has one text for each value. A floating-point zero has two.
func (c *joinColumn) hasFixedScale() bool {
	form := c.getTextForm()
	return form.typeOID == pgtype.NumericOID && form.size >= 0
}

// hasInexactElements reports whether c is jsonb, or an array or a range of a type whose equal values can differ in their text.
func (c *joinColumn) hasInexactElements() bool {
	inexactOIDs := []uint32{pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.IntervalOID, pgtype.JSONBOID}
	return c.baseType.OID == pgtype.JSONBOID || slices.ContainsFunc(c.Types, func(element dataType) bool {
		return element.Kind != "d" && element.Name != c.baseType.Name && (element.Name == "citext" || slices.Contains(inexactOIDs, element.OID))
	})
}
