package postgres

import (
	"fmt"
	"math"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Version 1 had a hash of the mapping as well. Version 2 has the same fields as 3. A Store of either can hold
// rows that the database never committed, or lack some that it did.
const checkpointFormatVersion = 3

// checkpointKey sorts before every row.
var checkpointKey = append([]byte{keyspace.PrivatePrefix}, "postgres"...)

// commitID identifies a commit across histories: two histories can have a commit at the same LSN, but
// not with the same transaction ID and microsecond.
type commitID struct {
	// lsn is the start of the commit record.
	lsn          pglogrepl.LSN
	xid          uint32
	microseconds int64
}

// checkpoint says which state of which database a Store holds. It is written with every segment.
type checkpoint struct {
	// offset is added to an LSN to give a commit index. It identifies the snapshot.
	offset uint64
	// fingerprint is catalog.Catalog.Fingerprint, or "" if the checkpoint has an earlier format version.
	fingerprint string
	systemID    string
	timeline    uint64
	// hasQuorum says that the server had synchronous standbys.
	hasQuorum bool
	// last is the last applied commit. Right after a snapshot only its lsn is set.
	last commitID
}

func (p *checkpoint) computeIndex(lsn pglogrepl.LSN) freshness.CommitIndex {
	return freshness.CommitIndex(p.offset + uint64(lsn))
}

func (p *checkpoint) isAfter(other *checkpoint) bool {
	return p.computeIndex(p.last.lsn) > other.computeIndex(other.last.lsn)
}

// isFarBehind compares the times of the last commits. Heartbeats keep that of a current connector recent.
func (p *checkpoint) isFarBehind(other *checkpoint) bool {
	return other.last.microseconds-p.last.microseconds > maxPeerLag.Microseconds()
}

func (p *checkpoint) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, checkpointFormatVersion), p.offset)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, p.fingerprint), p.systemID)
	buffer = codec.AppendBool(codec.AppendUint(buffer, p.timeline), p.hasQuorum)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, p.last.lsn), p.last.xid), p.last.microseconds)
}

func decodeCheckpoint(encoded []byte) (*checkpoint, error) {
	decoder := codec.NewDecoder(encoded)
	version := decoder.ReadUint()
	if version < 1 || version > checkpointFormatVersion {
		return nil, fmt.Errorf("the connector's checkpoint has format version=%d, expected at most %d", version, checkpointFormatVersion)
	}
	offset, fingerprint := decoder.ReadBoundedUint(math.MaxInt64), decoder.ReadString()
	if version == 1 {
		decoder.ReadString()
	}
	if version < checkpointFormatVersion {
		fingerprint = ""
	}
	p := &checkpoint{
		offset: offset, fingerprint: fingerprint, systemID: decoder.ReadString(), timeline: decoder.ReadUint(), hasQuorum: decoder.ReadBool(),
		last: commitID{
			lsn: pglogrepl.LSN(decoder.ReadUint()), xid: uint32(decoder.ReadBoundedUint(math.MaxUint32)), microseconds: int64(decoder.ReadUint()),
		},
	}
	return p, decoder.Finish()
}

func (c *Connector) loadCheckpoint() error {
	encoded, version, err := c.Get(checkpointKey)
	if err != nil || version == 0 {
		return err
	}
	stored, err := decodeCheckpoint(encoded)
	if err == nil {
		c.checkpoint.Store(stored)
	}
	return err
}
