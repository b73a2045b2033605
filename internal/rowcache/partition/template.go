package partition

import (
	"bytes"
	"iter"
	"slices"
	"strings"
	"unique"
	"unsafe"
)

const (
	// absentSegment replaces the length of a gap if the value lacks the segment that follows it.
	absentSegment   = 255
	maxSegmentBytes = 255
	// maxSegmentCount bounds the searches of one compression, and maxTemplateBytes the memory of a template.
	maxSegmentCount  = 64
	maxTemplateBytes = 1 << 10
	// A template is derived from each of the first candidateCount of sampleCount values.
	sampleCount, candidateCount = 16, 4
	// A template replaces the previous one if it saves a further 1/minSavingDivisor of the samples.
	minSavingDivisor = 8
	// moveBytes is the size of the copy that replaces a call of memmove for a short run.
	moveBytes = 16
)

// template holds the segments that the JSON values of a partition share: their member names and punctuation. A
// compressed value has, for each segment, the length and the bytes of the gap before it, and then the remaining bytes.
// That is lossless for any value. The zero template compresses nothing.
type template struct {
	// segments holds the length and the bytes of each segment, and then moveBytes zeros.
	segments string
	// textBytes is the sum of the lengths, and so bounds what a value saves.
	textBytes int
	// interned makes the partitions of one table share segments, which then stays in the processor's cache.
	interned unique.Handle[string]
}

// deriveTemplate returns the template of the text around the scalars of sample, if that starts as a JSON container.
func deriveTemplate(sample []byte) (t template) {
	if len(sample) == 0 || sample[0] != '{' && sample[0] != '[' {
		return t
	}
	var segments []byte
	start, segmentCount := 0, 0
	// A segment of one byte would save nothing.
	endSegment := func(gapStart, gapEnd int) {
		if length := min(gapStart-start, maxSegmentBytes); length > 1 && segmentCount < maxSegmentCount &&
			t.textBytes+length <= maxTemplateBytes {
			segments = append(append(segments, byte(length)), sample[start:start+length]...)
			t.textBytes, segmentCount = t.textBytes+length, segmentCount+1
		}
		start = gapEnd
	}
	for i := 0; i < len(sample); i++ {
		if sample[i] == '"' {
			end := findStringEnd(sample, i+1)
			if !bytes.HasPrefix(sample[end:], []byte(`":`)) {
				endSegment(i+1, end)
			}
			i = end
		} else if strings.IndexByte("{}[],: \n\t", sample[i]) < 0 {
			endSegment(i, i+1)
		}
	}
	if endSegment(len(sample), len(sample)); segmentCount > 0 {
		t.interned = unique.Make(string(append(segments, make([]byte, moveBytes)...)))
		t.segments = t.interned.Value()
	}
	return t
}

// findStringEnd returns the offset of the first unescaped quote from start on, or len(text).
func findStringEnd(text []byte, start int) int {
	for ; start < len(text) && text[start] != '"'; start++ {
		if text[start] == '\\' {
			start++
		}
	}
	return min(start, len(text))
}

// selectTemplate returns the template for rows, whose compressed values have current. It samples every stride-th.
func selectTemplate(current template, rows iter.Seq[*Row], stride int) template {
	var samples [][]byte
	sampleBytes, rowCount := 0, 0
	for row := range rows {
		if rowCount++; rowCount%stride == 0 && !row.IsDeleted {
			sample := *row
			current.expandRow(&sample, new([]byte))
			samples, sampleBytes = append(samples, sample.Value), sampleBytes+len(sample.Value)
		}
		if len(samples) == sampleCount {
			break
		}
	}
	var buffer []byte
	countStoredBytes := func(candidate template) (byteCount int) {
		for _, sample := range samples {
			row := Row{Value: sample}
			candidate.compressRow(&row, &buffer)
			byteCount += len(row.Value)
		}
		return byteCount
	}
	best, bestBytes := current, countStoredBytes(current)-sampleBytes/minSavingDivisor
	for i := 0; i < len(samples); i += sampleCount / candidateCount {
		// What a sample saves with its own template does not count.
		candidate := deriveTemplate(samples[i])
		if byteCount := countStoredBytes(candidate) + candidate.textBytes; byteCount < bestBytes {
			best, bestBytes = candidate, byteCount
		}
	}
	return best
}

func (t *template) getSegments() []byte {
	return unsafe.Slice(unsafe.StringData(t.segments), len(t.segments))
}

// compressRow makes the Value of row a compressed one in buffer, if that is shorter.
func (t *template) compressRow(row *Row, buffer *[]byte) {
	if t.textBytes == 0 || row.isCompressed || row.IsDeleted {
		return
	}
	output, remaining := (*buffer)[:0], row.Value
	for segments := t.getSegments(); segments[0] != 0; segments = segments[1+int(segments[0]):] {
		segment := segments[1:][:segments[0]]
		if gap := bytes.Index(remaining[:min(len(remaining), absentSegment-1+len(segment))], segment); gap < 0 {
			output = append(output, absentSegment)
		} else {
			output, remaining = append(append(output, byte(gap)), remaining[:gap]...), remaining[gap+len(segment):]
		}
	}
	if len(output)+len(remaining) < len(row.Value) {
		output = append(output, remaining...)
		row.Value, row.isCompressed = output, true
	}
	*buffer = output
}

// expandRow is the inverse of compressRow.
func (t *template) expandRow(row *Row, buffer *[]byte) {
	if row.isCompressed {
		row.Value, row.isCompressed = t.expandValue(row.Value, buffer), false
	}
}

// expandRows reuses the Row and its Value.
func (t *template) expandRows(rows iter.Seq[*Row]) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		var expanded Row
		var buffer []byte
		for row := range rows {
			expanded = *row
			if t.expandRow(&expanded, &buffer); !yield(&expanded) {
				return
			}
		}
	}
}

// getMaxSavedBytes includes the alignment of a record.
func (t *template) getMaxSavedBytes() int {
	return alignRecordBytes(t.textBytes)
}

// expandValue returns a part of buffer. It accepts the arbitrary bytes that a reader can see beside a write. With
// bounds checks it took three times the instructions.
func (t *template) expandValue(value []byte, buffer *[]byte) []byte {
	// A run is read and written in whole moves. The output has each byte of value and of the segments at most once.
	if maxBytes := len(value) + t.textBytes + moveBytes; cap(*buffer) < maxBytes {
		*buffer = slices.Grow((*buffer)[:0], maxBytes)
	}
	if cap(value)-len(value) < moveBytes {
		value = slices.Grow(slices.Clip(value), moveBytes)
	}
	input, output := unsafe.Pointer(unsafe.SliceData(value)), unsafe.Pointer(unsafe.SliceData(*buffer))
	segment, remaining := unsafe.Pointer(unsafe.StringData(t.segments)), len(value)
	for t.textBytes > 0 && remaining > 0 && *(*byte)(segment) != 0 {
		gap, length := int(*(*byte)(input)), int(*(*byte)(segment))
		if input, remaining = unsafe.Add(input, 1), remaining-1; gap != absentSegment && gap <= remaining {
			output = copyRun(copyRun(output, input, gap), unsafe.Add(segment, 1), length)
			input, remaining = unsafe.Add(input, gap), remaining-gap
		}
		segment = unsafe.Add(segment, 1+length)
	}
	output = copyRun(output, input, remaining)
	return (*buffer)[:uintptr(output)-uintptr(unsafe.Pointer(unsafe.SliceData(*buffer)))]
}

// copyRun returns the end of the copy. It can read and write up to moveBytes beyond byteCount.
func copyRun(output, input unsafe.Pointer, byteCount int) unsafe.Pointer {
	*(*[moveBytes]byte)(output) = *(*[moveBytes]byte)(input)
	for i := moveBytes; i < byteCount; i += moveBytes {
		*(*[moveBytes]byte)(unsafe.Add(output, i)) = *(*[moveBytes]byte)(unsafe.Add(input, i))
	}
	return unsafe.Add(output, byteCount)
}
