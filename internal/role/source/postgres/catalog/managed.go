package catalog

import "fmt"

// hosting says who changes a server's settings, since a managed service has no superuser and no ALTER SYSTEM.
type hosting string

const (
	hostingSelf     hosting = ""
	hostingRDS      hosting = "rds"
	hostingCloudSQL hosting = "cloudsql"
	hostingOther    hosting = "other"
)

// hostingSQL is an expression for the hosting, by the roles that each service creates. Aurora has those of RDS.
const hostingSQL = string(`CASE WHEN to_regrole('rds_replication') IS NOT NULL THEN '` + hostingRDS + `'
	WHEN to_regrole('cloudsqlsuperuser') IS NOT NULL THEN '` + hostingCloudSQL + `'
	WHEN current_setting('allow_alter_system', true) = 'off' THEN '` + hostingOther + `' ELSE '` + hostingSelf + `' END`)

// newSettingFinding returns a finding that the server's setting must have value, which is a SQL constant.
func newSettingFinding(setting, value, problem string) Finding {
	return Finding{Problem: problem, SQL: fmt.Sprintf("ALTER SYSTEM SET %s = %s;", setting, value), setting: setting}
}

// AdaptFindings replaces each ALTER SYSTEM in findings that s would reject by the equivalent step of its service.
func (s *Server) AdaptFindings(findings []Finding) {
	for i, finding := range findings {
		if finding.setting != "" && s.hosting != hostingSelf {
			findings[i].Problem, findings[i].SQL = finding.Problem+"; "+s.hosting.describeChange(finding.setting), ""
		}
	}
}

func (h hosting) describeChange(setting string) string {
	switch {
	case h == hostingRDS && setting == "wal_level":
		return "set rds.logical_replication to 1 in the parameter group"
	case h == hostingRDS:
		return "set " + setting + " in the parameter group"
	case h == hostingCloudSQL && setting == "wal_level":
		return "set the database flag cloudsql.logical_decoding to on"
	case h == hostingCloudSQL:
		return "set the database flag " + setting
	}
	return "set " + setting + " in the configuration of every server, standbys first, since allow_alter_system=off"
}

// FormatReplicationGrant returns the SQL that lets role open replication connections to s.
func (s *Server) FormatReplicationGrant(role string) string {
	if s.hosting == hostingRDS {
		return "GRANT rds_replication TO " + QuoteName(role) + ";"
	}
	return "ALTER ROLE " + QuoteName(role) + " REPLICATION;"
}
