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
	current_setting('synchronous_standby_names'),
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

// ServerWarnings describes the settings of a primary that threaten no answer, but its disk or the stream's progress.
type ServerWarnings struct {
	Texts []string
	// flushedLSN is from the same query.
	flushedLSN string
}

// QueueWarnings makes batch fill next. A standby lags if it has not confirmed the WAL of previous, which may be nil.
func QueueWarnings(batch *pgx.Batch, previous, next *ServerWarnings) {
	expectedLSN := "0/0"
	if previous != nil {
		expectedLSN = previous.flushedLSN
	}
	batch.Queue(warningsSQL, expectedLSN).QueryRow(func(row pgx.Row) error {
		var isUnlimited bool
		var standbyNames string
		var connectedNames []string
		if err := row.Scan(&next.flushedLSN, &isUnlimited, &standbyNames, &connectedNames, &next.Texts); err != nil {
			return err
		}
		requiredCount, names := parseStandbyNames(standbyNames)
		absentNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return slices.ContainsFunc(connectedNames,
				func(connected string) bool { return isStandbyName(name, connected) })
		})
		if len(names)-len(absentNames) < requiredCount {
			next.Texts = append(next.Texts, fmt.Sprintf(
				"synchronous_standby_names=%q holds commits back, because these standbys are not connected: %s",
				standbyNames, strings.Join(absentNames, ", ")))
		}
		if isUnlimited {
			next.Texts = append(next.Texts, unlimitedWALProblem)
		}
		return nil
	})
}
