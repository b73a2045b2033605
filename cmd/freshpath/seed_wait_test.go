package main

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeedIsAskedAgainWhileItStartsOrIsSlow(t *testing.T) {
	refusal := errors.New("the token is unknown")
	failures := []error{syscall.ECONNREFUSED, os.ErrDeadlineExceeded, refusal}
	_, err := waitForSeed(t.Context(), time.Minute, func(context.Context) (_ int, err error) {
		err, failures = wrapSeedFailure(failures[0]), failures[1:]
		return 0, err
	})
	require.ErrorIs(t, err, refusal)
}
