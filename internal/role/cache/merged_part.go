package cache

import (
	"math"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/rowcache"
)

const (
	// A merged part is kept for other reads if it has passed minSharedKeyCount keys.
	minSharedKeyCount = 256
	// maxSharedPartBytes bounds those of one dataset, each of which counts sharedPartOverheadBytes more.
	maxSharedPartBytes      = 8 << 20
	sharedPartOverheadBytes = 512
)

// rangeStart identifies the pages that begin with the same rows.
type rangeStart struct {
	prefix, start       string
	hasStart, isReverse bool
}

// sharedParts holds merged parts, so that the rows which a lagging upstream has yet to delete are fetched once, and not
// for each page. It is guarded by the store's lock.
type sharedParts struct {
	// The parts are of generation and statuses.
	generation uint32
	statuses   *rowcache.TableStatuses
	parts      map[rangeStart]pagePart
	byteCount  int
}

func countPartBytes(start rangeStart, part *pagePart) int {
	return sharedPartOverheadBytes + len(start.prefix) + len(start.start) + len(part.extent.LastSuffix) + cap(part.Value)
}

// findPart returns a part that the window can patch, or one that is not merged.
func (s *sharedParts) findPart(rows *rowcache.Dataset, start rangeStart) pagePart {
	if generation, statuses := rows.LoadState().Generation, rows.LoadStatuses(); generation != s.generation || statuses != s.statuses {
		*s = sharedParts{generation: generation, statuses: statuses}
	}
	if part := s.parts[start]; rows.CanPatch(part.ValidThrough) {
		return part
	}
	return pagePart{}
}

func (s *sharedParts) storePart(start rangeStart, part pagePart) {
	if previous, isFound := s.parts[start]; isFound {
		s.byteCount -= countPartBytes(start, &previous)
	}
	if s.byteCount += countPartBytes(start, &part); s.parts == nil || s.byteCount > maxSharedPartBytes {
		s.parts, s.byteCount = map[rangeStart]pagePart{}, countPartBytes(start, &part)
	}
	s.parts[start] = part
}

// mergeParts replaces t.pageParts, which are short, by one part at the stream's position, without the rows that the
// window has deleted. It takes that of another read if it reaches further. It requires the store's lock.
func (t *tableRead) mergeParts(prefix []byte) {
	d, selected, last := t.route.dataset, &t.parent.batch.Range, &t.pageParts[len(t.pageParts)-1]
	start := rangeStart{prefix: string(prefix), start: selected.Start, hasStart: selected.HasStart, isReverse: selected.IsReverse}
	merged := pagePart{selected: *selected, extent: rowcache.PageExtent{LastSuffix: append([]byte{}, last.findLastSuffix()...)}}
	parts, ownLastSuffix := t.pageParts, merged.extent.LastSuffix
	if shared := d.sharedParts.findPart(d.rows, start); shared.isMerged() && selected.CompareKeys(shared.extent.LastSuffix, merged.extent.LastSuffix) >= 0 {
		parts, merged.extent.LastSuffix = []pagePart{shared}, shared.extent.LastSuffix
	}
	var page lookup.PageBuilder
	page.Reset(&lookup.Range{Limit: math.MaxInt, MaxBytes: math.MaxInt})
	page.MarkMore()
	merged.State, merged.Found, merged.ValidThrough = lookup.StateAnswered, true, d.rows.GetPosition()
	passedSuffix := append([]byte{}, ownLastSuffix...)
	for i := range parts {
		part := &parts[i]
		if part.ValidThrough > merged.ValidThrough {
			return
		}
		merged.Version = max(merged.Version, part.Version)
		merged.extent.DeletedKeyCount += part.extent.DeletedKeyCount
		part.visitPatchedRows(d.rows, prefix, func(suffix []byte, row tablestatus.Row) bool {
			// The window can have added any number of rows to a shared part, which then ends earlier.
			if selected.CompareKeys(suffix, ownLastSuffix) > 0 {
				if row.IsFound && len(page.GetPage())+len(suffix)+len(row.Value) > minLargeFillBytes-sharedPartOverheadBytes {
					merged.extent.LastSuffix = passedSuffix
					return false
				}
				passedSuffix = append(passedSuffix[:0], suffix...)
			}
			if merged.Version = max(merged.Version, row.Version); !row.IsFound {
				merged.extent.DeletedKeyCount++
			}
			return !row.IsFound || page.AddRow(suffix, row.Value, row.Version)
		})
	}
	merged.Value = page.GetPage()
	t.pageParts = []pagePart{merged}
	if merged.extent.DeletedKeyCount >= minSharedKeyCount && len(merged.Value) <= minLargeFillBytes {
		d.sharedParts.storePart(start, merged)
	}
}
