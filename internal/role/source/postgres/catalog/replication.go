package catalog

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

var (
	standbyList = regexp.MustCompile(`(?is)^\s*(?:first|any)?\s*(\d+)\s*\((.*)\)\s*$`)
	standbyName = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)
)

// parseStandbyNames reads a synchronous_standby_names that the server has accepted.
func parseStandbyNames(setting string) (requiredCount int, names []string) {
	if match := standbyList.FindStringSubmatch(setting); match != nil {
		requiredCount, _ = strconv.Atoi(match[1])
		return requiredCount, standbyName.FindAllString(match[2], -1)
	}
	names = standbyName.FindAllString(setting, -1)
	return min(1, len(names)), names
}

// isStandbyName reports whether a name from parseStandbyNames selects applicationName.
func isStandbyName(name, applicationName string) bool {
	if unquoted, isQuoted := strings.CutPrefix(name, `"`); isQuoted {
		name = strings.ReplaceAll(strings.TrimSuffix(unquoted, `"`), `""`, `"`)
	}
	return strings.EqualFold(name, applicationName)
}

// parseQuorum is parseStandbyNames without serverName, the cluster_name of the server itself.
func parseQuorum(setting, serverName string) (requiredCount int, names []string) {
	requiredCount, names = parseStandbyNames(setting)
	return requiredCount, slices.DeleteFunc(names, func(name string) bool { return isStandbyName(name, serverName) })
}

// fencingAdvice is the alternative to a quorum.
const fencingAdvice = "or set postgres.external_fencing to true if the primary is always stopped before a standby is promoted"

// describeQuorumProblem returns "" if setting makes a commit wait for a majority of serverCount servers, or of as many
// as it lists. Two primaries then cannot both acknowledge one. With hasExternalFencing, a minority suffices.
func describeQuorumProblem(setting, serverName string, serverCount int, hasExternalFencing bool) string {
	requiredCount, names := parseQuorum(setting, serverName)
	serverCount = max(serverCount, len(names)+1)
	switch {
	case slices.ContainsFunc(names, func(name string) bool { return isStandbyName(name, "*") }):
		return fmt.Sprintf("synchronous_standby_names=%q would count the connector as a standby; list the standbys by name", setting)
	case 2*(requiredCount+1) <= serverCount && !hasExternalFencing:
		// A higher count would block every commit while too few standbys are connected.
		return fmt.Sprintf("synchronous_standby_names=%q commits on %d of %d servers, which is not a majority; list each other server once, and no retired one, "+
			"and require %d of them while that many are connected, %s; `config apply` needs a majority too, "+
			"so in a running cluster shorten the list or raise the count until it has stored that key",
			setting, requiredCount+1, serverCount, serverCount/2, fencingAdvice)
	}
	return ""
}

func (c *Catalog) checkStandbyNames(serverName string) {
	c.HasQuorum = c.StandbyNames != "" && describeQuorumProblem(c.StandbyNames, serverName, 0, false) == ""
	if c.StandbyNames == "" {
		c.addFinding(Finding{IsWarning: true, Problem: "synchronous_standby_names is empty: durability (P1) is PostgreSQL's own promise for one disk"})
	} else if problem := describeQuorumProblem(c.StandbyNames, serverName, 0, c.hasExternalFencing); problem != "" {
		c.addError("", "%s", problem)
	}
}

// connectedNamesSQL selects the application names of the connected standbys. A physical WAL sender has no database.
const connectedNamesSQL = `ARRAY(SELECT r.application_name FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
	WHERE datid IS NULL AND r.application_name NOT IN ('pg_basebackup', 'pg_receivewal'))`

// serverSQL takes the prefix of the connectors' slots. The source of a setting shows whether the connector's own role
// hides the server's value.
const serverSQL = `SELECT ` + hostingSQL + `, pg_is_in_recovery(), pg_postmaster_start_time(), current_setting('server_version_num')::integer,
	current_setting('cluster_name'), current_setting('synchronous_standby_names'), ` + connectedNamesSQL + `,
	ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active ORDER BY 1),
	ARRAY(SELECT format('the server has synchronous_commit=%s', setting) FROM pg_settings
			WHERE name = 'synchronous_commit' AND setting IN ('off', 'local') AND source NOT IN ('user', 'database', 'database user')
		UNION ALL SELECT format('%s has %s', CASE setrole WHEN 0 THEN format('database %I', current_database()) ELSE format('role %s', setrole::regrole) END, setting)
			FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setting ~* '^synchronous_commit=(off|local|false|no|0)$'
			AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
			AND NOT EXISTS (SELECT FROM pg_roles WHERE oid = setrole AND rolname = session_user AND NOT rolsuper) AND NOT pg_is_in_recovery()),
	ARRAY(SELECT format('%s="%s"', name, setting) FROM pg_settings WHERE (name, setting) IN (('sync_replication_slots', 'off'),
		('hot_standby_feedback', 'off'), ('primary_slot_name', ''), ('wal_level', 'replica')) ORDER BY name),
	current_setting('max_replication_slots')::integer, (SELECT count(*) FROM pg_replication_slots WHERE NOT starts_with(slot_name, $1)),
	current_setting('max_wal_senders')::integer, (SELECT count(*) FROM pg_stat_replication WHERE NOT starts_with(application_name, $1))`

// Server is the state of one server's replication.
type Server struct {
	Address   string
	IsStandby bool
	hosting   hosting
	startedAt time.Time
	version   int
	// name is cluster_name, and connectedNames are the application names of the server's own standbys.
	name, standbyNames string
	connectedNames     []string
	// idleSlots are the physical slots without a connection, each of which may be that of a standby.
	idleSlots []string
	// localCommits describes each default under which a commit waits for no standby.
	localCommits []string
	// slotLossSettings are those with which a standby does not copy slots.
	slotLossSettings []string
	// The other slots and senders are not those of the connectors.
	maxSlotCount, otherSlotCount, maxSenderCount, otherSenderCount int
}

// ReadServer needs a connection that has not set synchronous_commit. slotPrefix selects the connectors' slots.
func ReadServer(ctx context.Context, conn *pgx.Conn, address, slotPrefix string) (*Server, error) {
	s := &Server{Address: address}
	return s, conn.QueryRow(ctx, serverSQL, slotPrefix).Scan(&s.hosting, &s.IsStandby, &s.startedAt, &s.version, &s.name, &s.standbyNames, &s.connectedNames, &s.idleSlots,
		&s.localCommits, &s.slotLossSettings, &s.maxSlotCount, &s.otherSlotCount, &s.maxSenderCount, &s.otherSenderCount)
}

// CheckServers returns the findings that concern several servers. servers are those of the URL that have answered,
// of which one at least is a primary, and hostCount is the number of its hosts.
func CheckServers(servers []*Server, hostCount, connectorCount int, hasExternalFencing bool) (findings []Finding) {
	var distinct []*Server
	for _, server := range servers {
		if !slices.ContainsFunc(distinct, func(other *Server) bool { return other.startedAt.Equal(server.startedAt) }) {
			distinct = append(distinct, server)
		}
	}
	listedCount := hostCount - (len(servers) - len(distinct))
	primary := distinct[slices.IndexFunc(distinct, func(server *Server) bool { return !server.IsStandby })]
	findings = primary.checkCapacity(listedCount, connectorCount)
	for _, server := range distinct {
		if server.IsStandby {
			findings = append(findings, server.checkStandby(primary, connectorCount)...)
		} else if server != primary {
			findings = append(findings, Finding{Problem: fmt.Sprintf("servers %s and %s are both primaries; stop the deposed one", primary.Address, server.Address)})
		}
	}
	return append(findings, primary.checkFencing(distinct, listedCount, hasExternalFencing)...)
}

// checkFencing requires that the primary s, which is one of servers, could confirm no freshness after a promotion.
func (s *Server) checkFencing(servers []*Server, listedCount int, hasExternalFencing bool) []Finding {
	if s.standbyNames != "" {
		return s.checkQuorum(servers, listedCount, hasExternalFencing)
	} else if evidence := s.describeStandbys(listedCount); evidence != "" && !hasExternalFencing {
		return []Finding{{ConcernsFailover: true, Problem: evidence + ", and synchronous_standby_names is empty, " +
			"so the primary could confirm freshness after a promotion; make it require a majority of the servers, " + fencingAdvice}}
	}
	return nil
}

// describeStandbys returns what shows that the primary s has a standby, or "" for a single server.
func (s *Server) describeStandbys(listedCount int) string {
	switch {
	case listedCount > 1:
		return fmt.Sprintf("the URL has %d servers", listedCount)
	case len(s.connectedNames) > 0:
		return fmt.Sprintf("standby %q is connected", s.connectedNames[0])
	case len(s.idleSlots) > 0:
		return fmt.Sprintf("physical slot %s may be that of a standby", s.idleSlots[0])
	}
	return ""
}

// checkQuorum requires that each of servers, of which s is the primary, would commit only on a majority.
func (s *Server) checkQuorum(servers []*Server, listedCount int, hasExternalFencing bool) (findings []Finding) {
	// Each standby that the setting names can be part of a quorum, and each host of the URL can become the primary.
	// A single address can move to any standby.
	_, names := parseQuorum(s.standbyNames, s.name)
	serverCount := 1 + len(names)
	for i, connected := range s.connectedNames {
		isNamed := slices.ContainsFunc(names, func(name string) bool { return isStandbyName(name, connected) })
		isRepeated := slices.ContainsFunc(s.connectedNames[:i], func(earlier string) bool { return strings.EqualFold(earlier, connected) })
		if isNamed && isRepeated || !isNamed && (listedCount == 1 || strings.EqualFold(connected, s.name)) {
			serverCount++
		}
	}
	serverCount = max(serverCount, listedCount)
	if listedCount == 1 {
		findings = append(findings, Finding{IsWarning: true, Problem: "the URL names no standby, so their settings are not checked, and each connected one counts as a server that may be promoted"})
	}
	for _, server := range servers {
		if problem := describeQuorumProblem(server.standbyNames, server.name, serverCount, hasExternalFencing); problem != "" && server != s {
			findings = append(findings, Finding{Problem: fmt.Sprintf("after a promotion of %s, its %s", server.Address, problem)})
		} else if problem != "" && describeQuorumProblem(s.standbyNames, s.name, 0, hasExternalFencing) == "" {
			findings = append(findings, Finding{Problem: problem})
		}
		if hasExternalFencing {
			continue
		}
		for _, setting := range server.localCommits {
			findings = append(findings, Finding{Problem: fmt.Sprintf("on %s, %s, so a promoted standby would acknowledge commits while the old primary still has a majority; "+
				"set it to on once the standbys are connected, %s", server.Address, setting, fencingAdvice)})
		}
	}
	return findings
}

func (s *Server) checkStandby(primary *Server, connectorCount int) (findings []Finding) {
	settings := s.slotLossSettings
	if s.maxSlotCount < s.otherSlotCount+connectorCount {
		settings = append(settings, fmt.Sprint("max_replication_slots=", s.maxSlotCount))
	}
	for _, setting := range settings {
		findings = append(findings, Finding{IsWarning: true, Problem: fmt.Sprintf("standby %s has %s, so a failover to it loses the slots and reloads every row", s.Address, setting)})
	}
	if s.maxSenderCount < primary.maxSenderCount {
		findings = append(findings, Finding{Problem: fmt.Sprintf("standby %s has max_wal_senders=%d, below the primary's %d, which stops its replay; raise it there and restart it",
			s.Address, s.maxSenderCount, primary.maxSenderCount)})
	}
	if err := checkServerVersion(s.version); err != nil {
		findings = append(findings, Finding{Problem: fmt.Sprintf("standby %s: %v", s.Address, err)})
	}
	return findings
}

// checkCapacity returns a finding unless connectorCount connectors can each have a slot and a sender on the primary s.
func (s *Server) checkCapacity(listedCount, connectorCount int) (findings []Finding) {
	newFinding := func(name string, actual, required int) Finding {
		problem := fmt.Sprintf("%s=%d, expected at least %d; the change needs a restart", name, actual, required)
		return newSettingFinding(name, strconv.Itoa(required), problem)
	}
	if required := s.otherSlotCount + connectorCount; s.maxSlotCount < required {
		findings = append(findings, newFinding("max_replication_slots", s.maxSlotCount, required))
	}
	if required := s.otherSenderCount + connectorCount; s.maxSenderCount < required {
		finding := newFinding("max_wal_senders", s.maxSenderCount, required)
		if s.describeStandbys(listedCount) != "" || s.standbyNames != "" {
			finding.Hazard = "a standby with a lower value stops its replay; run it on each standby and restart that, before the primary"
		}
		findings = append(findings, finding)
	}
	return findings
}
