package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// settingsRowName names the system row that holds the cluster's settings.
const settingsRowName = "settings"

// reusedRowName names a system row that exists once a cluster has started after the settings of an earlier one were deleted.
const reusedRowName = "reused"

// settingsTimeout bounds the check or the write of new settings, each of which takes about a dozen round trips.
const settingsTimeout = 7 * time.Second

var errForeignSettings = errors.New("postgres.name is in use")

// Settings interprets the system row of the cluster's settings.
type Settings interface {
	// ParseRow returns the configuration in row.
	ParseRow(row []byte) (*config.Config, error)
	// CheckOwnership fails if row may belong to another cluster than the node.
	CheckOwnership(row []byte) error
	// MergeRow returns row with the node's newer settings, or nil unless the node's configuration is newer.
	MergeRow(row []byte) ([]byte, error)
}

// transientError says that the connector could not ask the database. Another connector may succeed.
type transientError struct{ error }

func (transientError) IsTransient() bool { return true }

// restoreSettings must precede the stream, because a restore can bring back a mapping that has been replaced.
func (s *session) restoreSettings(ctx context.Context) error {
	for {
		var row []byte
		if err := s.query(ctx, s.formatSystemRowSQL(), []any{settingsRowName}, &row); err != nil || row == nil {
			return err
		}
		merged, err := s.settings.MergeRow(row)
		if err != nil || merged == nil {
			return err
		}
		if err := s.execute(ctx, s.formatSwapSQL(), settingsRowName, merged, row); err != nil {
			return err
		}
	}
}

// checkSettingsOwnership keeps a new cluster from adopting the settings of an earlier one, and from disturbing one that runs.
func (s *session) checkSettingsOwnership(ctx context.Context) error {
	var row []byte
	if err := s.query(ctx, s.formatSystemRowSQL(), []any{settingsRowName}, &row); err != nil || row == nil {
		return err
	}
	if err := s.settings.CheckOwnership(row); err != nil {
		return fmt.Errorf("%w: %w; if that cluster is gone, run %s, and otherwise choose another postgres.name", errForeignSettings, err, catalog.FormatSettingsRemoval(s.name, settingsRowName))
	}
	return nil
}

// HadEarlierCluster reports whether another cluster with the same ID has used the database.
func (c *Connector) HadEarlierCluster() (bool, error) {
	version, err := c.GetVersion([]byte(systemKeyPrefix + reusedRowName))
	return version != 0, err
}

// CheckConfig returns next.Typing with the present columns. Unless isForced, it refuses a configuration under which a
// table or a view would have a new problem.
func (c *Connector) CheckConfig(previous, next *config.Config, isForced bool) (typing config.Typing, _ error) {
	if next.Postgres.Name != c.name {
		return typing, fmt.Errorf("postgres.name cannot change from %s; start a new cluster", c.name)
	}
	before, after, index, err := c.inspectConfigs(previous, next)
	if isStatementError(err) {
		return typing, err
	} else if err != nil {
		c.env.Logger.Warn("the check of a configuration failed", "error", err)
		return typing, transientError{err}
	}
	typing = after.Config.Typing.MarkChanges(previous.Typing, index)
	return typing, catalog.JoinProblems(slices.DeleteFunc(after.Findings, func(finding catalog.Finding) bool {
		// The problem of a view names a file and a line, which differ even if the view does not.
		return isForced || slices.Contains(before.Findings, finding) ||
			finding.ConcernsView && before.Config.HasView(after.Config.FindTable([]byte(finding.Table)).View)
	}))
}

// UpdateTyping returns recorded, with the columns of the last inspection if that was of the same configuration, and a
// key or a view depends on a difference.
func (c *Connector) UpdateTyping(configText string, recorded config.Typing) config.Typing {
	check := c.viewCheck.Load()
	if check.NeedsRecording && check.Config.Text == configText && check.Recorded.Equals(recorded) {
		return check.Config.Typing
	}
	return recorded
}

// inspectConfigs also returns an index that follows all the DDL which it has seen.
func (c *Connector) inspectConfigs(previous, next *config.Config) (
	before, after *catalog.Catalog, index freshness.CommitIndex, err error,
) {
	err = c.runOnSettingsConnection(func(ctx context.Context, s *session, conn *pgx.Conn) error {
		err := catalog.ReadInSnapshot(ctx, conn, func(tx pgx.Tx) (err error) {
			if before, err = catalog.Inspect(ctx, tx, c.name, previous); err == nil {
				after, err = catalog.Inspect(ctx, tx, c.name, next)
			}
			return err
		})
		if err == nil {
			err = conn.QueryRow(ctx, "SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint").Scan(&index)
		}
		index += freshness.CommitIndex(s.offset)
		return err
	})
	return before, after, index, err
}

// runOnSettingsConnection calls run with a new connection of the streaming session, for up to settingsTimeout.
func (c *Connector) runOnSettingsConnection(run func(context.Context, *session, *pgx.Conn) error) error {
	s := c.streaming.Load()
	if s == nil {
		return errors.New("the connector has lost its connection to PostgreSQL")
	}
	ctx, cancel := context.WithTimeout(context.Background(), settingsTimeout)
	defer cancel()
	conn, err := s.openConnection(ctx, func(*pgx.ConnConfig) {})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return run(ctx, s, conn)
}

func inspectDatabase(ctx context.Context, conn *pgx.Conn, name string, cfg *config.Config) (inspected *catalog.Catalog, err error) {
	err = catalog.ReadInSnapshot(ctx, conn, func(tx pgx.Tx) (err error) {
		inspected, err = catalog.Inspect(ctx, tx, name, cfg)
		return err
	})
	return inspected, err
}
