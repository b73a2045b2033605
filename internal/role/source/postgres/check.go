package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const codeInsufficientPrivilege = "42501"

// Check returns what the servers of url lack for connectorCount connectors. It changes nothing.
func Check(ctx context.Context, url string, cfg *config.Postgres, connectorCount int) (findings []catalog.Finding, err error) {
	hosts, err := ParseHosts(url)
	if err != nil {
		return nil, err
	}
	var failures []error
	hasPrimary := false
	for _, host := range hosts {
		hostFindings, isPrimary, err := checkHost(ctx, host, cfg, connectorCount)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", FormatAddress(host), err))
			hostFindings = []catalog.Finding{{IsWarning: true, Problem: failures[len(failures)-1].Error()}}
		}
		findings, hasPrimary = append(findings, hostFindings...), hasPrimary || isPrimary && err == nil
	}
	if !hasPrimary {
		return nil, errors.Join(append([]error{errors.New("no primary server could be checked")}, failures...)...)
	}
	return findings, nil
}

func checkHost(ctx context.Context, host *pgx.ConnConfig, cfg *config.Postgres, connectorCount int) (findings []catalog.Finding, isPrimary bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, host)
	if err != nil {
		return nil, false, err
	}
	defer func() { _ = conn.Close(ctx) }()
	if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		findings, err = catalog.CheckStandby(ctx, conn, FormatAddress(host))
		return findings, false, err
	}
	inspected, err := catalog.Inspect(ctx, conn, cfg)
	if err != nil {
		return nil, true, err
	}
	if findings, err = catalog.CheckSlotCapacity(ctx, conn, FormatSlotPrefix(cfg.Name), connectorCount); err != nil {
		return nil, true, err
	}
	nameFindings, err := catalog.CheckSlotNames(ctx, conn, FormatSlotPrefix(cfg.Name))
	if err != nil {
		return nil, true, err
	}
	findings = append(findings, nameFindings...)
	stream, err := ConnectForReplication(ctx, host)
	if err == nil {
		return append(findings, inspected.Findings...), true, stream.Close(ctx)
	}
	finding := catalog.Finding{Problem: "a replication connection fails: " + err.Error()}
	if refusal, isRefused := errors.AsType[*pgconn.PgError](err); isRefused && refusal.Code == codeInsufficientPrivilege {
		finding.SQL = "ALTER ROLE " + catalog.QuoteName(host.User) + " REPLICATION;"
	}
	return append(append(findings, finding), inspected.Findings...), true, nil
}
