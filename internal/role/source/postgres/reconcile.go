package postgres

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// maxLabelPageCount bounds the time of catalog.RenamedLabelsSQL, during which no heartbeat is sent.
const maxLabelPageCount = 512

var errRecordConflict = errors.New("another connector has changed the record of a table")

// agreement is one snapshot of the database, with committed records that describe its catalog and its mapping.
type agreement struct {
	catalog *catalog.Catalog
	records map[string]*record
	// cfg is the configuration in settingsRow.
	cfg         *config.Config
	settingsRow []byte
	// isExtended says that the records may have every field of recordExtension.
	isExtended bool
}

// findShape returns the shape of table in inspected, or else its problem, which is "" if it has no mapping.
func (a *agreement) findShape(inspected *catalog.Catalog, table string) (*catalog.Shape, string) {
	if suspension := inspected.Details[table].Suspension; suspension != "" && !a.isExtended {
		return nil, suspension
	}
	return inspected.Shapes[table], inspected.Problems[table]
}

// matchesCatalog reports whether the records describe inspected. Otherwise another connector may have seen a change that no
// catalog.Version covers, such as a new index of a partition, and the two would replace each other's record without end.
func (a *agreement) matchesCatalog(inspected *catalog.Catalog) bool {
	for table, stored := range a.records {
		// Strings and numbers always encode.
		shape, problem := a.findShape(inspected, table)
		actual, _ := json.Marshal(stored.Shape)
		expected, _ := json.Marshal(shape)
		if !bytes.Equal(actual, expected) || problem != "" && problem != stored.Cause ||
			stored.UsesBindingsRules && shape != nil && stored.NameVersions != inspected.Details[table].NameVersions {
			return false
		}
	}
	return true
}

func (a *agreement) hasUnconfirmedLeaves() bool {
	for _, known := range a.records {
		if known != nil && known.UnconfirmedLeaves != nil {
			return true
		}
	}
	return false
}

// reconciler keeps the records equal to the catalog. It uses the session's control connection.
type reconciler struct {
	*session
	// lastRead is the last result of readDatabase, whose records need not be committed.
	agreed, lastRead *agreement
	// hasChangedCatalog says that a heartbeat has seen other catalog rows than those of lastRead.
	hasChangedCatalog bool
	// isForSnapshot starts every table anew, as loaded, because a snapshot of all of them follows.
	isForSnapshot bool
	// followsSnapshot says that no inspection has confirmed the shapes in which a snapshot has read the tables.
	followsSnapshot bool
	// unrevisedTables get a new Revision, or else a new load.
	unrevisedTables map[string]bool
	attachments     attachmentTracker
}

// needsReconciling reports whether the agreement is outdated at version, or has a load that reloadCauses ends.
func (r *reconciler) needsReconciling(seen *catalog.Version, reloadCauses map[string]string) bool {
	if r.agreed == nil || !r.agreed.catalog.Version.HasSameRows(seen) || r.mayExtendRecords() && !r.agreed.isExtended {
		return true
	}
	for _, known := range r.agreed.records {
		if reloadCauses[known.Token] != "" || r.lacksBindingsRules(known) {
			return true
		}
	}
	return len(r.unrevisedTables) > 0
}

func (r *reconciler) mayExtendRecords() bool {
	return r.env.Endpoint.ClusterVersion.IsActive(version.Partitions)
}

func (r *reconciler) lacksBindingsRules(known *record) bool {
	return known.Mapping != "" && !known.UsesBindingsRules && r.env.Endpoint.ClusterVersion.IsActive(version.Bindings)
}

// reconcileRecords sets r.agreed. reloadCauses holds, by token, the loads that must be replaced in any case.
func (r *reconciler) reconcileRecords(ctx context.Context, reloadCauses map[string]string) error {
	for {
		next, err := r.readDatabase(ctx)
		if err != nil {
			return err
		}
		for isConfirmed := false; err == nil && !isConfirmed; isConfirmed = !next.hasUnconfirmedLeaves() {
			err = r.writeRecords(ctx, next, reloadCauses)
		}
		if err == nil {
			r.agreed = next
			r.reportViewCheck(&next.catalog.ViewCheck)
			return nil
		} else if !errors.Is(err, errRecordConflict) {
			return err
		}
	}
}

// readDatabase takes few round trips, because no heartbeat is sent meanwhile.
func (r *reconciler) readDatabase(ctx context.Context) (next *agreement, _ error) {
	err := r.runStatement(ctx, func(ctx context.Context) (err error) {
		if r.lastRead != nil && !r.hasChangedCatalog {
			if next, err = r.readRecords(ctx); err != nil || next != nil {
				return err
			}
		}
		var batch pgx.Batch
		next, r.hasChangedCatalog = r.queueSystemRows(&batch), false
		if err = r.control.SendBatch(ctx, &batch).Close(); err == nil {
			next.catalog, err = catalog.InspectAndCommit(ctx, r.control, r.name, next.cfg, next.listEarlierMappings()...)
		}
		return err
	})
	if err == nil {
		err = next.catalog.GetError()
	}
	if err == nil && next.catalog.Fingerprint != r.catalog.Fingerprint {
		err = errPublicationChanged
	}
	if err == nil {
		r.lastRead = next
	}
	return next, err
}

// readRecords returns nil unless the catalog of r.lastRead still holds.
func (r *reconciler) readRecords(ctx context.Context) (*agreement, error) {
	var batch pgx.Batch
	var version catalog.Version
	next, reused := r.queueSystemRows(&batch), *r.lastRead.catalog
	reused.QueueVersion(&batch, &version)
	batch.Queue("COMMIT")
	if err := r.control.SendBatch(ctx, &batch).Close(); err != nil || next.cfg != r.lastRead.cfg || !version.HasSameCatalog(&reused.Version) || !next.matchesCatalog(&reused) {
		return nil, err
	}
	reused.Version, next.catalog = version, &reused
	return next, nil
}

// queueSystemRows makes batch begin a transaction, and fill all fields of the result but its catalog.
func (r *reconciler) queueSystemRows(batch *pgx.Batch) *agreement {
	next := &agreement{records: map[string]*record{}, isExtended: r.mayExtendRecords()}
	batch.Queue(catalog.BeginSQL)
	batch.Queue("SELECT name, value FROM " + r.schema + ".system_rows").Query(func(rows pgx.Rows) error { return r.readSystemRows(rows, next) })
	return next
}

// readSystemRows takes the mapping from the database, so that all connectors have the same one at each commit.
func (r *reconciler) readSystemRows(rows pgx.Rows, next *agreement) error {
	var name string
	var value []byte
	_, err := pgx.ForEachRow(rows, []any{&name, &value}, func() (err error) {
		if table, isRecord := strings.CutPrefix(name, recordPrefix); isRecord {
			next.records[table], err = decodeRecord(value)
			// Another connector can have learned of the cluster version first.
			next.isExtended = next.isExtended || err == nil && next.records[table].Mapping != ""
		} else if name == settingsRowName {
			next.settingsRow = value
		}
		return err
	})
	switch {
	case err != nil:
	case next.settingsRow == nil:
		next.cfg = r.env.Config.Load()
	case r.lastRead != nil && bytes.Equal(next.settingsRow, r.lastRead.settingsRow):
		next.cfg = r.lastRead.cfg
	default:
		next.cfg, err = r.settings.ParseRow(next.settingsRow)
	}
	return err
}

// writeRecords commits the records that differ from those in a, and replaces them there.
func (r *reconciler) writeRecords(ctx context.Context, a *agreement, reloadCauses map[string]string) error {
	var batch pgx.Batch
	if r.isForSnapshot && a.settingsRow == nil && len(a.records) > 0 {
		batch.Queue(r.formatSwapSQL(), reusedRowName, []byte{}, nil)
	}
	planned, err := r.planRecords(ctx, a, reloadCauses)
	if err != nil {
		return err
	}
	blockedViews := a.listBlockedViews(a.listUnservedViews(planned))
	// The order prevents a deadlock between connectors.
	for _, table := range slices.Sorted(maps.Keys(a.records)) {
		previous, next := a.records[table], planned[table]
		next.BlockedViews = blockedViews
		if a.records[table] = previous.newSuccessor(next); a.records[table] != previous {
			r.queueRecordSwap(&batch, table, previous, a.records[table])
		}
	}
	if batch.Len() == 0 {
		return nil
	}
	return r.commitWithQuorum(ctx, &batch)
}

// planRecords returns the next record of each table that a has or maps, without its blocked views. It writes nothing.
func (r *reconciler) planRecords(
	ctx context.Context, a *agreement, reloadCauses map[string]string,
) (map[string]record, error) {
	for _, mapping := range a.cfg.Postgres.Tables {
		if _, isKnown := a.records[mapping.GetName()]; !isKnown {
			a.records[mapping.GetName()] = nil
		}
	}
	labelCauses, err := r.findRenamedLabels(ctx, a)
	if err != nil {
		return nil, err
	}
	planned := map[string]record{}
	for table, previous := range a.records {
		cause := cmp.Or(reloadCauses[previous.getToken()], labelCauses[table])
		if r.unrevisedTables[table] && !a.isExtended {
			cause = cmp.Or(cause, unknownLeafCause)
		}
		next, err := r.planRecord(ctx, a, table, cause)
		if err != nil {
			return nil, err
		} else if r.unrevisedTables[table] && a.isExtended && next.Token == previous.getToken() {
			next.Revision++
		}
		next.UsesBindingsRules = next.UsesBindingsRules || r.lacksBindingsRules(&next)
		if next.UsesBindingsRules && next.Shape != nil {
			next.NameVersions = a.catalog.Details[table].NameVersions
		}
		if previous.getToken() == next.Token && next.Revision == previous.Revision && a.isExtended && !previous.keepsNames(&next) {
			next.Revision++
		}
		planned[table] = next
	}
	return planned, nil
}

// findRenamedLabels returns the cause of a reload for each table with an enum label that its record lacks, and that may have had
// another name. The stream has only the names, and no comparison of shapes would show that rename.
func (r *reconciler) findRenamedLabels(ctx context.Context, a *agreement) (map[string]string, error) {
	tablesByLabel := map[string][]string{}
	for table, previous := range a.records {
		if shape := a.catalog.Shapes[table]; shape != nil && previous != nil && previous.Shape != nil {
			for _, labelOID := range previous.Shape.ListNewLabels(shape) {
				tablesByLabel[labelOID] = append(tablesByLabel[labelOID], table)
			}
		}
	}
	if len(tablesByLabel) == 0 {
		return nil, nil
	}
	var renamedOIDs []string
	newOIDs, causes := slices.Collect(maps.Keys(tablesByLabel)), map[string]string{}
	if err := r.query(ctx, catalog.RenamedLabelsSQL, []any{newOIDs, maxLabelPageCount}, &renamedOIDs); isStatementError(err) {
		r.env.Logger.Warn("the search for earlier names of new enum labels failed, so their tables are reloaded", "error", err)
		renamedOIDs = newOIDs
	} else if err != nil {
		return nil, err
	}
	for _, labelOID := range renamedOIDs {
		for _, table := range tablesByLabel[labelOID] {
			causes[table] = "a new enum label of table " + a.catalog.Shapes[table].From + " may have been renamed"
		}
	}
	return causes, nil
}

// listBlockedViews keeps those that the configuration no longer has, because a cache can still have their definitions.
func (a *agreement) listBlockedViews(unserved []string) []string {
	isBlocked := map[string]bool{}
	for _, known := range a.records {
		for _, fingerprint := range known.getBlockedViews() {
			isBlocked[fingerprint] = true
		}
	}
	maps.Copy(isBlocked, a.catalog.IsViewBlocked)
	for _, fingerprint := range unserved {
		isBlocked[fingerprint] = true
	}
	maps.DeleteFunc(isBlocked, func(_ string, isKept bool) bool { return !isKept })
	return slices.Sorted(maps.Keys(isBlocked))
}

// isStatementError reports whether the server has refused a statement, and kept the connection.
func isStatementError(err error) bool {
	refusal, isRefused := errors.AsType[*pgconn.PgError](err)
	return isRefused && refusal.SeverityUnlocalized == "ERROR"
}
