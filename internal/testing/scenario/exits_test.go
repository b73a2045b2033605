package scenario

import (
	"context"
	"io"
	"os"
	"os/exec"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// simulatePIDReuse gives an exited node the PID of a running process. It sets an unexported field of the
// supervisor, because only a privileged process can choose the kernel's next PID. A reaped os.Process sends no signal.
func simulatePIDReuse(cluster *localcluster.Cluster, name string) {
	process := reflect.ValueOf(cluster).Elem().FieldByName("processes").MapIndex(reflect.ValueOf(name)).Elem()
	(*exec.Cmd)(process.FieldByName("command").UnsafePointer()).Process.Pid = os.Getpid()
}

func TestKilledNodeRestartsAfterItsPIDIsReused(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the binary and starts a cluster")
	}
	r := &run{options: Options{Output: io.Discard}, directory: t.TempDir()}
	r.ctx, r.fail = context.WithCancelCause(t.Context())
	var err error
	r.cluster, err = localcluster.Start(r.ctx, localcluster.Options{
		Directory: r.getPath(clusterDirectoryName), Executable: testcluster.BuildExecutable(t), AllowsFaults: true,
		Shape: localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, r.stopCluster()) }()
	name := r.selectNodes("cache")[0].Name
	r.apply(localcluster.ActionKill, name)
	simulatePIDReuse(r.cluster, name)
	require.Equal(t, os.Getpid(), r.selectNodes(name)[0].PID)
	sourcePID := r.selectNodes("source")[0].PID

	r.restartExited()

	require.NoError(t, context.Cause(r.ctx))
	require.NotEqual(t, os.Getpid(), r.selectNodes(name)[0].PID, "the killed node was not restarted")
	require.Equal(t, sourcePID, r.selectNodes("source")[0].PID, "a running node was restarted")
}
