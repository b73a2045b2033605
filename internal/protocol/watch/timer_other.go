//go:build !linux

package watch

import (
	"errors"
	"time"
)

func openKernelTimer(func()) (func(time.Duration), error) { return nil, errors.ErrUnsupported }
