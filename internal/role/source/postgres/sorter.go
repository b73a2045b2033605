package postgres

import (
	"crypto/rand"
	"errors"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// sorter orders the rows of a load in a temporary Store, which spares the database that work.
type sorter struct {
	*storage.Store
	rows    change.Batch
	discard func()
}

func (c *Connector) getSorterDirectory() string {
	return c.env.FileSystem.PathJoin(c.env.DataDirectory, "postgres-snapshot")
}

func (c *Connector) openSorter() (*sorter, error) {
	fileSystem := c.env.FileSystem
	if err := fileSystem.MkdirAll(c.getSorterDirectory(), 0o700); err != nil {
		return nil, err
	}
	directory := fileSystem.PathJoin(c.getSorterDirectory(), rand.Text())
	store, err := storage.Open(storage.Options{FileSystem: fileSystem, Directory: directory, Logger: c.env.Logger, LogRetentionBytes: 64 << 20})
	if err != nil {
		return nil, err
	}
	return &sorter{Store: store, discard: func() { _ = errors.Join(store.Close(), fileSystem.RemoveAll(directory)) }}, nil
}

// addRow skips a nil value.
func (s *sorter) addRow(key, value []byte) error {
	index := s.GetPosition() + 1
	if value != nil {
		s.rows = s.rows.AppendSet(index, key, value)
	}
	if _, isFailure := lookup.DecodeRowFailure(value); isFailure {
		s.rows = s.rows.AppendSet(index, formatPrivateKey(failureKeyPrefix, key), key)
	}
	if len(s.rows) < batchBytes {
		return nil
	}
	return s.flushRows()
}

func (s *sorter) flushRows() error {
	segment := change.Segment{From: s.GetPosition(), Through: s.GetPosition() + 1, Changes: s.rows}
	s.rows = nil
	return s.ApplySegment(segment)
}
