package node

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// versionSaveInterval separates two attempts to save the cluster version.
const versionSaveInterval = 5 * time.Second

// versionKeeper keeps the cluster version of a data directory equal to the active one.
type versionKeeper struct {
	env       *environment.Environment
	directory *dataDirectory
	// unsupported holds the error for a version that the binary does not support.
	unsupported *watch.Value[error]
	failedSaves chan struct{}
}

// newVersionKeeper activates the version of directory.
func newVersionKeeper(
	env *environment.Environment, directory *dataDirectory, supported version.Range[version.Cluster],
) (*versionKeeper, error) {
	k := &versionKeeper{env, directory, watch.NewValue[error](nil), make(chan struct{}, 1)}
	own := &env.Endpoint.ClusterVersion
	own.Supported, own.OnUnsupported, own.Save = supported, k.unsupported.Store, k.saveVersion
	return k, own.Activate(identityFileName, directory.identity.ClusterVersion)
}

// saveVersion lets a node with a full disk go on serving. Each format has its own version, so no binary misreads one.
func (k *versionKeeper) saveVersion(next version.Cluster) {
	if err := k.directory.saveClusterVersion(next); err != nil {
		k.env.Logger.Error("cannot save the cluster version yet", "cluster_version", next, "error", err)
		watch.SendSignal(k.failedSaves)
	}
}

// run repeats failed saves. It returns an error, which ends the node, once the cluster has an unsupported version.
func (k *versionKeeper) run(ctx context.Context) error {
	var retryDue <-chan time.Time
	for ctx.Err() == nil {
		failure, changed := k.unsupported.Watch()
		if failure != nil {
			return failure
		}
		select {
		case <-k.failedSaves:
			retryDue = time.After(versionSaveInterval)
		case <-retryDue:
			k.saveVersion(k.env.Endpoint.ClusterVersion.GetActive())
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}
