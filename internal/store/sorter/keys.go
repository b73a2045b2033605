package sorter

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// digitBytes of a key fit a KeyRange.digit, beside their count.
	digitBytes = 7
	// minRadixLength is the number of ranges from which a pass over 256 buckets pays.
	minRadixLength = 48
)

// KeyRange locates a key in a buffer.
type KeyRange struct {
	// digit is the part of the key by which it is being sorted.
	digit      uint64
	Start, End uint32
	// Number is higher for a later row.
	Number uint32
}

// SortKeys orders ranges by their keys in buffer, and keeps only the latest of equal ones. It reuses their memory.
// It reads a key once for each digit, and not once for each comparison.
func SortKeys(buffer []byte, ranges []KeyRange) []KeyRange {
	return appendSorted(ranges[:0], buffer, ranges, 0)
}

// appendSorted takes ranges whose keys share their first depth bytes. output may end where they start.
func appendSorted(output []KeyRange, buffer []byte, ranges []KeyRange, depth uint32) []KeyRange {
	for i := range ranges {
		ranges[i].digit = computeDigit(buffer[ranges[i].Start+depth : ranges[i].End])
	}
	sortByDigit(ranges)
	for count := 0; len(ranges) > 0; ranges = ranges[count:] {
		latest := ranges[0]
		for count = 1; count < len(ranges) && ranges[count].digit == latest.digit; count++ {
			if ranges[count].Number > latest.Number {
				latest = ranges[count]
			}
		}
		if count > 1 && byte(latest.digit) > digitBytes {
			output = appendSorted(output, buffer, ranges[:count], depth+digitBytes)
		} else {
			output = append(output, latest)
		}
	}
	return output
}

// sortByDigit is an in-place radix sort, which avoids the mispredicted branches of comparisons.
func sortByDigit(ranges []KeyRange) {
	if len(ranges) < minRadixLength {
		slices.SortFunc(ranges, func(a, b KeyRange) int { return cmp.Compare(a.digit, b.digit) })
		return
	}
	var differentBits uint64
	for i := range ranges {
		differentBits |= ranges[i].digit ^ ranges[0].digit
	}
	if differentBits == 0 {
		return
	}
	shift := max(0, bits.Len64(differentBits)-8)
	var starts, ends [256]uint32
	for i := range ranges {
		ends[byte(ranges[i].digit>>shift)]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		starts[bucket] = ends[bucket-1]
		ends[bucket] += starts[bucket]
	}
	var bucketStart uint32
	for bucket, end := range ends {
		// The swaps of one pass are independent of each other, unlike those along a cycle.
		for starts[bucket] < end {
			for i := starts[bucket]; i < end; i++ {
				target := &starts[byte(ranges[i].digit>>shift)]
				ranges[i], ranges[*target] = ranges[*target], ranges[i]
				*target++
			}
		}
		if end-bucketStart > 1 {
			sortByDigit(ranges[bucketStart:end])
		}
		bucketStart = end
	}
}

func computeDigit(suffix []byte) (digit uint64) {
	if len(suffix) > digitBytes {
		return binary.BigEndian.Uint64(suffix)&^0xff | (digitBytes + 1)
	}
	for i, b := range suffix {
		digit |= uint64(b) << (8 * (digitBytes - i))
	}
	return digit | uint64(len(suffix))
}
