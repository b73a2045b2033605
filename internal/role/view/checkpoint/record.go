package checkpoint

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file is a sequence of checksummed records, and the first is its header. In a log, each further
// record is a segment. In a checkpoint they are its index, any number of recordRows, and a recordEnd
// with the total size of the rows.
const (
	// The rows of formatVersion can hold sums in millionths. Those of minFormatVersion are valid in it too.
	formatVersion    = 2
	minFormatVersion = 1

	recordRows = 1
	recordEnd  = 2

	// syncIntervalBytes spreads the writeback of a large file, which would otherwise stall the disk.
	syncIntervalBytes = 4 << 20
)

func (d *Directory) formatHeader(version int) []byte {
	return fmt.Appendf(nil, "freshpath view state, format %d, %s", version, d.identity)
}

type recordWriter struct {
	file    vfs.File
	records *record.Writer
}

func (d *Directory) createFile(number uint64, suffix string) (*recordWriter, error) {
	d.lastNumber = number
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return nil, err
	}
	file, err := d.fileSystem.Create(d.getFilePath(number, suffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncIntervalBytes, NoSyncOnClose: true})
	w := &recordWriter{file: file, records: record.NewWriter(file)}
	if err := w.writeRecord(d.formatHeader(formatVersion)); err != nil {
		_ = file.Close()
		return nil, err
	}
	return w, nil
}

// writeRecord passes the concatenation of parts to the operating system as one record.
func (w *recordWriter) writeRecord(parts ...[]byte) error {
	output, err := w.records.Next()
	for i := 0; err == nil && i < len(parts); i++ {
		_, err = output.Write(parts[i])
	}
	if err != nil {
		return err
	}
	return w.records.Flush()
}

type recordReader struct {
	file    vfs.File
	records *record.Reader
	buffer  bytes.Buffer
}

func (d *Directory) openFile(number uint64, suffix string) (*recordReader, error) {
	file, err := d.fileSystem.Open(d.getFilePath(number, suffix))
	if err != nil {
		return nil, err
	}
	r := &recordReader{file: file, records: record.NewReader(file, 0)}
	header, err := r.readRecord()
	if err == nil && !bytes.Equal(header, d.formatHeader(formatVersion)) &&
		!bytes.Equal(header, d.formatHeader(minFormatVersion)) {
		err = fmt.Errorf("header is %.200q, expected %q", header, d.formatHeader(formatVersion))
	}
	if err != nil {
		r.closeFile()
		return nil, err
	}
	return r, nil
}

// readRecord returns a record that is valid until the next call.
func (r *recordReader) readRecord() ([]byte, error) {
	input, err := r.records.Next()
	if err != nil {
		return nil, err
	}
	r.buffer.Reset()
	_, err = r.buffer.ReadFrom(input)
	return r.buffer.Bytes(), err
}

func (r *recordReader) closeFile() { _ = r.file.Close() }
