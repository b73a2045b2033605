package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// PlanTables describes, by table, the records that a reconciler would write under next, and the views that they block.
func (c *Connector) PlanTables(next *config.Config) (effects map[string]string, _ error) {
	effects = map[string]string{}
	return effects, c.runOnSettingsConnection(func(ctx context.Context, s *session, conn *pgx.Conn) (err error) {
		var batch pgx.Batch
		r := &reconciler{session: s}
		a := r.queueSystemRows(&batch)
		if err := conn.SendBatch(ctx, &batch).Close(); err != nil {
			return err
		}
		a.cfg = next
		if a.catalog, err = catalog.InspectAndCommit(ctx, conn, c.name, next, a.listEarlierMappings()...); err != nil {
			return err
		}
		planned, err := r.planRecords(ctx, a, nil)
		if err != nil {
			return err
		}
		for table, next := range planned {
			if next.Token != a.records[table].getToken() {
				effects[table] = next.describeLoad()
			}
		}
		unserved := a.listUnservedViews(planned)
		for _, table := range next.Tables {
			if table.View == nil {
				continue
			} else if slices.Contains(unserved, table.View.Fingerprint) {
				effects[table.Name] = "refused until the new mappings of its tables are loaded"
			} else if effect := describeInputLoads(table.View, a.records, planned); effect != "" {
				effects[table.Name] = effect
			}
		}
		return nil
	})
}

// describeLoad describes a record with a new token.
func (r *record) describeLoad() string {
	switch {
	case r.IsUnmapped:
		return "removed, with its copied rows"
	case r.Shape == nil:
		return "blocked: " + r.Cause
	case r.Earlier != nil:
		return "reloaded beside the present mapping, which is served meanwhile"
	case r.IsStaged:
		return "reloaded, and outdated meanwhile, because " + r.Cause
	default:
		return "loaded, and refused with its views meanwhile, because " + r.Cause
	}
}

// describeInputLoads returns "" if planned keeps every base table of view current.
func describeInputLoads(view *config.View, present map[string]*record, planned map[string]record) (effect string) {
	for _, table := range view.BaseTables {
		switch next := planned[table]; {
		case next.Token == present[table].getToken() || next.Earlier != nil:
		case next.Shape == nil:
			return "blocked with table " + table
		case !next.IsStaged:
			return "refused until table " + table + " is loaded"
		default:
			effect = "outdated until table " + table + " is reloaded"
		}
	}
	return effect
}
