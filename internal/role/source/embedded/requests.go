package embedded

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	requestPagePrefix = "\x00request:"
	// targetPageBytes closes a page. It bounds the scan that a retry or a hash collision costs.
	targetPageBytes = 8 << 10
	// minDiscardCount is how many expired IDs one Apply discards, besides twice those that it added.
	minDiscardCount   = 2048
	maxSparePageCount = 16
)

// requestTable remembers the result of each request ID. IDs and results are stored in pages, which are
// private rows, so that a transaction costs no row of its own. Memory holds only a 32-bit hash of each
// ID with its page; a match is confirmed on the page. Page boundaries and the time at which a page is
// discarded differ between members, and no result depends on either.
type requestTable struct {
	store *storage.Store
	seed  maphash.Seed
	// pages are in commit order.
	pages []requestPage
	// unsavedPageCount counts the last pages, which are not in the store yet.
	unsavedPageCount int
	index            requestIndex
	// hashes is scratch memory.
	hashes []uint32
	// spareRecords are the empty buffers of saved pages.
	spareRecords [][]byte
	// idCount, which the proposer reads, includes expired IDs that are not discarded yet.
	idCount atomic.Int64
}

type requestPage struct {
	lastIndex freshness.CommitIndex
	idCount   int
	// records holds pairs of an ID and an encoded requestRecord until the page is saved.
	records []byte
}

func (p *requestPage) getKey() []byte {
	return binary.BigEndian.AppendUint64([]byte(requestPagePrefix), uint64(p.lastIndex))
}

// load replaces the content of t by the pages in store.
func (t *requestTable) load(store *storage.Store) error {
	t.store, t.seed, t.pages, t.unsavedPageCount = store, maphash.MakeSeed(), nil, 0
	t.index = requestIndex{}
	t.idCount.Store(0)
	var pageErr error
	err := store.ScanPrefix([]byte(requestPagePrefix), func(key, records []byte, _ freshness.CommitIndex) bool {
		decoder := codec.NewDecoder(records)
		if len(key) == len(requestPagePrefix)+8 {
			t.pages = append(t.pages, requestPage{lastIndex: freshness.CommitIndex(binary.BigEndian.Uint64(key[len(requestPagePrefix):]))})
		} else {
			decoder.MarkMalformed()
		}
		for len(decoder.GetRemaining()) > 0 {
			t.indexID(decoder.ReadBytes())
			decoder.ReadBytes()
		}
		if err := decoder.Finish(); err != nil {
			pageErr = fmt.Errorf("request page key=%q: %w", key, err)
		}
		return pageErr == nil
	})
	return errors.Join(err, pageErr)
}

func (t *requestTable) computeHash(id []byte) uint32 {
	return max(1, uint32(maphash.Bytes(t.seed, id)))
}

// prefetchIDs loads the index slots of the IDs in a list of encoded requests.
func (t *requestTable) prefetchIDs(encodedRequests []byte) {
	t.hashes = t.hashes[:0]
	for encodedRequest := range write.SplitList(encodedRequests) {
		if id := commit.DecodeID(encodedRequest); len(id) > 0 {
			t.hashes = append(t.hashes, t.computeHash(id))
		}
	}
	t.index.prefetchSlots(t.hashes)
}

// indexID records that the last page has id.
func (t *requestTable) indexID(id []byte) {
	t.index.addPage(t.computeHash(id), uint32(len(t.pages)-1))
	t.pages[len(t.pages)-1].idCount++
	t.idCount.Add(1)
}

// addRecord remembers the record of id, whose commit index is the highest so far.
func (t *requestTable) addRecord(id []byte, record requestRecord, index freshness.CommitIndex) {
	if t.unsavedPageCount == 0 || len(t.pages[len(t.pages)-1].records) >= targetPageBytes {
		var records []byte
		if last := len(t.spareRecords) - 1; last >= 0 {
			records, t.spareRecords = t.spareRecords[last], t.spareRecords[:last]
		}
		t.pages = append(t.pages, requestPage{records: records})
		t.unsavedPageCount++
	}
	page := &t.pages[len(t.pages)-1]
	page.lastIndex, page.records = index, record.appendTo(codec.AppendBytes(page.records, id))
	t.indexID(id)
}

// findRecord returns the record of id whose index exceeds expiredThrough, or the zero value.
func (t *requestTable) findRecord(id []byte, expiredThrough freshness.CommitIndex) (record requestRecord, err error) {
	for offset := range t.index.findPages(t.computeHash(id)) {
		if record, err = t.searchPage(&t.pages[offset], id, expiredThrough); record.encodedResult != nil || err != nil {
			break
		}
	}
	return record, err
}

func (t *requestTable) searchPage(page *requestPage, id []byte, expiredThrough freshness.CommitIndex) (_ requestRecord, err error) {
	records := page.records
	if records == nil {
		if records, _, err = t.store.Get(page.getKey()); err != nil {
			return requestRecord{}, err
		}
		if len(records) == 0 {
			return requestRecord{}, fmt.Errorf("%w: request page index=%d is missing", storage.ErrCorrupt, page.lastIndex)
		}
	}
	decoder := codec.NewDecoder(records)
	for len(decoder.GetRemaining()) > 0 {
		if recordID, record := decoder.ReadBytes(), readRequestRecord(&decoder); bytes.Equal(recordID, id) {
			var result commit.Result
			if err := result.Decode(record.encodedResult); err != nil || result.Index > expiredThrough {
				return record, err
			}
		}
	}
	return requestRecord{}, decoder.Finish()
}

// appendChanges saves the new pages and discards some that have expired, all at index.
func (t *requestTable) appendChanges(changes change.Batch, index, expiredThrough freshness.CommitIndex) change.Batch {
	savedPageCount, discardCount := len(t.pages)-t.unsavedPageCount, minDiscardCount
	for i := savedPageCount; i < len(t.pages); i++ {
		page := &t.pages[i]
		if len(t.spareRecords) < maxSparePageCount && cap(page.records) <= 2*targetPageBytes {
			t.spareRecords = append(t.spareRecords, page.records[:0])
		}
		changes, page.records = changes.AppendSet(index, page.getKey(), page.records), nil
		discardCount += 2 * page.idCount
	}
	t.unsavedPageCount = 0
	for ; savedPageCount > 0 && discardCount > 0 && t.pages[0].lastIndex <= expiredThrough; savedPageCount-- {
		changes = changes.AppendDelete(index, t.pages[0].getKey())
		discardCount -= t.pages[0].idCount
		t.discardOldestPage()
	}
	return changes
}

func (t *requestTable) discardOldestPage() {
	t.idCount.Add(-int64(t.pages[0].idCount))
	t.pages[0] = requestPage{}
	t.pages = t.pages[1:]
	t.index.firstPage++
}
