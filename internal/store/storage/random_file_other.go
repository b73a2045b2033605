//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

func newRandomFile(file vfs.File) vfs.File { return file }
