package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/store/memoryfile"
)

const (
	evidenceName = "raft-evidence"
	// The file has slots, so that two goroutines can each update theirs with a single write call.
	// A slot is the format version, two values and a checksum.
	evidenceSlotBytes  = 32
	checksumSlotOffset = 0
	commitSlotOffset   = evidenceSlotBytes
	epochSlotOffset    = 2 * evidenceSlotBytes
	runSlotOffset      = 3 * evidenceSlotBytes
)

// Evidence is what a member recorded outside its disk, in storage that a reboot clears.
type Evidence struct {
	// LogChecksum covers everything that the member has acknowledged. It is 0 if nothing is known.
	LogChecksum uint64
	// CommitIndex was committed in the cluster whose ID has ClusterHash, in Epoch or a later one.
	ClusterHash, CommitIndex, Epoch uint64
	// HasBranched says that the cluster has committed on an old state in Epoch, so that some indexes have two meanings.
	HasBranched bool
	// RunningAtMilliseconds is a wall time at which the member ran on this host as a sole voter, or 0.
	RunningAtMilliseconds uint64
}

// EvidenceFile stores Evidence. A nil *EvidenceFile stores nothing.
type EvidenceFile struct {
	file                         vfs.File
	savedClusterHash, savedEpoch uint64
}

// OpenEvidence returns the file in directory and its content. An empty directory gives a nil file.
func OpenEvidence(fileSystem vfs.FS, directory string) (*EvidenceFile, Evidence, error) {
	if directory == "" {
		return nil, Evidence{}, nil
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, Evidence{}, fmt.Errorf("create volatile directory: %w", err)
	}
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, evidenceName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, Evidence{}, fmt.Errorf("open restart evidence: %w", err)
	}
	var content [4 * evidenceSlotBytes]byte
	if _, err := file.ReadAt(content[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, Evidence{}, errors.Join(fmt.Errorf("read restart evidence: %w", err), file.Close())
	}
	var evidence Evidence
	evidence.LogChecksum, _ = decodeEvidenceSlot(content[checksumSlotOffset:])
	evidence.ClusterHash, evidence.CommitIndex = decodeEvidenceSlot(content[commitSlotOffset:])
	epoch, branchMark := decodeEvidenceSlot(content[epochSlotOffset:])
	evidence.Epoch, evidence.HasBranched = epoch, branchMark != 0
	evidence.RunningAtMilliseconds, _ = decodeEvidenceSlot(content[runSlotOffset:])
	return &EvidenceFile{file: file, savedClusterHash: evidence.ClusterHash, savedEpoch: evidence.Epoch}, evidence, nil
}

// decodeEvidenceSlot returns zeros for a slot that is absent, damaged or of another version.
func decodeEvidenceSlot(slot []byte) (first, second uint64) {
	order := binary.LittleEndian
	if order.Uint64(slot) != formatVersion || order.Uint64(slot[24:]) != xxh3.Hash(slot[:24]) {
		return 0, 0
	}
	return order.Uint64(slot[8:]), order.Uint64(slot[16:])
}

// SaveLogChecksum must return before anything that checksum covers is acknowledged. 0 withdraws it.
func (f *EvidenceFile) SaveLogChecksum(checksum uint64) error {
	return f.writeSlot(checksumSlotOffset, checksum, 0)
}

// SaveCommitIndex records that commitIndex is committed.
func (f *EvidenceFile) SaveCommitIndex(clusterHash, epoch, commitIndex uint64) error {
	if err := f.writeSlot(commitSlotOffset, clusterHash, commitIndex); err != nil || f == nil {
		return err
	}
	isOtherCluster := f.savedClusterHash != 0 && f.savedClusterHash != clusterHash
	if f.savedClusterHash = clusterHash; epoch == f.savedEpoch && !isOtherCluster {
		return nil
	}
	f.savedEpoch = epoch
	return f.writeSlot(epochSlotOffset, epoch, 0)
}

// SaveBranch sets Evidence.HasBranched until another epoch or cluster is saved.
func (f *EvidenceFile) SaveBranch() error {
	if f == nil {
		return nil
	}
	return f.writeSlot(epochSlotOffset, f.savedEpoch, 1)
}

// SaveRunningTime sets Evidence.RunningAtMilliseconds.
func (f *EvidenceFile) SaveRunningTime(now time.Time) error {
	return f.writeSlot(runSlotOffset, uint64(now.UnixMilli()), 0)
}

func (f *EvidenceFile) writeSlot(offset int64, first, second uint64) error {
	if f == nil {
		return nil
	}
	slot := make([]byte, 0, evidenceSlotBytes)
	for _, field := range [...]uint64{formatVersion, first, second} {
		slot = binary.LittleEndian.AppendUint64(slot, field)
	}
	if err := memoryfile.WriteAt(f.file, binary.LittleEndian.AppendUint64(slot, xxh3.Hash(slot)), offset); err != nil {
		return fmt.Errorf("write restart evidence: %w", err)
	}
	return nil
}

// Close closes the file.
func (f *EvidenceFile) Close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}
