//go:build !linux

package node

import (
	"context"
	"log/slog"
)

// CollapseHeapPages does nothing, because only Linux has transparent huge pages.
func CollapseHeapPages(context.Context, string, *slog.Logger) {}
