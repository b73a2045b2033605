package storage

import (
	"bytes"
	"cmp"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// RowReader returns the value of a key, which is valid until the next call, and version zero if it is absent.
type RowReader func(key []byte) (value []byte, version freshness.CommitIndex, err error)

// ReadInBulk calls use with a reader of the rows at one index. It bypasses the row cache, and is several times as fast
// as Get for neighboring keys in ascending order.
func (s *Store) ReadInBulk(use func(RowReader) error) error {
	g, err := s.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	state, index := g.acquireState()
	defer state.release()
	iterator, err := state.tables.NewIter(nil)
	if err != nil {
		return s.failure.record(err)
	}
	err = use(func(key []byte) ([]byte, freshness.CommitIndex, error) {
		if value, version, isFound := state.findRecentValue(key, index); isFound {
			return value, version, nil
		} else if !iterator.SeekGE(key) || !bytes.Equal(iterator.Key(), key) || isReserved(key) {
			return nil, 0, s.failure.record(iterator.Error())
		}
		value, version, err := decodeCurrentRow(iterator)
		return value, version, s.failure.record(err)
	})
	return cmp.Or(err, s.failure.record(iterator.Close()))
}
