package consensus

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// history holds the entries that any member has applied, and reports members that disagree.
type history struct {
	mutex      sync.Mutex
	entries    []Entry
	violations []string
}

func (h *history) recordEntry(name string, entry Entry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if entry.Index == uint64(len(h.entries))+1 {
		h.entries = append(h.entries, entry)
	} else if first := h.entries[entry.Index-1]; first.Term != entry.Term || !slices.Equal(first.Data, entry.Data) {
		h.violations = append(h.violations, fmt.Sprintf("member=%s applied %+v, but %+v was applied before", name, entry, first))
	}
}

func (h *history) recordViolation(format string, values ...any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.violations = append(h.violations, fmt.Sprintf(format, values...))
}

func (h *history) listViolations() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.violations)
}

func (h *history) listEntries() []Entry {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clip(h.entries)
}

// listMachine is a StateMachine whose state is the list of all entries. Only Sync writes it to disk.
type listMachine struct {
	// keptIndex is that of the last StartEpoch.
	keptIndex atomic.Uint64

	name       string
	history    *history
	fileSystem vfs.FS
	// fileLock is a channel because the simulated disk sleeps.
	fileLock           chan struct{}
	epoch              uint64
	hasConstantLineage bool

	mutex        sync.Mutex
	entries      []Entry
	lineage      freshness.Lineage
	restoreCount int
	// chunkDelay is the duration of each read of a snapshot.
	chunkDelay atomic.Int64
	// applyDelay is the duration of each Apply.
	applyDelay atomic.Int64
}

const machinePath = "/state"

func openListMachine(name string, shared *history, fileSystem vfs.FS) (*listMachine, error) {
	m := &listMachine{name: name, history: shared, fileSystem: fileSystem, fileLock: make(chan struct{}, 1)}
	content, err := readFile(fileSystem, machinePath)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	}
	return m, errors.Join(err, json.Unmarshal(content, &m.entries))
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

func writeFile(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := fileSystem.OpenDir(fileSystem.PathDir(path))
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(path+".tmp", path), directory.Sync(), directory.Close())
}

func (m *listMachine) listEntries() []Entry {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.entries)
}

func (m *listMachine) getRestoreCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.restoreCount
}

func (m *listMachine) GetAppliedIndex() uint64 { return uint64(len(m.listEntries())) }

func (m *listMachine) ReadEpoch() (uint64, error) {
	if entries := m.listEntries(); len(entries) > 0 {
		m.epoch = recovery.ComputeEpoch(entries[len(entries)-1].Term)
	}
	return m.epoch, nil
}

func (m *listMachine) StartEpoch(epoch uint64, keptIndex freshness.CommitIndex) error {
	if epoch <= m.epoch {
		return fmt.Errorf("epoch=%d follows epoch=%d", epoch, m.epoch)
	}
	m.epoch = epoch
	m.keptIndex.Store(uint64(keptIndex))
	return nil
}

func (m *listMachine) BoundCommitIndex(entries []Entry) freshness.CommitIndex {
	return freshness.CommitIndex(len(m.listEntries()) + len(entries))
}

func (m *listMachine) GetLineage() (freshness.Lineage, freshness.CommitIndex) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasConstantLineage {
		return freshness.Lineage{{ID: 1}}, freshness.CommitIndex(len(m.entries))
	}
	for _, entry := range m.entries[len(m.lineage):] {
		id := xxh3.HashSeed(entry.Data, m.lineage.GetLast().ID+entry.Term)
		m.lineage = append(m.lineage, freshness.LineagePoint{Index: freshness.CommitIndex(entry.Index), ID: id})
	}
	return m.lineage, freshness.CommitIndex(len(m.entries))
}

func (m *listMachine) Contradicts(point freshness.LineagePoint) bool {
	lineage, position := m.GetLineage()
	return lineage.Contradicts(position, point)
}

func (m *listMachine) Apply(entries []Entry) error {
	time.Sleep(time.Duration(m.applyDelay.Load()))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index != uint64(len(m.entries))+1 {
			return fmt.Errorf("entry index=%d follows index=%d", entry.Index, len(m.entries))
		}
		if recovery.ComputeEpoch(entry.Term) != m.epoch {
			return fmt.Errorf("entry index=%d has term=%d in epoch=%d", entry.Index, entry.Term, m.epoch)
		}
		m.history.recordEntry(m.name, entry)
		m.entries = append(m.entries, entry)
	}
	return nil
}

func (m *listMachine) Sync() error {
	m.fileLock <- struct{}{}
	defer func() { <-m.fileLock }()
	content, err := json.Marshal(m.listEntries())
	return errors.Join(err, writeFile(m.fileSystem, machinePath, content))
}

func (m *listMachine) OpenSnapshot() (change.Snapshot, error) {
	entries := m.listEntries()
	return &listSnapshot{index: freshness.CommitIndex(len(entries)), remaining: entries, chunkDelay: time.Duration(m.chunkDelay.Load())}, nil
}

func (m *listMachine) BeginRestore(index freshness.CommitIndex) (change.Restore, error) {
	return &listRestore{machine: m, index: index}, nil
}

type listSnapshot struct {
	index      freshness.CommitIndex
	remaining  []Entry
	chunkDelay time.Duration
}

func (s *listSnapshot) GetIndex() freshness.CommitIndex { return s.index }
func (s *listSnapshot) Close() error                    { return nil }

func (s *listSnapshot) ReadRows(int) (rows change.Batch, err error) {
	if len(s.remaining) == 0 {
		return nil, io.EOF
	}
	time.Sleep(s.chunkDelay)
	const rowsPerChunk = 50
	count := min(rowsPerChunk, len(s.remaining))
	for _, entry := range s.remaining[:count] {
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.Index), entry.Term)
		rows = rows.AppendSet(freshness.CommitIndex(entry.Index), key, entry.Data)
	}
	s.remaining = s.remaining[count:]
	return rows, nil
}

type listRestore struct {
	machine *listMachine
	index   freshness.CommitIndex
	entries []Entry
}

func (r *listRestore) Abort() {}

func (r *listRestore) AddRows(rows change.Batch) error {
	for row := range rows.All() {
		r.entries = append(r.entries, Entry{Index: uint64(row.Index), Term: binary.BigEndian.Uint64(row.Key[8:]), Data: row.Value})
	}
	return nil
}

func (r *listRestore) Commit() error {
	if len(r.entries) != int(r.index) || uint64(r.index) <= r.machine.GetAppliedIndex() {
		return fmt.Errorf("snapshot index=%d has row_count=%d at applied_index=%d", r.index, len(r.entries), r.machine.GetAppliedIndex())
	}
	for _, entry := range r.entries {
		r.machine.history.recordEntry(r.machine.name, entry)
	}
	r.machine.mutex.Lock()
	r.machine.entries, r.machine.lineage = r.entries, nil
	r.machine.restoreCount++
	r.machine.mutex.Unlock()
	return r.machine.Sync()
}
