package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// settingsRowName names the system row that holds the cluster's settings.
const settingsRowName = "settings"

// Settings interprets the system row of the cluster's settings.
type Settings interface {
	// ParseRow returns the configuration in row.
	ParseRow(row []byte) (*config.Config, error)
	// CheckOwnership fails if row may belong to another cluster than the node.
	CheckOwnership(row []byte) error
}

// checkSettingsOwnership keeps a new cluster from adopting the settings that an earlier one has left. Only a
// connector without a peer to copy from needs it.
func (s *session) checkSettingsOwnership(ctx context.Context) error {
	var row []byte
	if err := s.query(ctx, s.formatSystemRowSQL(), []any{settingsRowName}, &row); err != nil || row == nil {
		return err
	}
	if err := s.settings.CheckOwnership(row); err != nil {
		return fmt.Errorf("%w; if that cluster is gone, run %s, and otherwise choose another postgres.name", err, catalog.FormatSettingsRemoval(s.name, settingsRowName))
	}
	return nil
}

// CheckConfig refuses a configuration under which a table would have a new problem, unless isForced.
func (c *Connector) CheckConfig(previous, next *config.Config, isForced bool) error {
	s := c.streaming.Load()
	switch {
	case next.Postgres.Name != c.name:
		return fmt.Errorf("postgres.name cannot change from %s; start a new cluster", c.name)
	case s == nil:
		return errors.New("the connector has lost its connection to PostgreSQL")
	}
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, s.host)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	before, err := inspectDatabase(ctx, conn, c.name, previous)
	if err != nil {
		return err
	}
	after, err := inspectDatabase(ctx, conn, c.name, next)
	if err != nil {
		return err
	}
	return catalog.JoinProblems(slices.DeleteFunc(after.Findings, func(finding catalog.Finding) bool { return isForced || slices.Contains(before.Findings, finding) }))
}

func inspectDatabase(ctx context.Context, conn *pgx.Conn, name string, cfg *config.Config) (inspected *catalog.Catalog, err error) {
	err = catalog.ReadInSnapshot(ctx, conn, func(tx pgx.Tx) (err error) {
		inspected, err = catalog.Inspect(ctx, tx, name, cfg)
		return err
	})
	return inspected, err
}
