package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// A partition that is added and removed between two inspections is in no record, so only the stream shows its rows.
// They have left the table with it, which therefore needs no load. A record with a new Revision makes the table
// outdated from the first of those changes on.

// unknownLeafCause begins a load instead, for a record that cannot have a Revision.
const unknownLeafCause = "it had a partition that no connector has inspected"

// unknownLeafChange is a pending commit that has changed a relation with possibleParents.
type unknownLeafChange struct {
	relation *relation
	commit   commitID
}

// listPossibleParents returns the partitioned tables whose mapped columns r has, unless r is a leaf of any table.
func (r *relation) listPossibleParents(tables []*tableState, encoding textEncoding) (parents []*tableState) {
	lacksColumn := func(column catalog.Column) bool {
		return !slices.ContainsFunc(r.Columns, func(sent *pglogrepl.RelationMessageColumn) bool {
			return string(encoding.decodeText([]byte(sent.Name))) == column.Name
		})
	}
	for _, table := range tables {
		if shape := table.Shape; shape.HasLeaf(r.RelationID) {
			return nil
		} else if shape != nil && shape.IsPartitioned && !slices.ContainsFunc(shape.Columns, lacksColumn) {
			parents = append(parents, table)
		}
	}
	return parents
}

// noteUnknownLeaf follows a change of r.
func (t *transaction) noteUnknownLeaf(r *relation) {
	if r.possibleParents != nil && !r.isOfOtherTable && !slices.Contains(t.unknownLeaves, r) {
		t.unknownLeaves = append(t.unknownLeaves, r)
	}
}

// findUnrevisedTables returns the names of the tables that need a new Revision before the pending commits are
// published. acknowledged must see those commits.
func (g *gate) findUnrevisedTables(ctx context.Context, acknowledged *acknowledgement) (map[string]bool, error) {
	unrevised := map[string]bool{}
	for _, next := range g.unknownLeafChanges {
		r := next.relation
		var names []string
		var parentOIDs []uint32
		for _, parent := range r.possibleParents {
			if !acknowledged.accountsFor(next, parent) {
				names = append(names, parent.name)
			}
			parentOIDs = append(parentOIDs, parent.Shape.OID)
		}
		if r.isOfOtherTable || !slices.ContainsFunc(names, func(name string) bool { return !unrevised[name] }) {
			continue
		}
		err := g.query(ctx, catalog.OtherPublishedTableSQL, []any{r.RelationID, g.name, parentOIDs}, &r.isOfOtherTable)
		if err != nil {
			return nil, err
		}
		for i := 0; i < len(names) && !r.isOfOtherTable; i++ {
			unrevised[names[i]] = true
		}
	}
	return unrevised, nil
}

// accountsFor reports whether the records make parent outdated at changed, or give that relation to another table.
func (a *acknowledgement) accountsFor(changed unknownLeafChange, parent *tableState) bool {
	// The inspection of that record has either found the relation as a leaf, or followed its removal.
	if revised := a.revisions[parent.name]; revised.lsn >= changed.commit.lsn &&
		!revised.version.IsHidden(changed.commit.xid) {
		return true
	}
	oid, newest := changed.relation.RelationID, a.records[parent.name]
	if newest != nil && newest.Shape.HasLeaf(oid) {
		return newest.Token != parent.Token || newest.Revision != parent.Revision
	}
	for _, other := range a.records {
		if other.Shape.HasLeaf(oid) {
			return true
		}
	}
	return false
}

// revisionRequest names the tables that the acknowledgement at observedLSN does not account for.
type revisionRequest struct {
	tables      map[string]bool
	observedLSN pglogrepl.LSN
}

// findUnansweredTables omits each table that was revised after observedLSN, for an earlier request. The gate repeats
// its request if that revision does not suffice.
func (r *revisionRequest) findUnansweredTables(revisions map[string]revision) map[string]bool {
	unanswered := map[string]bool{}
	for table := range r.tables {
		if revisions[table].lsn <= r.observedLSN {
			unanswered[table] = true
		}
	}
	return unanswered
}

// revision describes the heartbeat after which a table got the Revision that the gate had requested.
type revision struct {
	lsn pglogrepl.LSN
	// version is that of the inspection from which the record derives.
	version catalog.Version
}
