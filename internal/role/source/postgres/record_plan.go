package postgres

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// emptyLeavesSQL selects whether the leaves $1 are empty and still have the files $2. The file is read after the size,
// so a TRUNCATE since the inspection cannot hide a leaf's earlier rows. The query waits only briefly for a lock,
// because no heartbeat is sent meanwhile.
const emptyLeavesSQL = `SELECT coalesce(bool_and(
		CASE WHEN pg_relation_size(id) = 0 THEN pg_relation_filenode(id) IS NOT DISTINCT FROM file ELSE false END), false)
	FROM set_config('lock_timeout', '100ms', true), unnest($1::oid[], $2::oid[]) AS leaves (id, file)`

// createdAsPartitionsSQL selects whether the stream has carried every row of the leaves $1, because they have been
// logged partitions since their creation, as have their ancestors. ATTACH and DETACH update the catalog row of each
// column, so one that is still from the command which created the system columns rules both out.
const createdAsPartitionsSQL = `SELECT coalesce(bool_and(c.relpersistence = 'p' AND c.relfilenode IN (0, c.oid) AND EXISTS (
		SELECT FROM pg_attribute own JOIN pg_attribute system USING (attrelid)
		WHERE attrelid = c.oid AND own.attinhcount > 0 AND system.attname = 'ctid'
		AND own.xmin = system.xmin AND own.cmin = system.cmin AND own.xmax = '0' AND system.xmax = '0')), false)
	FROM (SELECT unnest($1::oid[]) UNION SELECT relid::oid FROM unnest($1::oid[]) AS leaf, pg_partition_ancestors(leaf)) AS members (id)
	LEFT JOIN LATERAL (SELECT * FROM pg_class WHERE oid = id OFFSET 0) AS c ON true WHERE id <> $2::oid`

// maxAddedMemberBytes bounds the default of a column that is added without a load. Each status row repeats it.
const maxAddedMemberBytes = 1 << 10

// planRecord keeps the token of table unless its rows must be loaded again, for cause or because of DDL.
func (r *reconciler) planRecord(ctx context.Context, a *agreement, table, cause string) (record, error) {
	previous := a.records[table]
	shape, problem := a.findShape(a.catalog, table)
	restarted := record{
		Token: rand.Text(), Shape: shape, IsLoaded: r.isForSnapshot,
		MaxTransactionSize: a.cfg.Postgres.MaxTransactionSize,
		recordExtension:    a.newExtension(table, shape),
	}
	restarted.KeepsUndefinedBytes = r.encoding.charmap != nil &&
		(a.settingsRow == nil || r.env.Endpoint.ClusterVersion.IsActive(version.Bindings))
	// The rows of an earlier mapping are kept only while its record describes them.
	restarted.IsStaged = !r.isForSnapshot && previous.keepsRows(restarted.Mapping) && previous.Earlier == nil
	switch {
	case shape == nil:
		restarted.Cause, restarted.IsUnmapped = cmp.Or(problem, "it has no mapping"), problem == ""
		if previous != nil && previous.Shape == nil && previous.Cause == restarted.Cause &&
			previous.Mapping == restarted.Mapping && !r.isForSnapshot {
			return *previous, nil
		}
	case previous == nil || previous.IsUnmapped || r.isForSnapshot:
		restarted.Cause = "its mapping is new"
	case previous.Shape == nil:
		restarted.Cause = "this problem has ended: " + previous.Cause
	default:
		amended, reloadCause, err := r.amendRecord(ctx, a, previous, &restarted)
		earlier := previous.findEarlierRecord(restarted.Mapping)
		canServe := cause == "" && earlier.canServeBeside(shape, a.catalog, table)
		if previous.Earlier != nil && (!canServe || previous.Mapping != restarted.Mapping) {
			cause = cmp.Or(cause, "its table or its mapping changed during the load of a new mapping")
		}
		if restarted.Cause = cmp.Or(reloadCause, cause); err != nil || restarted.Cause == "" {
			return amended, err
		} else if canServe && earlier == previous {
			restarted.Cause, restarted.IsStaged = "its mapping has changed", true
			restarted.Earlier, restarted.EarlierToken = earlier, earlier.Token
		}
	}
	return restarted, nil
}

// newExtension returns that of a new load. A new cluster has no version before its first snapshot, and no connector of
// an earlier release has to read that snapshot.
func (a *agreement) newExtension(table string, shape *catalog.Shape) (extension recordExtension) {
	index := slices.IndexFunc(a.cfg.Postgres.Tables, func(m config.PostgresTable) bool { return m.GetName() == table })
	if index < 0 || !a.isExtended && a.settingsRow != nil {
		return extension
	}
	mapping, details := &a.cfg.Postgres.Tables[index], a.catalog.Details[table]
	if shape != nil {
		extension.HasLeafIndex, extension.AttributeCount = shape.IsPartitioned, details.AttributeCount
		extension.TakesNewColumns = len(mapping.Columns) == 0 && mapping.ValueColumn == ""
	}
	if a.isExtended {
		extension.Mapping = formatMapping(mapping)
		extension.DefaultLeaves, extension.Suspension = details.DefaultLeaves, details.Suspension
	}
	return extension
}

// amendRecord returns previous with the shape and the details of inspected, or else the cause of a reload.
func (r *reconciler) amendRecord(
	ctx context.Context, a *agreement, previous, inspected *record,
) (amended record, cause string, err error) {
	amended = *previous
	amended.Shape, amended.MaxTransactionSize, amended.UnconfirmedLeaves =
		inspected.Shape, inspected.MaxTransactionSize, nil
	amended.Mapping, amended.DefaultLeaves, amended.Suspension =
		inspected.Mapping, inspected.DefaultLeaves, inspected.Suspension
	if amended.TakesNewColumns {
		// The count is zero, and so unknown, while the cluster has settings and no version.
		amended.AttributeCount = cmp.Or(inspected.AttributeCount, previous.AttributeCount)
	}
	before, after := previous.Shape, inspected.Shape
	for oid := range after.Leaves {
		if !before.HasLeaf(oid) {
			amended.UnconfirmedLeaves = append(amended.UnconfirmedLeaves, oid)
		}
	}
	slices.Sort(amended.UnconfirmedLeaves)
	// A shortcut needs rows that were complete at an inspection, and have changed only through the stream since.
	isFollowed := previous.IsLoaded && !r.followsSnapshot && previous.keepsRows(inspected.Mapping)
	remaining, removedOIDs := before.RemoveLeaves(after)
	if count := countAddedColumns(previous, inspected); isFollowed && removedOIDs != nil {
		var mayRemove bool
		if mayRemove, err = r.mayRemoveLeaves(ctx, previous, removedOIDs); mayRemove {
			before = remaining
		}
	} else if isFollowed && count > 0 {
		if amended.AddedMembers, err = r.readAddedMembers(ctx, after, count); amended.AddedMembers != nil {
			after = after.RemoveLastColumns(count)
		}
	}
	if before != previous.Shape || after != inspected.Shape || amended.Suspension != previous.Suspension {
		amended.Revision++
	}
	cause = before.FindReloadCause(after)
	if after == inspected.Shape && previous.TakesNewColumns && inspected.TakesNewColumns &&
		previous.AttributeCount != 0 && previous.AttributeCount != inspected.AttributeCount {
		// A row can have the value of that column, which a later column with its name would inherit.
		cause = cmp.Or(cause, "a column of table "+after.From+" was added and dropped again")
	}
	if err != nil || cause != "" || previous.UnconfirmedLeaves == nil {
		return amended, cause, err
	}
	var areEmpty bool
	var files []uint32
	for _, oid := range previous.UnconfirmedLeaves {
		files = append(files, previous.Shape.Leaves[oid].File)
	}
	if err = r.query(ctx, emptyLeavesSQL, []any{previous.UnconfirmedLeaves, files}, &areEmpty); isStatementError(err) {
		err = nil
	}
	switch {
	case areEmpty:
		// An attached table may have had rows until now, since VACUUM shrinks a file without a trace.
		var areCreated bool
		err = r.query(ctx, createdAsPartitionsSQL, []any{previous.UnconfirmedLeaves, previous.Shape.OID}, &areCreated)
		if !areCreated && a.isExtended {
			amended.Revision++
		}
	case isFollowed && amended.Revision == previous.Revision &&
		r.env.Endpoint.ClusterVersion.IsActive(version.LeafLoads):
		amended.Revision++
		amended.LeafLoadCount++
	default:
		cause = describeFilledLeaf(after)
	}
	return amended, cause, err
}

func describeFilledLeaf(shape *catalog.Shape) string {
	return "table " + shape.From + " has a new partition with rows"
}

// mayRemoveLeaves reports whether the leaf index has the keys that have left the table with the leaves removedOIDs.
// The changes of a leaf that stays published count as the table's until the record, and can have any other leaf's keys.
func (r *reconciler) mayRemoveLeaves(ctx context.Context, previous *record, removedOIDs []uint32) (bool, error) {
	hasMembership := func(oid uint32) bool { return previous.Shape.Leaves[oid].HasMembership() }
	if !previous.HasLeafIndex || slices.ContainsFunc(removedOIDs, hasMembership) {
		return false, nil
	}
	var mayBePublished bool
	err := r.query(ctx, catalog.PublishedLeavesSQL, []any{removedOIDs, r.name}, &mayBePublished)
	return err == nil && !mayBePublished, err
}

// countAddedColumns returns zero unless ADD COLUMN without a rewrite explains the new columns of inspected. The count
// of attributes reveals one that was added and dropped again, whose values a row can have under the same name.
func countAddedColumns(previous, inspected *record) int {
	before, after := previous.Shape, inspected.Shape
	count := len(after.Columns) - len(before.Columns)
	if !previous.TakesNewColumns || !inspected.TakesNewColumns || len(after.Leaves) != len(before.Leaves) ||
		count != inspected.AttributeCount-previous.AttributeCount {
		return 0
	}
	for oid, leaf := range after.Leaves {
		if before.Leaves[oid].File != leaf.File {
			return 0
		}
	}
	return count
}

// readAddedMembers returns record.AddedMembers for the last count columns of shape, or nil if they need a load.
func (r *reconciler) readAddedMembers(
	ctx context.Context, shape *catalog.Shape, count int,
) (members []string, _ error) {
	var leafOIDs, files []uint32
	for oid, leaf := range shape.Leaves {
		leafOIDs, files = append(leafOIDs, oid), append(files, leaf.File)
	}
	for i := len(shape.Columns) - count; i < len(shape.Columns) && len(shape.Layouts) > 0; i++ {
		var missingValues []byte
		arguments := []any{leafOIDs, files, shape.Columns[i].Name, shape.Layouts[0][i].Version}
		err := r.query(ctx, catalog.MissingValueSQL, arguments, &missingValues)
		if isStatementError(err) || errors.Is(err, pgx.ErrNoRows) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if member, err := catalog.FormatMissingMember(&shape.Columns[i], missingValues); err == nil &&
			len(member) <= maxAddedMemberBytes {
			members = append(members, member)
		}
	}
	if len(members) < count {
		return nil, nil
	}
	return members, nil
}
