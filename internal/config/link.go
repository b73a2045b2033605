package config

import (
	"cmp"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// linkTables turns the declarations into Config.Paths and Config.Tables.
func (b *builder) linkTables() {
	for _, declaration := range b.paths {
		b.addPath(declaration)
	}
	slices.SortFunc(b.config.Paths, func(x, y *Path) int {
		return cmp.Or(cmp.Compare(x.Limits.Budget, y.Limits.Budget), cmp.Compare(x.Name, y.Name))
	})
	b.config.Tables = nil
	for pathIndex, path := range b.config.Paths {
		path.Index, path.ShedRank = pathIndex, computeShedRank(path, b.config.Paths)
		for _, table := range path.Tables {
			table.Index = len(b.config.Tables)
			b.config.Tables = append(b.config.Tables, table)
		}
	}
	for _, declaration := range b.views {
		b.attachView(declaration)
	}
	b.rejectCycles()
	b.config.Postgres = parsePostgres(b.postgres, b.config.Tables)
	b.linkViews()
	b.computeAffectedPaths()
}

func (b *builder) addPath(declaration pathDeclaration) {
	path := declaration.path
	b.config.Paths = append(b.config.Paths, path)
	for _, field := range declaration.tables {
		name := field.ParseString()
		switch other := b.findTable(name); {
		case other != nil:
			field.Fail("table %q is already listed in path %q; a table has one budget", name, other.Path.Name)
		case len(b.config.Tables) == MaxTableCount:
			field.Fail("the paths list more than the limit of %d tables", MaxTableCount)
			return
		default:
			table := &Table{Name: name, Path: path}
			path.Tables = append(path.Tables, table)
			b.config.Tables = append(b.config.Tables, table)
		}
	}
}

func (b *builder) findTable(name string) *Table { return b.config.FindTable([]byte(name)) }

// attachView makes a table a view. A default view whose table or inputs no path lists is dropped.
func (b *builder) attachView(declaration viewDeclaration) {
	view := declaration.view
	table := b.findTable(view.Name)
	missingIndex := slices.IndexFunc(view.Inputs, func(input string) bool { return b.findTable(input) == nil })
	switch {
	case table != nil && missingIndex < 0:
		table.View = view
	case declaration.isDefault:
	case table == nil:
		declaration.field.Fail("no path lists view %q; add it to the tables of a path", view.Name)
	default:
		var names []string
		for _, other := range b.config.Tables {
			names = append(names, other.Name)
		}
		input := view.Inputs[missingIndex]
		declaration.field.Fail("no path lists the input %.80q; %s", input, yamlfile.SuggestName(input, names))
	}
}

func (b *builder) rejectCycles() {
	for _, declaration := range b.views {
		table := b.findTable(declaration.view.Name)
		// The default views have no cycle among themselves, so every cycle has one of the user's.
		if table == nil || declaration.isDefault {
			continue
		}
		if chain := b.findInputChain(table, table, map[*Table]bool{}); chain != nil {
			declaration.field.Fail("the view depends on itself: %s", strings.Join(chain, " -> "))
			return
		}
	}
}

// findInputChain returns the names from view to target if view reads target, directly or not.
func (b *builder) findInputChain(view, target *Table, visited map[*Table]bool) []string {
	if view.View == nil || visited[view] {
		return nil
	}
	visited[view] = true
	for _, name := range view.View.Inputs {
		if name == target.Name {
			return []string{view.Name, name}
		}
		if chain := b.findInputChain(b.findTable(name), target, visited); chain != nil {
			return slices.Insert(chain, 0, view.Name)
		}
	}
	return nil
}

func (b *builder) computeAffectedPaths() {
	for _, table := range b.config.Tables {
		table.AffectedPaths = []*Path{table.Path}
	}
	for _, table := range b.config.Tables {
		visited := map[*Table]bool{}
		b.addAffectedPath(table, table.Path, visited)
		for _, input := range b.config.Tables {
			if visited[input] && !slices.Contains(table.ExposedPaths, input.Path) {
				table.ExposedPaths = append(table.ExposedPaths, input.Path)
			}
		}
	}
}

// addAffectedPath adds path to table and to everything that table reads.
func (b *builder) addAffectedPath(table *Table, path *Path, visited map[*Table]bool) {
	if visited[table] {
		return
	}
	visited[table] = true
	if !slices.Contains(table.AffectedPaths, path) {
		table.AffectedPaths = append(table.AffectedPaths, path)
	}
	if table.View != nil {
		for _, input := range table.View.Inputs {
			b.addAffectedPath(b.findTable(input), path, visited)
		}
	}
}
