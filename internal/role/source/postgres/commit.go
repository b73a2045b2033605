package postgres

import (
	"bytes"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/write"
)

const systemKeyPrefix = catalog.SystemTable + ":"

// CommitBatch implements write.Database. It commits a conditional write of one system row, such
// as the cluster's settings, and refuses every other transaction by name.
func (c *Connector) CommitBatch(encodedBatch []byte, onReply func(write.Reply)) {
	var batch write.Batch
	_ = batch.Decode(slices.Clone(encodedBatch)) // The caller has checked it.
	encodedRequests := slices.Collect(write.SplitList(batch.Requests))
	reply := func(result commit.Result) {
		results := bytes.Repeat(codec.AppendBytes(nil, result.AppendTo(nil)), len(encodedRequests))
		onReply(write.Reply{Verdict: write.VerdictApplied, Results: results})
	}
	var request commit.Request
	if len(encodedRequests) != 1 || request.Decode(encodedRequests[0]) != nil || !isSystemWrite(&request) {
		go reply(commit.Result{Outcome: commit.OutcomeInvalid, Reason: config.ErrPostgresSource.Error()})
		return
	}
	s := c.streaming.Load()
	if s == nil || !c.commitMutex.TryLock() {
		go onReply(write.Reply{Verdict: write.VerdictRejected})
		return
	}
	go func() {
		result, err := s.writeSystemRow(request.Writes[0], request.Conditions[0].Version)
		c.commitMutex.Unlock()
		if err != nil {
			c.env.Logger.Warn("the write of a system row failed", "error", err)
			onReply(write.Reply{Verdict: write.VerdictIndeterminate})
			return
		}
		reply(result)
	}()
}

func isSystemWrite(request *commit.Request) bool {
	return len(request.Writes) == 1 && len(request.Conditions) == 1 && !request.Writes[0].IsDelete &&
		bytes.HasPrefix(request.Writes[0].Key, []byte(systemKeyPrefix)) && bytes.Equal(request.Conditions[0].Key, request.Writes[0].Key)
}

// writeSystemRow compares the version in the Store, and then that version's value in the database,
// which knows no versions.
func (s *session) writeSystemRow(write commit.Write, expected freshness.CommitIndex) (result commit.Result, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), settingsTimeout)
	defer cancel()
	// The mode spares the round trip that prepares each statement.
	conn, err := s.openConnection(ctx, func(settings *pgx.ConnConfig) { settings.DefaultQueryExecMode = pgx.QueryExecModeExec })
	if err != nil {
		return result, err
	}
	defer func() { _ = conn.Close(ctx) }()
	previous, version, err := s.readCurrentRow(ctx, conn, write.Key)
	if err != nil {
		return result, err
	}
	isWritten := false
	if version == expected {
		tag, err := conn.Exec(ctx, s.formatSwapSQL(), string(write.Key[len(systemKeyPrefix):]), append([]byte{}, write.Value...), previous)
		if err != nil {
			return result, err
		}
		isWritten = tag.RowsAffected() == 1
		if _, version, err = s.readCurrentRow(ctx, conn, write.Key); err != nil {
			return result, err
		}
	}
	if isWritten {
		return commit.Result{Outcome: commit.OutcomeCommitted, Index: version}, nil
	}
	return commit.Result{Outcome: commit.OutcomeConflict, Index: s.GetPosition(), Conflicts: []commit.Condition{{Key: write.Key, Version: version}}}, nil
}

// readCurrentRow reads key from the Store once that holds everything that the database has committed.
func (s *session) readCurrentRow(ctx context.Context, conn *pgx.Conn, key []byte) ([]byte, freshness.CommitIndex, error) {
	var floor uint64
	if err := conn.QueryRow(ctx, "SELECT "+s.schema+".get_floor()").Scan(&floor); err != nil {
		return nil, 0, err
	}
	if !s.GetTracker().WaitForPosition(ctx, freshness.CommitIndex(floor)) {
		return nil, 0, ctx.Err()
	}
	return s.Get(key)
}

// formatSwapSQL returns a statement that sets the system row $1 to $2, unless it exists with another value than $3.
func (s *session) formatSwapSQL() string {
	return "INSERT INTO " + s.schema + ".system_rows AS stored VALUES ($1, $2) ON CONFLICT (name) DO UPDATE SET value = $2 WHERE stored.value = $3"
}

// formatSystemRowSQL returns a query for the value of the system row $1, or NULL.
func (s *session) formatSystemRowSQL() string {
	return "SELECT (SELECT value FROM " + s.schema + ".system_rows WHERE name = $1)"
}
