package checkpoint

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const (
	// The file lineageName holds a checksum and the encoded freshness.Lineage of the state.
	lineageName   = "lineage"
	checksumBytes = 8
)

// SaveLineage must succeed before a segment or a checkpoint that only lineage covers is written.
func (d *Directory) SaveLineage(lineage freshness.Lineage) error {
	if d.savedLineage != nil && *d.savedLineage == lineage.GetLast() {
		return nil
	}
	d.savedLineage = nil
	if err := errors.Join(d.fileSystem.MkdirAll(d.path, 0o700), d.writeLineage(lineage)); err != nil {
		return err
	}
	d.savedLineage = new(lineage.GetLast())
	return nil
}

func (d *Directory) writeLineage(lineage freshness.Lineage) error {
	path, encoded := d.fileSystem.PathJoin(d.path, lineageName), lineage.AppendTo(nil)
	if lineage == nil {
		return errors.Join(d.fileSystem.RemoveAll(path), atomicfile.SyncDirectory(d.fileSystem, d.path))
	}
	return atomicfile.Write(d.fileSystem, path, append(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(encoded)), encoded...))
}

// ReadLineage returns that of the recovered state, or nil if its file is absent or unreadable.
func (d *Directory) ReadLineage() freshness.Lineage {
	file, err := d.fileSystem.Open(d.fileSystem.PathJoin(d.path, lineageName))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(file)
	if err != nil || len(content) < checksumBytes || binary.LittleEndian.Uint64(content) != xxh3.Hash(content[checksumBytes:]) {
		return nil
	}
	lineage, _ := freshness.DecodeLineage(content[checksumBytes:])
	return lineage
}
