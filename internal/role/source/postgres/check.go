package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	codeInsufficientPrivilege = "42501"
	codeUndefinedObject       = "42704"
	// connectionsPerConnector covers the control connection, a loader and the commit of the settings.
	connectionsPerConnector = 3
)

// Check returns what the servers of url lack for connectorCount connectors. It changes nothing. While it
// refuses a table, no finding has SQL.
func Check(ctx context.Context, url string, cfg *config.Config, connectorCount int) (findings []catalog.Finding, err error) {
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
	if slices.ContainsFunc(findings, func(finding catalog.Finding) bool {
		return finding.Table != "" && finding.SQL == "" && !finding.ConcernsView
	}) {
		for i := range findings {
			findings[i].SQL = ""
		}
	}
	return findings, nil
}

func checkHost(ctx context.Context, host *pgx.ConnConfig, cfg *config.Config, connectorCount int) (findings []catalog.Finding, isPrimary bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(ctx, host)
	if hasErrorCode(err, codeUndefinedObject) {
		return nil, false, fmt.Errorf("the URL has an unknown parameter, or the server is older than PostgreSQL 17: %w", err)
	} else if err != nil {
		return nil, false, err
	}
	defer func() { _ = conn.Close(ctx) }()
	if conn.PgConn().ParameterStatus("in_hot_standby") == "on" {
		findings, err = catalog.CheckStandby(ctx, conn, FormatAddress(host))
		return findings, false, err
	}
	inspected, err := inspectDatabase(ctx, conn, cfg.Postgres.Name, cfg)
	if err != nil {
		return nil, true, err
	}
	if findings, err = catalog.CheckSlotCapacity(ctx, conn, FormatSlotPrefix(cfg.Postgres.Name), connectorCount); err != nil {
		return nil, true, err
	}
	nameFindings, err := catalog.CheckSlotNames(ctx, conn, FormatSlotPrefix(cfg.Postgres.Name))
	if err != nil {
		return nil, true, err
	}
	limitFindings, err := catalog.CheckConnectionLimits(ctx, conn, connectionsPerConnector*connectorCount)
	if err != nil {
		return nil, true, err
	}
	stateFindings, err := inspected.CheckState(ctx, conn, FormatSlotPrefix(cfg.Postgres.Name), settingsRowName)
	if err != nil {
		return nil, true, err
	}
	findings = slices.Concat(findings, nameFindings, limitFindings, stateFindings)
	stream, err := ConnectForReplication(ctx, host)
	if err == nil {
		return append(findings, inspected.Findings...), true, stream.Close(ctx)
	}
	finding := catalog.Finding{Problem: "a replication connection fails: " + err.Error()}
	if hasErrorCode(err, codeInsufficientPrivilege) {
		finding.SQL = "ALTER ROLE " + catalog.QuoteName(host.User) + " REPLICATION;"
	}
	return append(append(findings, finding), inspected.Findings...), true, nil
}

func hasErrorCode(err error, codes ...string) bool {
	refusal, isRefused := errors.AsType[*pgconn.PgError](err)
	return isRefused && slices.Contains(codes, refusal.Code)
}
