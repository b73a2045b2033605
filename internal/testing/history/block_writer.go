package history

import (
	"encoding/binary"
	"encoding/json"
	"io"
)

// blockWriter frames the blocks of a history or a log. It writes nothing after its first error.
type blockWriter struct {
	output io.Writer
	footer footer
	err    error
}

func newBlockWriter(output io.Writer, header Header) blockWriter {
	w := blockWriter{output: output}
	_, w.err = output.Write(append([]byte(magic), formatVersion))
	w.writeJSONBlock(blockHeader, header)
	return w
}

func (w *blockWriter) writeJSONBlock(kind blockKind, value any) {
	payload, err := json.Marshal(value)
	if err != nil && w.err == nil {
		w.err = err
	}
	w.writeBlock(kind, 0, payload)
}

func (w *blockWriter) writeBlock(kind blockKind, laneIndex int, payload []byte) {
	prefix := binary.LittleEndian.AppendUint32([]byte{byte(kind), byte(laneIndex)}, uint32(len(payload)))
	prefix = binary.LittleEndian.AppendUint32(prefix, computeChecksum(payload))
	for _, part := range [][]byte{prefix, payload} {
		if w.err == nil {
			_, w.err = w.output.Write(part)
		}
	}
	w.footer.BlockCount++
}
