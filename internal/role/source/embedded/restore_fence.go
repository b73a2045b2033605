package embedded

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// RestoreRunKey holds the ID of the current run of a restore, and is absent without one. While it exists,
// only that run and the writers of system rows can commit. No client can write the key.
const RestoreRunKey = "_system:restore_run"

const reasonRestoreSuperseded = "this run of the restore has ended, because another run has taken over"

// restoreFence follows the row RestoreRunKey.
type restoreFence struct{ runID []byte }

func (f *restoreFence) loadRunID(store *storage.Store) (err error) {
	f.runID, _, err = store.Get([]byte(RestoreRunKey))
	return err
}

// checkRequest returns the refusal of request, or a result without a Code.
func (f *restoreFence) checkRequest(request *commit.Request) commit.Result {
	switch isRunning := len(f.runID) > 0; {
	case request.IsRestore():
		if !isRunning || !bytes.Equal(request.GetRestoreRunID(), f.runID) {
			return commit.Result{Outcome: commit.OutcomeInvalid, Code: commit.CodeRestoring, Reason: reasonRestoreSuperseded}
		}
	case isRunning && !writesSystemRows(request):
		return commit.Result{Outcome: commit.OutcomeUnavailable, Code: commit.CodeRestoring, Reason: config.RestoringReason}
	}
	return commit.Result{}
}

// recordCommit follows each request that has committed.
func (f *restoreFence) recordCommit(request *commit.Request) {
	if !writesSystemRows(request) {
		return
	}
	for _, write := range request.Writes {
		if string(write.Key) == RestoreRunKey {
			f.runID = bytes.Clone(write.Value)
		}
	}
}

// writesSystemRows needs only the first key, because the only system rows that a client can write are markers.
func writesSystemRows(request *commit.Request) bool {
	if len(request.Writes) == 0 {
		return false
	}
	key, isMarker := commit.CutMarkerKey(request.Writes[0].Key)
	return !isMarker && config.IsSystemKey(key)
}
