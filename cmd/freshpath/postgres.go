package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// postgresFlag locates the database of a configuration that has a postgres section.
type postgresFlag struct {
	Postgres string `help:"URL of the PostgreSQL source; it may list several hosts. The variable keeps a password out of the process list." env:"FRESHPATH_POSTGRES_URL" placeholder:"URL"`
}

// formatEnvironment passes the URL to child processes.
func (f postgresFlag) formatEnvironment() []string {
	return []string{postgres.URLVariable + "=" + f.Postgres}
}

type postgresCommand struct {
	Check postgresCheckCommand `cmd:"" help:"Check a database's settings and tables, and print the SQL that is missing. It changes nothing."`
}

type postgresCheckCommand struct {
	Config string `required:"" help:"Configuration file with a postgres section." placeholder:"FILE"`
	postgresFlag
	Sources uint8 `default:"3" help:"Number of source nodes, each of which needs a replication slot."`
}

func (c *postgresCheckCommand) Run(ctx context.Context) error {
	cfg, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	if cfg.Postgres == nil {
		return fmt.Errorf("%s has no postgres section", c.Config)
	}
	findings, err := postgres.Check(ctx, c.Postgres, cfg, int(c.Sources))
	if err != nil {
		return err
	}
	if _, err := os.Stdout.WriteString("\\set ON_ERROR_STOP on\n" + catalog.FormatScript(findings)); err != nil {
		return err
	}
	if catalog.HasError(findings) {
		return errors.New("the database is not ready; repair the errors above, " +
			"run any SQL there with psql as an administrator, and check again")
	}
	_, err = fmt.Println("-- The database is ready.")
	return err
}
