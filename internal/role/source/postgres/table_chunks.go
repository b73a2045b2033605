package postgres

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// A statement of a load blocks DDL until its last row is sent. A page can refer to gigabytes of TOAST values, so each
// statement is sized by the result of the one before it. A timeout ends one whose rows are much larger than those.
const (
	// chunkPageCount bounds the pages of one statement, and statementBytes is the intended size of its result.
	chunkPageCount = 2048
	statementBytes = 16 << 20
	// slotsPerPage divides a page by the offsets of its rows. The last slot has all remaining ones.
	slotsPerPage = 256
	// The slots of a statement begin at initialSlotCount, and grow by at most slotCountFactor.
	initialSlotCount, slotCountFactor = 2 * slotsPerPage, 8
	minStatementTimeout               = time.Second

	// maxReaderCount bounds the connections that read one table, and so the server's cores that a load takes.
	maxReaderCount = 4

	codeQueryCanceled = "57014"
)

// helperRunner calls read with a further reader of the same table, unless it cannot open one.
type helperRunner func(ctx context.Context, read readFunction) error

type readFunction func(context.Context, *tableReader) error

// chunk is a range of pages, which at most leafCount leaves have.
type chunk struct{ startPage, endPage, leafCount int }

// listChunks returns the chunks that cover the pages below endPage of leaves with pageCounts, which are in
// ascending order.
func listChunks(pageCounts []int, endPage int) chan chunk {
	var chunks []chunk
	for page := 0; len(pageCounts) > 0 && page < min(endPage, pageCounts[len(pageCounts)-1]); {
		// Only the leaves with more pages take part.
		endedCount, _ := slices.BinarySearch(pageCounts, page+1)
		leafCount := len(pageCounts) - endedCount
		end := min(endPage, page+max(1, chunkPageCount/leafCount))
		chunks, page = append(chunks, chunk{startPage: page, endPage: end, leafCount: leafCount}), end
	}
	queue := make(chan chunk, len(chunks))
	for _, next := range chunks {
		queue <- next
	}
	close(queue)
	return queue
}

// statementSize limits the next statement of one reader. slotCount is the sum over all leaves.
type statementSize struct {
	slotCount int
	timeout   time.Duration
}

// computeNextSize takes the measurements of a statement that has succeeded. The timeout is twice the expected duration,
// so that a slow disk, network or planner does not reduce the statements to single rows.
func computeNextSize(width, leafCount, byteCount int, duration time.Duration) statementSize {
	slotCount, maxFactor := width*leafCount, slotCountFactor
	if byteCount > 0 && slotCount >= initialSlotCount {
		// The rows of many leaves are a sample that suffices for a whole page, and each statement plans all of them.
		maxFactor = max(maxFactor, slotsPerPage/width)
	}
	factor := min(float64(maxFactor), statementBytes/float64(max(1, byteCount)))
	expected := time.Duration(float64(duration) * max(1, factor))
	return statementSize{slotCount: int(float64(slotCount) * factor), timeout: max(minStatementTimeout, 2*expected)}
}

// formatSlot returns the lowest ctid of a slot, which counts from the start of a leaf. Offsets begin at 1.
func formatSlot(slot int) string {
	return fmt.Sprintf("(%d,%d)", slot/slotsPerPage, slot%slotsPerPage+min(1, slot%slotsPerPage))
}

// readChunk reads whole pages, or parts of one. It updates size, which is for the start of a page, since the later slots
// are mostly empty. It visits a row again if the timeout has ended its statement.
func (r *tableReader) readChunk(ctx context.Context, pages chunk, size *statementSize, visit rowVisitor) error {
	next := *size
	for start := pages.startPage * slotsPerPage; start < pages.endPage*slotsPerPage; {
		offset := start % slotsPerPage
		if offset == 0 {
			next = *size
		}
		width := max(1, next.slotCount/pages.leafCount)
		if offset == 0 && width >= slotsPerPage {
			width = min(width-width%slotsPerPage, pages.endPage*slotsPerPage-start)
		} else {
			width = min(width, slotsPerPage-offset)
		}
		if r.statementTimeout = next.timeout; width == 1 {
			r.statementTimeout = 0
		}
		bounds := [][]string{{formatSlot(start), formatSlot(start + width)}}
		switch err := r.readRows(ctx, catalog.Condition{Comparisons: pageRange, Operands: bounds}, visit); {
		case err == nil:
			start, next = start+width, computeNextSize(width, pages.leafCount, r.receivedBytes, r.queryDuration)
		case hasErrorCode(err, codeQueryCanceled) && width > 1:
			next.slotCount = 1
		default:
			return err
		}
		if offset == 0 {
			*size = next
		}
	}
	return nil
}

// readChunks empties chunks even after an error, so that the other readers end too.
func (r *tableReader) readChunks(ctx context.Context, chunks <-chan chunk, sink *tableSink) (err error) {
	visit, writer := sink.newVisitor()
	size := statementSize{slotCount: initialSlotCount, timeout: minStatementTimeout}
	for next := range chunks {
		if err == nil {
			err = r.readChunk(ctx, next, &size, visit)
		}
	}
	return cmp.Or(err, writer.FlushRows())
}

// readInChunks reads ranges of pages, on several connections. Outside a snapshot, a row can move between them only
// through a change that the stream carries, or through a rewrite.
func (r *tableReader) readInChunks(ctx context.Context, sink *tableSink, runHelper helperRunner) error {
	pageCounts, files, _, err := r.readFiles(ctx, sink.leafOIDs)
	endPage := slices.Max(append(pageCounts, 0))
	if err == nil && sink.leafOIDs != nil {
		// A statement reads its pages of every leaf, because the owner's function takes only the table.
		pageCounts, _, _, err = r.readFiles(ctx, nil)
	}
	if err == nil {
		err = r.loadLockShare(ctx)
	}
	if err != nil {
		return err
	}
	chunks := listChunks(pageCounts, endPage)
	var helpers errgroup.Group
	for helperIndex := range min(len(chunks), r.lockShare.readerCount, threads.Expand()) - 1 {
		share := *r.lockShare
		share.readerIndex = helperIndex + 1
		helpers.Go(func() error {
			return runHelper(ctx, func(ctx context.Context, reader *tableReader) error {
				reader.lockShare = &share
				return reader.readChunks(ctx, chunks, sink)
			})
		})
	}
	if err := cmp.Or(r.readChunks(ctx, chunks, sink), r.waitForHelpers(ctx, &helpers)); err != nil {
		return err
	}
	_, filesAfter, hasMoved, err := r.readFiles(ctx, sink.leafOIDs)
	if err == nil && (hasMoved || !slices.Equal(filesAfter, files)) {
		return fmt.Errorf("%w: it was rewritten meanwhile", errUnreadable)
	}
	return err
}

// waitForHelpers keeps the connection from reaching idleTimeout meanwhile.
func (r *tableReader) waitForHelpers(ctx context.Context, helpers *errgroup.Group) (keepAliveErr error) {
	result := make(chan error)
	go func() { result <- helpers.Wait() }()
	for {
		select {
		case err := <-result:
			return cmp.Or(keepAliveErr, err)
		case <-time.After(keepAliveInterval):
			keepAliveErr = cmp.Or(keepAliveErr, r.conn.Ping(ctx))
		}
	}
}
