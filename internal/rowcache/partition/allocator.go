package partition

import (
	"math/bits"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

// minMappingBytes keeps the number of mappings far below the kernel's limit.
const minMappingBytes = 4 << 20

var pageBytes = os.Getpagesize()

// Allocator supplies regions of address space whose sizes are powers of two. Only their written pages are resident.
// It unmaps none while it is reachable, so a reader of a freed region never faults. Its zero value is ready for use.
type Allocator struct {
	// CompressesValues applies to the Rows that are built or compacted later. A caller that ever sets it serializes Peek,
	// PeekAt and ApplyChange across all Rows of the Allocator, because they share peekedValue and writtenValue.
	CompressesValues          atomic.Bool
	peekedValue, writtenValue []byte

	mutex sync.Mutex
	// freeRegions is indexed by the logarithm of their size.
	freeRegions [bits.UintSize][]region
}

type region struct {
	mapping *offheap.Mapping
	start   int
	bytes   []byte
}

func (a *Allocator) allocateRegion(minBytes int) (region, error) {
	class := bits.Len(uint(max(minBytes, pageBytes) - 1))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.freeRegions[class]) == 0 {
		mappingBytes := max(1<<class, minMappingBytes)
		mapping, err := offheap.NewMapping(mappingBytes, mappingBytes)
		if err != nil {
			return region{}, err
		}
		for start := 0; start < mappingBytes; start += 1 << class {
			a.freeRegions[class] = append(a.freeRegions[class],
				region{mapping: mapping, start: start, bytes: slices.Clip(mapping.Bytes[start:][:1<<class])})
		}
	}
	last := len(a.freeRegions[class]) - 1
	allocated := a.freeRegions[class][last]
	a.freeRegions[class] = a.freeRegions[class][:last]
	return allocated, nil
}

func (a *Allocator) freeRegion(freed region) {
	freed.mapping.ReleaseRange(freed.start, freed.start+len(freed.bytes))
	class := bits.Len(uint(len(freed.bytes) - 1))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeRegions[class] = append(a.freeRegions[class], freed)
}
