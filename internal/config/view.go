package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

const (
	// viewSemanticsVersion is part of every fingerprint. Raise it when a release computes different
	// rows from the same definition, so that builders and caches discard the old ones.
	viewSemanticsVersion = 6
	// maxViewStageCount bounds the views that one view evaluates: itself and those it reads, directly or not.
	maxViewStageCount = 16
)

// View is a materialized view linked to its inputs.
type View struct {
	*viewlang.Definition
	// Inputs are the tables and views that the view reads directly.
	Inputs []string
	// InputViews are the views among Inputs.
	InputViews []*View
	// BaseTables are the base tables that the view reads, directly or not, in ascending order.
	BaseTables []string
	// Fingerprint changes whenever the definition of the view, or of a view below it, does.
	Fingerprint string
	// MinIndex is the first commit index at which BaseTables are known to have the types of the compiled view.
	MinIndex freshness.CommitIndex
	// CanEscalate says that AppendInputKey and AppendRow give a row from base tables.
	CanEscalate bool
	// Mistakes are the type errors of the definition, each with its file and line.
	Mistakes []error
	// Refusal is empty, or says why every row is refused: the view or one below it has a mistake, or else
	// AwaitsColumns, because Typing.Tables lacks one of its base tables.
	Refusal       string
	AwaitsColumns bool
	// IsUntyped says that the view is among Typing.UntypedViews. MigratedYAML is then its entry of `views` in today's
	// language, unless that is the written one.
	IsUntyped    bool
	MigratedYAML string
	// MaxRoutedTagBytes, unless it is zero, is the length of a hash tag above which the stand-in of an input with that
	// tag can be in another slot.
	MaxRoutedTagBytes int

	// fromTable is the one of Definition.FromTable.
	fromTable *Table
	// writtenText is the CanonicalText before a migration.
	writtenText      string
	stageCount       int
	isComputedOnRead bool
}

// IsPartitionedBy reports whether a row of baseTable that has a hash tag can affect only rows of the
// view with that tag.
func (v *View) IsPartitionedBy(baseTable string) bool {
	for _, input := range v.InputViews {
		if slices.Contains(input.BaseTables, baseTable) && (!v.PreservesHashTag(input.Name) || !input.IsPartitionedBy(baseTable)) {
			return false
		}
	}
	return !slices.Contains(v.Inputs, baseTable) || v.PreservesHashTag(baseTable)
}

// parseView reads the definition of the view called field.Name.
func parseView(field yamlfile.Field) *View {
	definition := viewlang.Parse(field)
	view := &View{Definition: definition, Inputs: []string{definition.FromTable}, writtenText: definition.CanonicalText}
	for _, join := range definition.Joins {
		if !slices.Contains(view.Inputs, join.Table) {
			view.Inputs = append(view.Inputs, join.Table)
		}
	}
	return view
}

// linkViews completes each view that is attached to a table.
func (b *builder) linkViews() {
	b.buildBaseSchemas()
	for _, declaration := range b.views {
		view := declaration.view
		if table := b.findTable(view.Name); table == nil || table.View != view {
			continue
		}
		b.linkView(view)
		if view.stageCount > maxViewStageCount {
			declaration.field.Fail("the view and the views below it exceed the limit of %d", maxViewStageCount)
		}
		for _, input := range view.InputViews {
			if input.IsOrdered() {
				declaration.field.Fail("view %q has order_by, so no view can read it; read its inputs instead", input.Name)
			}
			if slices.Contains(view.VersionedTables, input.Name) {
				declaration.field.Fail("the version of a row of view %q cannot be read, because it can differ between builders", input.Name)
			}
		}
	}
}

// linkView terminates on a cycle too, which rejectCycles reports.
func (b *builder) linkView(view *View) {
	if view.stageCount > 0 {
		return
	}
	view.stageCount = 1
	for _, name := range view.Inputs {
		input := b.findTable(name).View
		if input == nil {
			view.BaseTables = append(view.BaseTables, name)
			continue
		}
		b.linkView(input)
		view.InputViews, view.BaseTables = append(view.InputViews, input), append(view.BaseTables, input.BaseTables...)
		view.stageCount = min(view.stageCount+input.stageCount, maxViewStageCount+1)
	}
	view.BaseTables = slices.Compact(slices.Sorted(slices.Values(view.BaseTables)))
	for _, name := range view.BaseTables {
		view.MinIndex = max(view.MinIndex, b.config.Typing.ChangedAt[name])
	}
	b.compileView(view)
	view.CanBaseRowsFail, view.ReadsViews = b.config.Postgres != nil, len(view.InputViews) > 0
	text := fmt.Appendf(nil, "%d;%s%q", viewSemanticsVersion, view.CanonicalText, view.TypeText)
	for _, name := range view.Inputs {
		if input := b.findTable(name).View; input != nil {
			text = append(text, input.Fingerprint...)
		} else if b.config.Postgres != nil && b.config.Postgres.mapsColumns(name) {
			view.ColumnTables, text = append(view.ColumnTables, name), fmt.Appendf(text, "columns of %s;", name)
		}
	}
	b.linkStandIns(view)
	if view.RejectsCutKeyParts {
		text = append(text, "cut key parts;"...)
	}
	digest := sha256.Sum256(text)
	view.Fingerprint = hex.EncodeToString(digest[:12])
	if view.isComputedOnRead = view.Refusal != ""; view.isComputedOnRead {
		return
	}
	view.CanEscalate = view.HasKnownInputKeys() && len(view.InputViews) == 0
	view.isComputedOnRead = view.CanEscalate && !slices.ContainsFunc(view.BaseTables, func(name string) bool { return !view.IsPartitionedBy(name) })
}

// linkStandIns sets the fields for the SQL rows whose key is too long.
func (b *builder) linkStandIns(view *View) {
	view.fromTable = b.findTable(view.FromTable)
	view.RejectsCutKeyParts = view.CanBaseRowsFail && view.ReadsLongKeyParts && b.config.Typing.HasCanonicalText
	for _, name := range view.BaseTables {
		if literals := b.findTable(name).keyLiterals; len(literals) > 1 {
			maxLength, _ := keyformat.ComputeStandInLengths(literals)
			view.MaxRoutedTagBytes = min(cmp.Or(view.MaxRoutedTagBytes, maxLength), maxLength)
		}
	}
}

// FindFromStandInPrefix is Table.FindStandInPrefix of the `from` table.
func (v *View) FindFromStandInPrefix(fromPrefix []byte) []byte {
	return v.fromTable.FindStandInPrefix(fromPrefix)
}
