package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

const unlimitedWALProblem = "max_slot_wal_keep_size=-1, so a stopped connector would retain WAL without limit"

// warningsSQL takes an LSN that each listed standby should have confirmed, or "0/0".
const warningsSQL = `SELECT pg_current_wal_flush_lsn()::text, current_setting('max_slot_wal_keep_size') = '-1',
	current_setting('cluster_name'), current_setting('synchronous_standby_names'), ` + connectedNamesSQL + `,
	ARRAY(SELECT r.application_name FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE datid IS NULL),
	ARRAY(SELECT format('synchronized_standby_slots holds the stream back for slot %s, %s; start that standby, or '
			'remove the slot from the setting, which connectors do not need', listed,
			CASE WHEN slot_name IS NULL THEN 'which does not exist' WHEN NOT active THEN 'whose standby is not connected'
				ELSE format('whose standby %s lags',
					(SELECT application_name FROM pg_stat_replication WHERE pid = active_pid))
			END)
		FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots')), '[\s,"]+') AS listed
		LEFT JOIN pg_replication_slots ON slot_name = listed
		WHERE listed <> '' AND (active AND restart_lsn >= $1::text::pg_lsn) IS NOT TRUE)`

// ServerWarnings describes the settings of a primary that threaten its disk, the stream's progress, or the answers after
// a failover.
type ServerWarnings struct {
	Texts []string
	// HasUnfencedStandby says that a connected standby has neither a quorum nor fencing.
	HasUnfencedStandby bool
	// flushedLSN is from the same query.
	flushedLSN string
}

// QueueWarnings makes batch fill next. A standby lags if it has not confirmed the WAL of previous, which may be nil.
// hostCount is that of the URL.
func QueueWarnings(batch *pgx.Batch, previous, next *ServerWarnings, hostCount int, hasExternalFencing bool) {
	expectedLSN := "0/0"
	if previous != nil {
		expectedLSN = previous.flushedLSN
	}
	batch.Queue(warningsSQL, expectedLSN).QueryRow(func(row pgx.Row) error {
		var isUnlimited bool
		var primary Server
		var senderNames []string
		err := row.Scan(&next.flushedLSN, &isUnlimited, &primary.name, &primary.standbyNames, &primary.connectedNames,
			&senderNames, &next.Texts)
		if err != nil {
			return err
		}
		// Further hosts can be addresses of the same servers.
		listedCount := min(hostCount, 2, 1+len(primary.connectedNames))
		for _, finding := range primary.checkFencing([]*Server{&primary}, listedCount, hasExternalFencing) {
			if !finding.IsWarning {
				next.Texts, next.HasUnfencedStandby = append(next.Texts, finding.Problem), true
			}
		}
		requiredCount, names := parseStandbyNames(primary.standbyNames)
		absentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return slices.ContainsFunc(senderNames,
				func(connected string) bool { return isStandbyName(name, connected) })
		})
		if len(names)-len(absentNames) < requiredCount {
			next.Texts = append(next.Texts, fmt.Sprintf(
				"synchronous_standby_names=%q holds commits back, because these standbys are not connected: %s",
				primary.standbyNames, strings.Join(absentNames, ", ")))
		}
		if isUnlimited {
			next.Texts = append(next.Texts, unlimitedWALProblem)
		}
		return nil
	})
}
