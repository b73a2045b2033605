//go:build !linux

package scratch

import "github.com/cockroachdb/pebble/v2/vfs"

func punchHole(vfs.File, uint64, uint64) bool { return false }
