package config

import (
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/migration"
)

// buildBaseSchemas sets the Schema and the keyLiterals of each base table.
func (b *builder) buildBaseSchemas() {
	for i := 0; b.config.Postgres != nil && i < len(b.config.Postgres.Tables); i++ {
		mapping := &b.config.Postgres.Tables[i]
		if table := b.findTable(mapping.GetName()); table != nil {
			table.keyLiterals = mapping.KeyLiterals
		}
	}
	for _, table := range b.config.Tables {
		table.hasMappedKeys = b.config.Postgres != nil
		switch recorded, isRecorded := b.config.Typing.Tables[table.Name]; {
		case table.View != nil:
		case b.config.Postgres == nil:
			table.Schema = viewlang.NewEmbeddedSchema()
		case isRecorded:
			table.Schema = viewlang.NewTableSchema(recorded)
		}
	}
}

// compileView type-checks a view whose inputs are linked. A mistake refuses a user's file, but only the view in a
// stored configuration, because DDL or an upgrade can cause one.
func (b *builder) compileView(view *View) {
	declaration := b.views[slices.IndexFunc(b.views, func(other viewDeclaration) bool { return other.view == view })]
	inputs := map[string]*viewlang.Schema{}
	for _, name := range view.Inputs {
		inputs[name] = b.findTable(name).Schema
	}
	view.HasCanonicalText = b.config.Typing.HasCanonicalText
	schema, mistakes := view.Compile(inputs)
	field := declaration.field
	view.IsUntyped = !declaration.isDefault && b.config.Typing.isUntyped(view.Name) &&
		field.GetDocumentError() == nil && !migration.HasTypedFields(field)
	if view.IsUntyped {
		migrated := migration.MigrateView(field, inputs, b.config.Typing.Tables)
		view.Definition, view.MigratedYAML = migrated.Definition, migrated.YAML
		schema, mistakes = migrated.Schema, migrated.Mistakes
	}
	for _, mistake := range mistakes {
		if view.Mistakes = append(view.Mistakes, mistake.Field.LocateError(mistake.Err)); !view.IsUntyped {
			mistake.Field.FailUnlessStored("%w", mistake.Err)
		}
	}
	if len(mistakes) > 0 {
		view.Refusal = fmt.Sprintf(
			"the definition of view %s needs an edit, and `freshpath config apply`: %v",
			view.Name,
			mistakes[0].Err,
		)
	}
	for _, name := range view.Inputs {
		switch input := b.findTable(name); {
		case view.Refusal != "" || input.Schema != nil:
		case input.View != nil:
			view.Refusal, view.AwaitsColumns = input.View.Refusal, input.View.AwaitsColumns
		default:
			view.Refusal, view.AwaitsColumns = lookup.DescribeTableRefusal(name, "no connector has recorded its columns"), true
		}
	}
	if view.Refusal == "" {
		b.findTable(view.Name).Schema = schema
	} else {
		view.Refuse(errors.New(view.Refusal))
	}
}
