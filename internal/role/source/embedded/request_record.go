package embedded

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// fingerprintTag starts a record that has a fingerprint. No encoded commit.Result starts with it.
	fingerprintTag         = 0x7F
	fingerprintHeaderBytes = 1 + 8
)

// requestRecord is what the source remembers about a request ID.
type requestRecord struct {
	// fingerprint is zero in a record of state version 1, which matches any transaction.
	fingerprint   uint64
	encodedResult []byte
}

// appendTo appends r as a length-prefixed byte string.
func (r requestRecord) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(buffer, fingerprintHeaderBytes+len(r.encodedResult)), fingerprintTag)
	return append(binary.LittleEndian.AppendUint64(buffer, r.fingerprint), r.encodedResult...)
}

func readRequestRecord(decoder *codec.Decoder) requestRecord {
	encoded := decoder.ReadBytes()
	if len(encoded) < fingerprintHeaderBytes || encoded[0] != fingerprintTag {
		return requestRecord{encodedResult: encoded}
	}
	return requestRecord{fingerprint: binary.LittleEndian.Uint64(encoded[1:]), encodedResult: encoded[fingerprintHeaderBytes:]}
}

// computeFingerprint returns a hash, never zero, of a transaction with one write for each key. It ignores the
// order of the operations, because a caller may build each retry from a hash map.
func computeFingerprint(request *commit.Request) (sum uint64) {
	const conditionSeed, deleteSeed = 1, 2
	var version [8]byte
	for _, condition := range request.Conditions {
		binary.LittleEndian.PutUint64(version[:], uint64(condition.Version))
		sum += xxh3.HashSeed(version[:], xxh3.HashSeed(condition.Key, conditionSeed))
	}
	for i := range request.Writes {
		if write := &request.Writes[i]; write.IsDelete {
			sum += xxh3.HashSeed(write.Key, deleteSeed)
		} else {
			sum += xxh3.HashSeed(write.Key, xxh3.Hash(write.Value))
		}
	}
	return max(sum, 1)
}
