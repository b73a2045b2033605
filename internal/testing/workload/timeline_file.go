package workload

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

const csvHeader = "end_s,duration_s,series,fresh,degraded,conflicts,refused,dropped,keys,p50_ms,p99_ms,p999_ms,max_latency_ms,max_age_ms,escalations,refusal\n"

// TimelineFile stores intervals as CSV, with a record for each series, or as lines of JSON.
type TimelineFile struct {
	// file is nil if the intervals are discarded.
	file  *os.File
	isCSV bool
	err   error
}

// CreateTimelineFile selects CSV if name ends in .csv. An empty name discards the intervals.
func CreateTimelineFile(name string) (*TimelineFile, error) {
	if name == "" {
		return &TimelineFile{}, nil
	}
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	f := &TimelineFile{file: file, isCSV: filepath.Ext(name) == ".csv"}
	if f.isCSV {
		_, f.err = file.WriteString(csvHeader)
	}
	return f, nil
}

// WriteInterval appends interval. Close returns the first error.
func (f *TimelineFile) WriteInterval(interval *Interval) {
	switch {
	case f.file == nil || f.err != nil:
	case f.isCSV:
		f.err = csv.NewWriter(f.file).WriteAll(interval.listRecords())
	default:
		f.err = json.NewEncoder(f.file).Encode(interval)
	}
}

// Close closes the file.
func (f *TimelineFile) Close() error {
	if f.file == nil {
		return nil
	}
	return errors.Join(f.err, f.file.Close())
}

// ReadTimelineFile returns the intervals of a file with lines of JSON.
func ReadTimelineFile(name string) ([]*Interval, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var intervals []*Interval
	for decoder := json.NewDecoder(file); ; {
		interval := new(Interval)
		if err := decoder.Decode(interval); errors.Is(err, io.EOF) && len(intervals) > 0 {
			return intervals, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: interval %d is not that of a .jsonl timeline: %w", name, len(intervals)+1, err)
		}
		intervals = append(intervals, interval)
	}
}

func (i *Interval) listRecords() (records [][]string) {
	for _, s := range i.listActiveSeries() {
		record := []string{fmt.Sprintf("%.3f", i.End.Seconds()), fmt.Sprintf("%.3f", i.Duration.Seconds()), s.Name}
		for _, count := range []int64{s.FreshCount, s.DegradedCount, s.ConflictCount, s.RefusedCount, s.DroppedCount, s.KeyCount} {
			record = append(record, fmt.Sprint(count))
		}
		for _, duration := range []time.Duration{s.P50, s.P99, s.P999, s.MaxLatency, s.MaxAge} {
			record = append(record, fmt.Sprintf("%.3f", duration.Seconds()*1000))
		}
		records = append(records, append(record, fmt.Sprint(i.EscalationCount), s.Refusal))
	}
	return records
}

// CheckTimelineName rejects a file name whose extension selects no timeline format. It accepts an empty one.
func CheckTimelineName(name string) error {
	if extension := filepath.Ext(name); name != "" && extension != ".csv" && extension != ".jsonl" {
		return fmt.Errorf("--timeline=%s must end in .csv or .jsonl", name)
	}
	return nil
}
