package storage

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openingFileSystem lets pebble.Open return on a full disk. Open waits for a flush, which Pebble retries
// forever. So until isOpen, the first error fails the Store, and that write and all later ones are
// discarded as if the process had crashed there.
type openingFileSystem struct {
	vfs.FS
	failure *failure
	isOpen  atomic.Bool
}

func (fs *openingFileSystem) applyChange(change func() error) error {
	if fs.isOpen.Load() {
		return change()
	}
	if fs.failure.getCause() == nil {
		_ = fs.failure.record(change())
	}
	return nil
}

func (fs *openingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isOpen.Load() {
		return fs.FS.Create(name, category)
	}
	file, err := fs.FS.Create(name, category)
	if err != nil {
		_ = fs.failure.record(err)
		file = vfs.NewMemFile(nil)
	}
	return openingFile{File: file, fs: fs, createErr: err}, nil
}

func (fs *openingFileSystem) Rename(oldName, newName string) error {
	return fs.applyChange(func() error { return fs.FS.Rename(oldName, newName) })
}

type openingFile struct {
	vfs.File
	fs *openingFileSystem
	// createErr is set if File is only a placeholder, which cannot be written.
	createErr error
}

func (f openingFile) applyChange(change func() error) error {
	if f.createErr != nil {
		change = func() error { return f.createErr }
	}
	return f.fs.applyChange(change)
}

func (f openingFile) Write(data []byte) (int, error) {
	byteCount := len(data)
	err := f.applyChange(func() (err error) {
		byteCount, err = f.File.Write(data)
		return err
	})
	if err == nil {
		byteCount = len(data)
	}
	return byteCount, err
}

func (f openingFile) Sync() error { return f.applyChange(f.File.Sync) }

func (f openingFile) SyncData() error { return f.applyChange(f.File.SyncData) }
