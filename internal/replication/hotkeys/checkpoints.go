package hotkeys

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// directoryName, in a replica's data directory, has a file for each cache.
const directoryName = "hot-keys"

// checkpoints keeps the lists on a replica, because a cache need not have a disk that outlasts it.
type checkpoints struct {
	env       *environment.Environment
	directory string
	mutex     sync.Mutex
}

// RegisterReplica stores and returns the checkpoints of caches.
func RegisterReplica(env *environment.Environment) {
	c := &checkpoints{env: env, directory: env.FileSystem.PathJoin(env.DataDirectory, directoryName)}
	env.Server.Handle(wire.ServiceHotKeys, func(_ context.Context, conn *wire.Conn) {
		wire.ServeCalls(conn, func(call wire.Call) {
			var reply []byte
			var err error
			switch call.Method {
			case methodFetch:
				reply, err = c.readList(conn.Peer.Name)
			case methodSave:
				err = c.writeList(conn.Peer.Name, call.Payload)
			default:
				call.FailUnknownMethod()
				return
			}
			if err != nil {
				call.Fail(err)
			} else {
				call.ReplyInline(wire.EncodeBytes(reply))
			}
		})
	})
}

// formatFileName is safe for any name of a node.
func formatFileName(cacheName string) string { return fmt.Sprintf("%016x", xxh3.HashString(cacheName)) }

func (c *checkpoints) readList(cacheName string) ([]byte, error) {
	file, err := c.env.FileSystem.Open(c.env.FileSystem.PathJoin(c.directory, formatFileName(cacheName)))
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(file)
	return encoded, errors.Join(err, file.Close())
}

// writeList also removes the files of caches that have left the cluster, and those of failed writes.
func (c *checkpoints) writeList(cacheName string, encoded []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fileSystem := c.env.FileSystem
	if err := atomicfile.CreateDirectory(fileSystem, c.directory); err != nil {
		return err
	}
	writeErr := atomicfile.Write(fileSystem, fileSystem.PathJoin(c.directory, formatFileName(cacheName)), encoded)
	isListed := map[string]bool{}
	for _, node := range c.env.Topology.Load().ListAllNodes() {
		isListed[formatFileName(node.Name)] = true
	}
	fileNames, err := fileSystem.List(c.directory)
	for _, fileName := range fileNames {
		if !isListed[fileName] {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(c.directory, fileName)))
		}
	}
	return errors.Join(writeErr, err)
}
