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
	// connectionsPerConnector covers the control connection, a loader, a probe and the commit of the settings.
	connectionsPerConnector = 4
)

// Check returns what the servers of url lack for connectorCount connectors. It changes nothing. While it
// refuses a table, no finding has SQL.
func Check(ctx context.Context, url string, cfg *config.Config, connectorCount int) (findings []catalog.Finding, err error) {
	hosts, err := ParseHosts(url)
	if err != nil {
		return nil, err
	}
	var failures []error
	var servers []*catalog.Server
	hostCount := 0
	for _, host := range hosts {
		hostFindings, hostServers, err := checkHost(ctx, host, cfg, connectorCount)
		if err != nil {
			failures = append(failures, err)
			hostFindings = append(hostFindings, catalog.Finding{IsWarning: true, Problem: err.Error()})
		}
		findings, servers, hostCount = append(findings, hostFindings...), append(servers, hostServers...), hostCount+max(1, len(hostServers))
	}
	primaryIndex := slices.IndexFunc(servers, func(server *catalog.Server) bool { return !server.IsStandby })
	if primaryIndex < 0 {
		return nil, errors.Join(append([]error{errors.New("no primary server could be checked")}, failures...)...)
	}
	findings = append(catalog.CheckServers(servers, hostCount, connectorCount, cfg.Postgres.HasExternalFencing), findings...)
	servers[primaryIndex].AdaptFindings(findings)
	if slices.ContainsFunc(findings, func(finding catalog.Finding) bool {
		return finding.Table != "" && finding.SQL == "" && !finding.ConcernsView && !finding.IsWarning
	}) {
		for i := range findings {
			findings[i].SQL = ""
		}
	}
	return findings, nil
}

// checkHost returns the server at each address of host that answers. It can return an error for the others as well.
func checkHost(ctx context.Context, host *pgx.ConnConfig, cfg *config.Config, connectorCount int) (findings []catalog.Finding, servers []*catalog.Server, failures error) {
	// The dial reports a failure of the resolver.
	addresses, _ := resolveAddresses(ctx, host)
	for _, address := range addresses {
		name := formatResolvedAddress(host, address)
		addressFindings, server, err := checkAddress(ctx, copyWithAddress(host, address), name, cfg, connectorCount)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
		} else {
			findings, servers = append(findings, addressFindings...), append(servers, server)
		}
	}
	return findings, servers, failures
}

func checkAddress(ctx context.Context, host *pgx.ConnConfig, name string, cfg *config.Config, connectorCount int) ([]catalog.Finding, *catalog.Server, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	delete(host.RuntimeParams, "synchronous_commit")
	conn, err := connectSQL(ctx, host)
	if hasErrorCode(err, codeUndefinedObject) {
		return nil, nil, fmt.Errorf("the URL has an unknown parameter, or the server is older than PostgreSQL 17: %w", err)
	} else if err != nil {
		return nil, nil, err
	}
	defer func() { _ = conn.Close(ctx) }()
	if err := probeSessionMode(ctx, conn, host); err != nil {
		return nil, nil, err
	}
	server, err := catalog.ReadServer(ctx, conn, name, FormatSlotPrefix(cfg.Postgres.Name))
	if err != nil || server.IsStandby {
		return nil, server, err
	}
	findings, err := checkPrimary(ctx, conn, host, server, cfg, connectorCount)
	return findings, server, err
}

func checkPrimary(ctx context.Context, conn *pgx.Conn, host *pgx.ConnConfig, server *catalog.Server, cfg *config.Config, connectorCount int) ([]catalog.Finding, error) {
	inspected, err := inspectDatabase(ctx, conn, cfg.Postgres.Name, cfg)
	if err != nil {
		return nil, err
	}
	inspected.Findings = append(inspected.Findings, inspected.ListMigrationFindings()...)
	nameFindings, err := catalog.CheckSlotNames(ctx, conn, FormatSlotPrefix(cfg.Postgres.Name))
	if err != nil {
		return nil, err
	}
	limitFindings, err := catalog.CheckConnectionLimits(ctx, conn, connectionsPerConnector*connectorCount)
	if err != nil {
		return nil, err
	}
	stateFindings, err := inspected.CheckState(ctx, conn, FormatSlotPrefix(cfg.Postgres.Name), settingsRowName)
	if err != nil {
		return nil, err
	}
	findings := slices.Concat(nameFindings, limitFindings, stateFindings)
	stream, err := ConnectForReplication(ctx, host)
	if err == nil {
		if err = stream.Close(ctx); !catalog.HasError(inspected.Findings) {
			// Each probe has its own timeout.
			findings = append(findings, probeLoads(context.WithoutCancel(ctx), host, cfg.Postgres.Name, inspected)...)
		}
		return append(findings, inspected.Findings...), err
	}
	finding := catalog.Finding{Problem: "a replication connection fails: " + err.Error()}
	if hasErrorCode(err, codeInsufficientPrivilege) {
		finding.SQL = server.FormatReplicationGrant(host.User)
	}
	return append(append(findings, finding), inspected.Findings...), nil
}

func hasErrorCode(err error, codes ...string) bool {
	refusal, isRefused := errors.AsType[*pgconn.PgError](err)
	return isRefused && slices.Contains(codes, refusal.Code)
}
