package resp

import (
	"encoding/binary"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// A client in an interpreted language pays for each element of a reply, so PACKED gives each key one element, and all
// keys one more with their labels (journal/client-wrappers.md).

// packedLabelBytes holds a status letter and five little-endian integers.
const packedLabelBytes = 1 + 5*8

// appendPackedLabel takes an answer that is not refused, and the output of its path.
func appendPackedLabel(labels []byte, answer *lookup.Answer, path *pathOutput) []byte {
	status := byte('f')
	if path.Status == freshness.StatusDegraded {
		status = 'd'
	}
	labels = binary.LittleEndian.AppendUint64(append(labels, status), uint64(answer.Version))
	labels = binary.LittleEndian.AppendUint64(labels, uint64(answer.AsOf))
	labels = binary.LittleEndian.AppendUint64(labels, uint64(path.GetAgeMilliseconds()))
	labels = binary.LittleEndian.AppendUint64(labels, uint64(path.GetTTLMilliseconds()))
	return binary.LittleEndian.AppendUint64(labels, uint64(answer.Limits.MaxStale.Milliseconds()))
}

func appendRefusedLabel(labels []byte) []byte {
	return append(append(labels, 'r'), make([]byte, packedLabelBytes-1)...)
}

const clockReadingBytes = 2 * 8

// appendClockReading appends the value of the option WITHCLOCK. The reading must follow the arrival of c.
func (w *replyWriter) appendClockReading(labels []byte, c *command) []byte {
	if !c.includesClock {
		return labels
	}
	uptime := max(0, w.server.env.Clock.Now().Sub(w.server.startedAt))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(labels, w.server.clockID), uint64(uptime.Milliseconds()))
}
