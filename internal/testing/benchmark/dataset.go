package benchmark

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// A key is keyPrefix and its index. A value is that index, the sequence number of its write, and padding.
const (
	keyPrefix     = "price:product:"
	digitCount    = 10
	keyBytes      = len(keyPrefix) + digitCount
	minValueBytes = 2 * digitCount
	// budget is that of the benchmark's path. The peers' answers are held to it too.
	budget = 5 * time.Second
)

var padding = bytes.Repeat([]byte("v"), keyspace.MaxValueBytes)

// dataset describes the keys. Their values' sizes are spread log-uniformly between the two limits.
type dataset struct {
	keyCount                     int
	minValueBytes, maxValueBytes int
}

func newDataset(keyCount, minBytes, maxBytes int) (dataset, error) {
	if keyCount < 3 || keyCount > math.MaxInt32 || minBytes < minValueBytes || maxBytes < minBytes || maxBytes > keyspace.MaxValueBytes {
		return dataset{}, fmt.Errorf("key_count=%d value_bytes=%d-%d: expected at least 3 keys, and values of %d to %d bytes",
			keyCount, minBytes, maxBytes, minValueBytes, keyspace.MaxValueBytes)
	}
	return dataset{keyCount: keyCount, minValueBytes: minBytes, maxValueBytes: maxBytes}, nil
}

// computeValueBytes gives each write of a key another size.
func (d dataset) computeValueBytes(keyIndex, sequence uint32) int {
	if d.minValueBytes == d.maxValueBytes {
		return d.minValueBytes
	}
	fraction := float64(rand.NewPCG(uint64(keyIndex), uint64(sequence)).Uint64()) / math.MaxUint64
	return int(float64(d.minValueBytes) * math.Pow(float64(d.maxValueBytes)/float64(d.minValueBytes), fraction))
}

var digitPairs = func() (pairs [100]uint16) {
	for i := range pairs {
		pairs[i] = uint16('0'+i/10) | uint16('0'+i%10)<<8
	}
	return pairs
}()

func formatDigits(number uint32) (digits [digitCount]byte) {
	for i := digitCount - 2; i >= 0; i -= 2 {
		binary.LittleEndian.PutUint16(digits[i:], digitPairs[number%100])
		number /= 100
	}
	return digits
}

func appendKey(buffer []byte, keyIndex uint32) []byte {
	digits := formatDigits(keyIndex)
	return append(append(buffer, keyPrefix...), digits[:]...)
}

func (d dataset) appendValue(buffer []byte, keyIndex, sequence uint32) []byte {
	keyDigits, sequenceDigits := formatDigits(keyIndex), formatDigits(sequence)
	return append(append(append(buffer, keyDigits[:]...), sequenceDigits[:]...), padding[:d.computeValueBytes(keyIndex, sequence)-minValueBytes]...)
}

// contents is what one server must answer.
type contents struct {
	dataset
	// requiredSequences holds, by key, the last write that was acknowledged more than a budget ago.
	requiredSequences []atomic.Uint32
	lastSequence      atomic.Uint32
	// recentWrites are acknowledged and not yet required. They belong to the running streamWrites.
	recentWrites []acknowledgedWrite
}

func newContents(d dataset) *contents {
	return &contents{dataset: d, requiredSequences: make([]atomic.Uint32, d.keyCount)}
}

// verifyValue checks that value is a whole value of the key, and not older than the budget.
func (c *contents) verifyValue(keyIndex uint32, value []byte) error {
	if len(value) < minValueBytes || [digitCount]byte(value) != formatDigits(keyIndex) {
		return fmt.Errorf("key_index=%d: value=%.40q belongs to another key", keyIndex, value)
	}
	sequence, _ := parseDigits(value[digitCount:minValueBytes])
	switch required := c.requiredSequences[keyIndex].Load(); {
	case sequence < uint64(required) || sequence > uint64(c.lastSequence.Load()):
		return fmt.Errorf("key_index=%d: sequence=%d, expected %d to %d", keyIndex, sequence, required, c.lastSequence.Load())
	case !bytes.Equal(value[minValueBytes:], padding[:c.computeValueBytes(keyIndex, uint32(sequence))-minValueBytes]):
		return fmt.Errorf("key_index=%d: the value of length=%d is corrupt", keyIndex, len(value))
	}
	return nil
}

func parseDigits(digits []byte) (number uint64, ok bool) {
	for _, digit := range digits {
		if digit-'0' > 9 {
			return math.MaxUint64, false
		}
		number = number*10 + uint64(digit-'0')
	}
	return number, len(digits) > 0
}

const (
	traceLength  = 1 << 24
	zipfExponent = 0.99
	// scatterPrime exceeds every key count, so multiplying by it permutes the ranks.
	scatterPrime = 2654435761
)

// trace is a long random sequence of key indexes. Drawing it in advance keeps the generator cheap.
type trace struct {
	name       string
	keyIndexes []uint32
}

// newTrace repeats each key in proportion to a distribution, and shuffles them. The distribution is
// uniform, zipf, or hot, which is zipf with half of all reads on one key.
func newTrace(distribution string, keyCount int) trace {
	weights, totalWeight := make([]float64, keyCount), 0.0
	for rank := range weights {
		weights[rank] = 1
		if distribution != "uniform" {
			weights[rank] = math.Pow(float64(rank+1), -zipfExponent)
		}
		totalWeight += weights[rank]
	}
	if distribution == "hot" {
		weights[0], totalWeight = totalWeight-weights[0], 2*(totalWeight-weights[0])
	}
	t, length := trace{name: distribution}, float64(min(traceLength, max(1<<16, 8*keyCount)))
	for rank, weight := range weights {
		for range int(weight/totalWeight*length + rand.Float64()) {
			t.keyIndexes = append(t.keyIndexes, uint32(uint64(rank)*scatterPrime%uint64(keyCount)))
		}
	}
	rand.Shuffle(len(t.keyIndexes), reflect.Swapper(t.keyIndexes))
	return t
}

// drawKeys returns keyCount consecutive key indexes from a random position.
func (t trace) drawKeys(keyCount int) []uint32 {
	return t.keyIndexes[rand.IntN(len(t.keyIndexes)-keyCount+1):][:keyCount]
}
