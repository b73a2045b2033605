package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// typeFamilies holds, for each type that SQL compares with types of another text, one member of that family.
var typeFamilies = map[uint32]uint32{
	pgtype.Int2OID: pgtype.NumericOID, pgtype.Int4OID: pgtype.NumericOID, pgtype.Int8OID: pgtype.NumericOID,
	pgtype.NumericOID: pgtype.NumericOID, pgtype.Float4OID: pgtype.NumericOID, pgtype.Float8OID: pgtype.NumericOID,
	pgtype.DateOID: pgtype.DateOID, pgtype.TimestampOID: pgtype.DateOID, pgtype.TimestamptzOID: pgtype.DateOID,
	pgtype.TimeOID: pgtype.TimeOID, pgtype.TimetzOID: pgtype.TimeOID, pgtype.InetOID: pgtype.InetOID, pgtype.CIDROID: pgtype.InetOID,
	pgtype.TextOID: pgtype.TextOID, pgtype.BPCharOID: pgtype.TextOID,
}

// joinColumn is one side of a viewlang.Comparison. All its fields are zero for a computed value.
type joinColumn struct {
	attribute
	table string
	// baseType is the type without domains. Its Modifier is that of the column.
	baseType dataType
	spelling keyformat.Spelling
	// hasDefaultMoneyFormat is that of the Catalog.
	hasDefaultMoneyFormat bool
}

// textForm is equal for two types that give equal values the same text.
type textForm struct {
	typeOID uint32
	// size is the scale of a number, or the modifier of a padded string.
	size int
}

// findViewColumn returns the zero value if origin is no column, or if its Assumption does not hold.
func (c *Catalog) findViewColumn(cfg *config.Config, relations []*relation, origin keyformat.Origin) joinColumn {
	for assumption := origin.Assumption; assumption != nil; assumption = assumption.Previous {
		if column := c.findViewColumn(cfg, relations, assumption.Column); !column.lacksSeparator(assumption.Separator) {
			return joinColumn{}
		}
	}
	index := slices.IndexFunc(cfg.Postgres.Tables, func(mapping config.PostgresTable) bool { return mapping.GetName() == origin.Table })
	if index < 0 || relations[index] == nil {
		return joinColumn{}
	}
	column := newJoinColumn(&relations[index].Members[0], origin)
	column.hasDefaultMoneyFormat = c.hasDefaultMoneyFormat
	return column
}

// checkJoins adds a finding for each view with a join that can miss a row which SQL finds, or that reads a member which
// the type of its column cannot have. relations are those of the mappings of cfg.
func (c *Catalog) checkJoins(cfg *config.Config, relations []*relation) {
	findColumn := func(origin keyformat.Origin) joinColumn { return c.findViewColumn(cfg, relations, origin) }
	hasProblem := map[*config.View]bool{}
	for _, table := range cfg.Tables {
		if table.View == nil {
			continue
		}
		addProblem := func(input, problem string) {
			c.ViewProblems[table.Name], hasProblem[table.View] = cmp.Or(c.ViewProblems[table.Name], problem), true
			c.addFinding(Finding{Problem: problem, Table: input, ConcernsView: true})
		}
		for i, join := range table.View.Joins {
			if problem := findJoinProblem(table.View.ListComparisons(i), findColumn); problem != "" {
				addProblem(join.Table, fmt.Sprintf("view %s can miss rows of %s, because it joins %s", table.Name, join.Table, problem))
			}
		}
		for _, origin := range table.View.ListWholeValues() {
			if column := findColumn(origin); !column.isExactAsWholeValue() {
				addProblem(origin.Table, fmt.Sprintf("view %s can use %s as a string, and would take text such as 4.10 as JSON; map it under `columns` instead of `value`, and use row.%s; for a number use float(), and for a document the type json", table.Name, &column, column.Name))
			}
		}
		if problem, input := findComparisonProblem(table.View.Definition, findColumn); problem != "" {
			addProblem(input, fmt.Sprintf("view %s compares %s", table.Name, problem))
		}
		for _, origin := range table.View.ListOrderedColumns() {
			if column := findColumn(origin); column.checkOrder() != "" {
				addProblem(origin.Table, fmt.Sprintf("view %s orders %s by %s", table.Name, &column, column.checkOrder()))
			}
		}
		for _, read := range table.View.ListMemberReads() {
			if column := findColumn(read.Column); !column.canHaveMembers() {
				addProblem(read.Column.Table, fmt.Sprintf("view %s reads the member %q of %s, which has none", table.Name, read.Name, &column))
			}
		}
	}
	var isBlocked func(view *config.View) bool
	isBlocked = func(view *config.View) bool {
		return hasProblem[view] || slices.ContainsFunc(view.InputViews, isBlocked)
	}
	c.IsViewBlocked = map[string]bool{}
	for _, table := range cfg.Tables {
		if table.View == nil {
			continue
		}
		if c.IsViewBlocked[table.View.Fingerprint] = isBlocked(table.View); isBlocked(table.View) {
			c.ViewProblems[table.Name] = cmp.Or(c.ViewProblems[table.Name], "view "+table.Name+" reads a view that is blocked")
		}
	}
}

func findJoinProblem(comparisons []viewlang.Comparison, findColumn func(keyformat.Origin) joinColumn) (problem string) {
	// Two mappings of one SQL row have the same text for each column.
	isSameRow := true
	for _, comparison := range comparisons {
		source, joined := findColumn(comparison.Source), findColumn(comparison.Joined)
		if (comparison.HasOneSubstring || source.isSplitBy(comparison.SourceSeparator)) && (source.table != joined.table || source.Name != joined.Name) {
			// A substring is plain text.
			source = joinColumn{}
		}
		if spellingProblem := describeSpellingMismatch(&source, &joined, comparison); spellingProblem != "" {
			return spellingProblem
		}
		isSameRow = isSameRow && !comparison.CanBeOtherRow && !comparison.Source.IsElement && source.table == joined.table && source.Name == joined.Name &&
			(!comparison.IsTextual || source.spelling.HasShortestNumbers() == joined.spelling.HasShortestNumbers() || typeFamilies[joined.baseType.OID] != pgtype.NumericOID)
		problem = cmp.Or(problem, describeMismatch(&source, &joined, comparison.IsTextual))
	}
	if isSameRow {
		return ""
	}
	return problem
}

// describeSpellingMismatch concerns the types whose JSON differs from their text.
func describeSpellingMismatch(source, joined *joinColumn, comparison viewlang.Comparison) string {
	switch oid := joined.baseType.OID; {
	case oid != source.baseType.OID || source.spelling.HasColumnText() == joined.spelling.HasColumnText():
	case oid == pgtype.BoolOID && comparison.IsTextual:
		return fmt.Sprintf("%s to %s by the text of their keys, in which t is not true; use the field as the placeholder, as in <row.%s>", source, joined, source.Name)
	case (oid == pgtype.TimestampOID || oid == pgtype.TimestamptzOID) && !comparison.RespellsTimestamps:
		return fmt.Sprintf("%s to %s, whose key and field spell a timestamp differently; list both under `columns`, and use the field as the placeholder", source, joined)
	}
	return ""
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
	case isTextual && family == pgtype.NumericOID && family == typeFamilies[source.baseType.OID] && !source.spellsNumbersAs(joined):
		return fmt.Sprintf("%s to %s by the text of their keys, in which 19.0 is not 19; give both an integer type or numeric with one scale, or use the field as the placeholder, as in <row.%s>", source, joined, source.Name)
	case family == 0 || family != typeFamilies[source.baseType.OID] || source.getTextForm() == joined.getTextForm():
		return ""
	case family != pgtype.NumericOID:
		return fmt.Sprintf("%s to %s, which spell equal values differently; give both one type, or convert the placeholder with an expression", source, joined)
	}
	return ""
}

func newJoinColumn(table *member, origin keyformat.Origin) joinColumn {
	found := table.findAttribute(origin.Column)
	if found == nil {
		return joinColumn{}
	}
	column, modifier := joinColumn{attribute: *found, table: table.Name, spelling: origin.Spelling}, found.Modifier
	if origin.IsElement {
		arrayIndex := slices.IndexFunc(found.Types, func(next dataType) bool { return next.Output == "array_out" && next.Kind != "d" })
		if arrayIndex < 0 {
			return joinColumn{}
		}
		column.Types = found.Types[arrayIndex+1:]
	}
	for _, next := range column.Types {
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

// checkOrder returns the cause and the remedy if a view orders the values of c unlike SQL.
func (c *joinColumn) checkOrder() string {
	switch {
	case c.baseType.Kind == "e" && c.baseType.JSONCast == nil:
		return "the text of its labels, but SQL by their positions; list the labels with `in`, map them to numbers with ?:, or apply string()"
	case c.baseType.OID == pgtype.IntervalOID || c.baseType.OID == moneyOID:
		return "its text, but SQL by its value; map a column that holds a number, or apply string()"
	}
	return ""
}

// isSplitBy reports whether separator lies within the text of each finite value of c.
func (c *joinColumn) isSplitBy(separator byte) bool {
	switch c.baseType.OID {
	case pgtype.DateOID, pgtype.UUIDOID:
		return separator == '-'
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		return separator == '-' || separator == ' '
	default:
		return separator == '.' && c.baseType.OID == pgtype.NumericOID && c.getTextForm().size > 0
	}
}

// lacksSeparator reports whether the type of c has no value with separator in its text.
func (c *joinColumn) lacksSeparator(separator byte) bool {
	characters, isKnown := typeCharacters[c.baseType.OID]
	return isKnown && strings.IndexByte(characters, separator) < 0 && !unicode.IsLetter(rune(separator))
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

// spellsNumbersAs reports whether the numbers c and other have one text for each value. A floating-point zero has two.
func (c *joinColumn) spellsNumbersAs(other *joinColumn) bool {
	form, otherForm := c.getTextForm(), other.getTextForm()
	isShortest, isOtherShortest := c.spelling.HasShortestNumbers(), other.spelling.HasShortestNumbers()
	switch integer := (textForm{typeOID: pgtype.NumericOID}); {
	case c.spelling == keyformat.SpellingValue:
		// The view has a JSON number, whose other spellings the join finds.
		return true
	case isShortest || isOtherShortest:
		return (isShortest || form == integer) && (isOtherShortest || otherForm == integer)
	}
	return form == otherForm && form.typeOID == pgtype.NumericOID && form.size >= 0
}

// isExactAsWholeValue reports whether each text of c is either no JSON, or the JSON of its value.
func (c *joinColumn) isExactAsWholeValue() bool {
	if c.baseType.Kind == "e" {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(c.baseType.Labels)), func(label string) bool { return viewlang.IsValidJSON([]byte(label)) })
	}
	oid, exactOIDs := c.baseType.OID, []uint32{pgtype.BoolOID, pgtype.UUIDOID, pgtype.JSONOID, pgtype.JSONBOID, pgtype.IntervalOID, pgtype.MacaddrOID}
	return c.table == "" || slices.Contains(exactOIDs, oid) || typeFamilies[oid] != 0 && typeFamilies[oid] != pgtype.TextOID
}

// canHaveMembers reports whether c can be a JSON object. As the whole value of a row, text can be one too.
func (c *joinColumn) canHaveMembers() bool {
	oid := c.baseType.OID
	return c.table == "" || oid == pgtype.JSONOID || oid == pgtype.JSONBOID || c.baseType.JSONCast != nil && oid >= firstUserOID ||
		c.spelling == keyformat.SpellingValue && (oid == pgtype.ByteaOID || typeFamilies[oid] == pgtype.TextOID || oid >= firstUserOID)
}

// hasInexactElements reports whether c is jsonb, or an array or a range of a type whose equal values can differ in their text.
func (c *joinColumn) hasInexactElements() bool {
	inexactOIDs := []uint32{pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.IntervalOID, pgtype.JSONBOID}
	return c.baseType.OID == pgtype.JSONBOID || slices.ContainsFunc(c.Types, func(element dataType) bool {
		return element.Kind != "d" && element.Name != c.baseType.Name && (element.Name == "citext" || slices.Contains(inexactOIDs, element.OID))
	})
}
