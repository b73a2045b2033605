package main

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// minLineageInterval and lineageIntervalFactor, a multiple of the last call's duration, separate the calls that update importHistory.LineageID.
	minLineageInterval    = time.Second
	lineageIntervalFactor = 20
)

var errImportedRowsLost = errors.New("imported rows can be lost; repeat the import without --resume")

// importHistory identifies the commits of all runs of an import. It is zero in a checkpoint of an earlier release.
type importHistory struct {
	FirstIndex uint64 `json:"first_index"`
	LastIndex  uint64 `json:"last_index"`
	// LastRowCount is the number of rows in the transaction at LastIndex.
	LastRowCount int `json:"last_row_count"`
	// LineageID is the source's at LineageIndex, which is LastIndex or a recent commit before it. Both are zero if it is unknown.
	LineageID    uint64 `json:"lineage_id"`
	LineageIndex uint64 `json:"lineage_index"`
}

// sourceHistory is a part of a source member's status.
type sourceHistory struct {
	epochStartIndex uint64
	lineage         freshness.Lineage
}

// findLineageID returns the ID at index, or zero if it is unknown.
func (s sourceHistory) findLineageID(index uint64) (id uint64) {
	for _, point := range s.lineage {
		if uint64(point.Index) <= index {
			id = point.ID
		}
	}
	return id
}

// fetchSourceHistory returns that of the first member to answer that has applied minIndex, or the zero value if none does.
// An import needs only the caches to be reachable.
func fetchSourceHistory(ctx context.Context, members []topology.Node, minIndex uint64) sourceHistory {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan sourceHistory, len(members))
	for _, member := range members {
		go func() {
			var result sourceHistory
			if status, err := node.FetchStatus(ctx, member.HTTPAddress); err == nil && status.Name == member.Name && status.AppliedIndex >= minIndex {
				result.epochStartIndex, _ = strconv.ParseUint(fmt.Sprint(status.Details["epoch_start_index"]), 10, 64)
				encodedLineage, _ := base64.StdEncoding.DecodeString(fmt.Sprint(status.Details["recent_lineage"]))
				result.lineage, _ = freshness.DecodeLineage(encodedLineage)
			}
			results <- result
		}()
	}
	for range members {
		if result := <-results; len(result.lineage) > 0 {
			return result
		}
	}
	return sourceHistory{}
}

// checkNextIndex takes the index of a commit that follows those of h.
func (h importHistory) checkNextIndex(index uint64) error {
	if index <= h.LastIndex {
		return fmt.Errorf("the source has returned from commit_index=%d to %d, so %w", h.LastIndex, index, errImportedRowsLost)
	}
	return nil
}

// checkSource takes the history of a member that has applied LastIndex, or the zero value.
func (h importHistory) checkSource(source sourceHistory) error {
	if h.FirstIndex != 0 && h.FirstIndex < source.epochStartIndex {
		return fmt.Errorf("the source has accepted a loss since commit_index=%d, so %w", h.FirstIndex, errImportedRowsLost)
	}
	if h.LineageIndex != 0 && source.lineage.Contradicts(freshness.CommitIndex(h.LastIndex), freshness.LineagePoint{Index: freshness.CommitIndex(h.LineageIndex), ID: h.LineageID}) {
		return fmt.Errorf("the source has another history at commit_index=%d, so %w", h.LineageIndex, errImportedRowsLost)
	}
	return nil
}

// verifyCheckpoint returns errImportedRowsLost unless the source still has the commits of checkpoint.
func (p *importPlan) verifyCheckpoint(ctx context.Context, session *freshpath.Session, input inputFile, checkpoint importCheckpoint) error {
	history, probe := checkpoint.History, freshpath.Delete(p.getFirstTable()+":"+rand.Text())
	index, err := session.Commit(ctx, probe)
	if err != nil {
		return err
	}
	if err := history.checkNextIndex(index); err != nil {
		return err
	}
	source := fetchSourceHistory(ctx, p.sourceMembers, index)
	if err := history.checkSource(source); err != nil || history.LineageID != 0 && history.LineageID == source.findLineageID(history.LastIndex) {
		return err
	}
	// An election just before LastIndex changes the lineage ID, and so does a start of every node on an old copy, which starts no epoch.
	// A row that still has the version of the last transaction shows that it and all earlier ones are in this history.
	operations, keys, visitedCount := []freshpath.Operation{probe}, map[string]bool{}, 0
	if err := rowfile.ReadRows(input.newReader(), p.options, func(row rowfile.Row) error {
		if visitedCount++; visitedCount > checkpoint.RowCount-history.LastRowCount && visitedCount <= checkpoint.RowCount && !keys[string(row.Key)] {
			keys[string(row.Key)] = true
			operations = append(operations, freshpath.IfVersion(string(row.Key), history.LastIndex))
		}
		return errors.Join(row.Err, context.Cause(ctx))
	}); err != nil {
		return err
	}
	_, err = session.Commit(ctx, operations...)
	switch conflictError, isConflict := errors.AsType[*freshpath.ConflictError](err); {
	case errors.Is(err, freshpath.ErrUnauthorized): // A condition needs read access, which an import does not.
	case !isConflict:
		return err
	case len(conflictError.Conflicts) == len(keys):
		return fmt.Errorf("no row of the last transaction still has version=%d, so %w", history.LastIndex, errImportedRowsLost)
	}
	return nil
}
