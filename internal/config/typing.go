package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// AllViews stands for every view of the file in Typing.UntypedViews.
const AllViews = "*"

// Typing is what the views of a configuration are compiled with, beside its text. The settings store it, so that
// every node compiles the same views. It is immutable.
type Typing struct {
	// Tables holds the columns of each mapped SQL table, by base table, as a connector has recorded them.
	Tables map[string]viewlang.Table `json:"tables,omitempty"`
	// ChangedAt holds, for each of Tables in which a column has changed its type, a commit index after that DDL.
	ChangedAt map[string]freshness.CommitIndex `json:"changed_at,omitempty"`
	// UntypedViews names the views that were written for a release without types, and are migrated.
	UntypedViews []string `json:"untyped_views,omitempty"`
	// HasCanonicalText is that of each viewlang.Definition, and also allows its RejectsCutKeyParts. It needs version.Bindings.
	HasCanonicalText bool `json:"has_canonical_text,omitempty"`
}

// Equals reports whether t and other have the same content.
func (t Typing) Equals(other Typing) bool {
	hasTables := len(t.Tables)+len(other.Tables) > 0
	return slices.Equal(t.UntypedViews, other.UntypedViews) && maps.Equal(t.ChangedAt, other.ChangedAt) &&
		t.HasCanonicalText == other.HasCanonicalText && (!hasTables || reflect.DeepEqual(t.Tables, other.Tables))
}

// MarkChanges returns t with its ChangedAt. t replaces previous, and has the columns as of index.
func (t Typing) MarkChanges(previous Typing, index freshness.CommitIndex) Typing {
	t.ChangedAt = map[string]freshness.CommitIndex{}
	for name, table := range t.Tables {
		if changedAt, hasChanged := previous.ChangedAt[name]; hasChanged {
			t.ChangedAt[name] = changedAt
		}
		types := map[string]string{}
		for _, column := range slices.Concat(previous.Tables[name].KeyColumns, previous.Tables[name].ValueColumns) {
			types[column.Name] = column.Type
		}
		for _, column := range slices.Concat(table.KeyColumns, table.ValueColumns) {
			if previousType, isKnown := types[column.Name]; isKnown && previousType != column.Type {
				t.ChangedAt[name] = index
			}
		}
	}
	return t
}

func (t Typing) isUntyped(view string) bool {
	return slices.Contains(t.UntypedViews, AllViews) || slices.Contains(t.UntypedViews, view)
}

// Recompile returns the configuration that the text of c gives with typing. Its tables have the same indexes.
func (c *Config) Recompile(typing Typing) *Config {
	if typing.Equals(c.Typing) {
		return c
	}
	compiled, err := ParseTyped(c.fileName, []byte(c.Text), typing)
	if err != nil {
		panic(fmt.Sprintf("a mistake that depends on types has refused a whole configuration: %v", err))
	}
	compiled.Restore, compiled.PathsVersion = c.Restore, c.PathsVersion
	return compiled
}

// ListUntypedViews returns the Typing.UntypedViews of next, which replaces c. A view keeps its meaning until its
// definition is edited.
func (c *Config) ListUntypedViews(next *Config) (names []string) {
	for _, table := range next.Tables {
		previous := c.FindTable([]byte(table.Name))
		if table.View != nil && previous != nil && previous.View != nil && previous.View.IsUntyped &&
			previous.View.writtenText == table.View.writtenText {
			names = append(names, table.Name)
		}
	}
	return names
}

// HasView reports whether c has a view with the name, the definition and the types of view.
func (c *Config) HasView(view *View) bool {
	table := c.FindTable([]byte(view.Name))
	return table != nil && table.View != nil && table.View.Fingerprint == view.Fingerprint
}

// IsReplacedBy reports whether c serves a view with the name of view, under another definition or with other types.
func (c *Config) IsReplacedBy(view *View) bool {
	table := c.FindTable([]byte(view.Name))
	return table != nil && table.View != nil && table.View.Refusal == "" && !c.HasView(view)
}

// Migration describes what becomes of a view if it was written for a release without types.
type Migration struct {
	View string
	// Summary is one line, and YAML is empty or the entry of `views` to paste.
	Summary, YAML string
	Migrated      *View
}

// ListMigrations returns one for each view of c that would change, or would need a manual edit.
func (c *Config) ListMigrations() (migrations []Migration) {
	for _, table := range c.Recompile(Typing{Tables: c.Typing.Tables, UntypedViews: []string{AllViews}}).Tables {
		view := table.View
		if view == nil || !view.IsUntyped {
			continue
		}
		addMigration := func(outcome, yamlText string) {
			summary := fmt.Sprintf("if view %s was written for cd0fa5f or earlier, an upgraded cluster %s", view.Name, outcome)
			migrations = append(migrations, Migration{View: view.Name, Summary: summary, YAML: yamlText, Migrated: view})
		}
		if len(view.Mistakes) > 0 {
			addMigration(fmt.Sprintf("refuses it until this is repaired: %v", view.Mistakes[0]), view.MigratedYAML)
		} else if view.MigratedYAML != "" {
			addMigration("runs it as follows; paste that into the file", view.MigratedYAML)
		}
	}
	return migrations
}
