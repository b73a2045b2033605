package demo

import (
	"context"
	"os"
	"path/filepath"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
)

// preparePostgres creates the demo's schema in the database of url, and configures the cluster for it.
func preparePostgres(ctx context.Context, url string, view *display, options *localcluster.Options) (*sqlstore.Database, error) {
	database, err := sqlstore.Create(ctx, url, options.Shape.Sources)
	if err != nil {
		return nil, err
	}
	view.printLine("Created the schema %s in PostgreSQL. Every write is plain SQL, and the source nodes are connectors.", database.Name)
	view.printLine("The outage stops the connectors; the database keeps running and taking writes.")
	options.ConfigFile = filepath.Join(options.Directory, "config.yaml")
	return database, os.WriteFile(options.ConfigFile, []byte(database.Config.Text), 0o600)
}
