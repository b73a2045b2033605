// Package sqlstore runs the Betterfield mix on PostgreSQL: it creates the tables in a schema of its own,
// and turns each write of package workload into a plain SQL transaction.
//
// Invariant: it changes nothing outside its schema, publication and slots, and Remove leaves none of
// them (TestDemoRunsOnPostgresAndLeavesNothing in package demo).
package sqlstore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	maxConnectionCount = 12
	removalTimeout     = 30 * time.Second
)

// Database is the schema of one run.
type Database struct {
	// Name is that of the schema, and needs no quoting.
	Name string
	// Config is the default configuration with the mapping of the schema.
	Config *config.Config

	writer      atomic.Pointer[writer]
	commits     commitLog
	lastWriteID atomic.Int64
}

// writer is the connections to one URL.
type writer struct {
	pool       *pgxpool.Pool
	stopReader func()
}

// Create sets up a new schema for connectorCount connectors. If the server's settings do not suffice,
// it changes none of them, and its error holds the SQL that would.
func Create(ctx context.Context, url string, connectorCount int) (_ *Database, err error) {
	d := &Database{Name: "freshpath_demo_" + strings.ToLower(rand.Text()[:8])}
	text, sql := "postgres:\n  name: "+d.Name+"\n  tables:\n", "CREATE SCHEMA "+d.Name+";"
	for _, table := range config.Default().Tables {
		if table.View == nil {
			text += fmt.Sprintf("    - {from: '%s', key: '%s:id', value: value}\n", d.formatTable(table.Name), table.Name)
			sql += "CREATE TABLE " + d.formatTable(table.Name) + " (id text PRIMARY KEY, value bytea NOT NULL, write_id bigint NOT NULL);"
		}
	}
	if d.Config, err = config.Parse("(generated)", []byte(text)); err != nil {
		return nil, err
	}
	pool, err := openPool(ctx, url)
	if err != nil {
		return nil, err
	}
	d.writer.Store(&writer{pool: pool, stopReader: func() {}})
	if _, err := pool.Exec(ctx, sql); err != nil {
		pool.Close()
		return nil, fmt.Errorf("create schema %s: %w", d.Name, err)
	}
	if err = d.completeSetup(ctx, url, pool, connectorCount); err == nil {
		err = d.Redirect(ctx, url)
	}
	if err != nil {
		return nil, errors.Join(err, d.Remove())
	}
	return d, nil
}

func (d *Database) formatTable(name string) string { return d.Name + "." + catalog.QuoteName(name) }

func (d *Database) getSlotName() string { return d.Name + "_writer" }

func openPool(ctx context.Context, url string) (*pgxpool.Pool, error) {
	// The error of pgxpool could quote the password.
	if _, err := postgres.ParseHosts(url); err != nil {
		return nil, err
	}
	settings, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, errors.New("a pool_ parameter of the PostgreSQL URL is invalid")
	}
	settings.MaxConns, settings.ConnConfig.ValidateConnect = maxConnectionCount, pgconn.ValidateConnectTargetSessionAttrsPrimary
	settings.ConnConfig.RuntimeParams["synchronous_commit"] = "on"
	settings.ConnConfig.RuntimeParams["default_transaction_isolation"] = "read committed"
	return pgxpool.NewWithConfig(ctx, settings)
}

func (d *Database) completeSetup(ctx context.Context, url string, pool *pgxpool.Pool, connectorCount int) error {
	findings, err := postgres.Check(ctx, url, d.Config, connectorCount+1)
	if err != nil {
		return err
	}
	// The SQL of a finding names the schema exactly if it concerns only this run's own objects.
	serverFindings := slices.DeleteFunc(slices.Clone(findings), func(finding catalog.Finding) bool {
		return finding.IsWarning || finding.ConcernsFailover || strings.Contains(finding.SQL, d.Name) && finding.Hazard == ""
	})
	if len(serverFindings) > 0 {
		return errors.New("the server needs changes, which a superuser can make:\n" + catalog.FormatScript(serverFindings))
	}
	if _, err := pool.Exec(ctx, catalog.FormatScript(findings)+"CREATE PUBLICATION "+d.getSlotName()); err != nil {
		return err
	}
	_, err = pool.Exec(ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput', failover => true)", d.getSlotName())
	return err
}

// Redirect sends later writes to the primary of url, as an application's operator does in a failover.
func (d *Database) Redirect(ctx context.Context, url string) error {
	pool, err := openPool(ctx, url)
	if err != nil {
		return err
	}
	d.writer.Swap(&writer{pool: pool, stopReader: d.commits.startReader(url, d.getSlotName())}).close()
	return nil
}

func (w *writer) close() {
	w.stopReader()
	w.pool.Close()
}

// Remove drops the schema, the publications and the slots. The connectors must have stopped.
func (d *Database) Remove() error {
	ctx, cancel := context.WithTimeout(context.Background(), removalTimeout)
	defer cancel()
	w := d.writer.Load()
	defer w.close()
	w.stopReader()
	const slotsSQL = " FROM pg_replication_slots WHERE starts_with(slot_name, $1)"
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_terminate_backend(active_pid, 5000)"+slotsSQL, d.Name+"_")
	batch.Queue("SELECT pg_drop_replication_slot(slot_name)"+slotsSQL, d.Name+"_")
	batch.Queue("DROP PUBLICATION IF EXISTS " + d.Name + ", " + d.getSlotName())
	batch.Queue("DROP SCHEMA " + d.Name + " CASCADE")
	if err := w.pool.SendBatch(ctx, batch).Close(); err != nil {
		return fmt.Errorf("remove the schema, publications and replication slots that start with %s: %w", d.Name, err)
	}
	return nil
}
