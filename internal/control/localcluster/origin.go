package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// origin holds the options of earlier starts that also bind later ones. A directory without the file has the zero
// value.
type origin struct {
	// IsManualInit is stored before the source can grow, so that a copy from before a growth has it too.
	IsManualInit bool `json:"is_manual_init"`
	// HadLargeSource says that a start had three or more source members, so the source can shrink and grow again.
	HadLargeSource bool `json:"had_large_source"`
	// BackupID is the Restore.BackupID with which the source was initialized.
	BackupID string `json:"backup_id"`
}

// canGrow reports whether the source may take further members. `cluster up` initializes any other as standalone.
func (o origin) canGrow() bool { return o.IsManualInit || o.HadLargeSource }

// loadOrigin returns the stored origin, and its successor for a start with options and plan. It refuses a restore into
// another cluster, as the source would, but before the start has changed that cluster's topology or configuration.
func (d *clusterDirectory) loadOrigin(
	options Options, previousPlan, plan *topology.Map,
) (stored, next origin, _ error) {
	content, err := os.ReadFile(d.getPrivatePath(originFileName))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored, next, fmt.Errorf("read %s: %w", d.getPrivatePath(originFileName), err)
	}
	next.IsManualInit = stored.IsManualInit || options.IsManualInit
	hasCluster := previousPlan != nil && slices.ContainsFunc(previousPlan.Nodes, func(planned topology.Node) bool {
		return node.ReadClusterID(d.getDataDirectory(planned.Name)) != ""
	})
	next.HadLargeSource = hasCluster && stored.HadLargeSource || len(members.List(plan)) > recovery.MaxMinorityVoterCount
	switch {
	case hasCluster && options.Restore != nil && options.Restore.BackupID != stored.BackupID:
		return stored, next, fmt.Errorf("nothing was restored: the cluster in %s is already initialized, and not by "+
			"--restore with this backup; use a new directory, or omit --restore", d.path)
	case hasCluster:
		next.BackupID = stored.BackupID
	case options.Restore != nil:
		next.BackupID = options.Restore.BackupID
	}
	return stored, next, nil
}
