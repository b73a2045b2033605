package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// defaultLoadSilenceTimeout lets a slow disk read the pages of one chunk, which may hold no visible row.
const defaultLoadSilenceTimeout = 2 * time.Minute

var errSilence = errors.New("the server sent no data")

// silenceReader bounds each read of a connection. Unlike the timeout of a statement, that counts neither the
// transfer of a large result nor the time that the caller spends on its rows. It is not safe for concurrent use.
type silenceReader struct {
	io.Reader
	timeout time.Duration
	// onTimeout is nil while reads are unbounded.
	onTimeout func()
}

// buildFrontend is a pgconn.BuildFrontendFunc.
func (r *silenceReader) buildFrontend(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
	r.Reader = reader
	return pgproto3.NewFrontend(r, writer)
}

func (r *silenceReader) Read(buffer []byte) (int, error) {
	if r.onTimeout != nil {
		defer time.AfterFunc(r.timeout, r.onTimeout).Stop()
	}
	return r.Reader.Read(buffer)
}

// runWithTimeout cancels the context of run once a read has waited for timeout.
func (r *silenceReader) runWithTimeout(ctx context.Context, timeout time.Duration, run func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.timeout, r.onTimeout = timeout, func() { cancel(fmt.Errorf("%w for timeout=%v", errSilence, timeout)) }
	err := run(ctx)
	r.onTimeout = nil
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
