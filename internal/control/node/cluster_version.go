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

// versionRecorder keeps the cluster version of a data directory equal to the active one.
type versionRecorder struct {
	env       *environment.Environment
	directory *dataDirectory
	// unsupported holds the error for a version that the binary does not support.
	unsupported *watch.Value[error]
	failedSaves chan struct{}
}

// newVersionRecorder activates the version of directory.
func newVersionRecorder(
	env *environment.Environment, directory *dataDirectory, supported version.Range[version.Cluster],
) (*versionRecorder, error) {
	r := &versionRecorder{env, directory, watch.NewValue[error](nil), make(chan struct{}, 1)}
	own := &env.Endpoint.ClusterVersion
	own.Supported, own.OnUnsupported, own.Save = supported, r.unsupported.Store, r.saveVersion
	return r, own.Activate(identityFileName, directory.identity.ClusterVersion)
}

// saveVersion lets a node with a full disk go on serving. Each format has its own version, so no binary misreads one.
func (r *versionRecorder) saveVersion(next version.Cluster) {
	if err := r.directory.saveClusterVersion(next); err != nil {
		r.env.Logger.Error("cannot save the cluster version yet", "cluster_version", next, "error", err)
		watch.SendSignal(r.failedSaves)
	}
}

// run repeats failed saves. It returns an error, which ends the node, once the cluster has an unsupported version.
func (r *versionRecorder) run(ctx context.Context) error {
	var retryDue <-chan time.Time
	for ctx.Err() == nil {
		failure, changed := r.unsupported.Watch()
		if failure != nil {
			return failure
		}
		select {
		case <-r.failedSaves:
			retryDue = time.After(versionSaveInterval)
		case <-retryDue:
			r.saveVersion(r.env.Endpoint.ClusterVersion.GetActive())
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}
