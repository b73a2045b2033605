package rowcache

import (
	"sync"

	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// cacheLineBytes separates the fields that hits read from those that writers change.
const cacheLineBytes = 64

// Store is an entry table with the lock of its writers.
type Store struct {
	// Table may be read without the lock. Entries are written through their Dataset.
	Table *entrytable.Table

	_ [cacheLineBytes]byte
	// Mutex also guards the windows of the Store's datasets.
	sync.Mutex
	lastGeneration uint32
}

// NewStore returns a Store whose entries take at most maxBytes.
func NewStore(maxBytes int64) (*Store, error) {
	table, err := entrytable.New(maxBytes)
	if err != nil {
		return nil, err
	}
	return &Store{Table: table}, nil
}

// Close frees the entries.
func (s *Store) Close() {
	s.Lock()
	defer s.Unlock()
	s.Table.Close()
}
