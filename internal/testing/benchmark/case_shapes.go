package benchmark

import (
	"context"
	"slices"
)

func init() {
	registerCase("shapes", "Other shapes of traffic: 1,000-key batches, 10,000 connections, large values and HTTP.", &shapesCase{})
}

type shapesCase struct {
	peerFlags
	Shapes []string `default:"batch,connections,http,16KiB,1MiB" enum:"batch,connections,http,16KiB,1MiB" help:"Shapes to measure."`
}

// shape is one row. A value size gets as many keys as fill shapeDatasetBytes.
type shape struct {
	group, name                string
	valueBytes                 int
	mode                       mode
	batchKeys, connectionCount int
}

const (
	shapeDatasetBytes = 100 << 20
	// shapeWriteBytes is the size of the values that are rewritten each second.
	shapeWriteBytes = 3_000_000
)

var shapes = []shape{
	{"batch", "MGET 1,000", 100, modeMGet, 1000, 16},
	{"batch", "FMGET 1,000", 100, modeFMGet, 1000, 16},
	{"connections", "GET, 10,000 connections", 100, modeGet, 1, 10_000},
	{"connections", "MGET 32, 10,000 connections", 100, modeMGet, 32, 10_000},
	{"http", "HTTP GET (peers: GET)", 100, modeHTTPGet, 1, 64},
	{"http", "HTTP batch 32 (peers: MGET)", 100, modeHTTPBatch, 32, 64},
	{"16KiB", "GET of 16 KiB", 16 << 10, modeGet, 1, 64},
	{"16KiB", "MGET 32 of 16 KiB", 16 << 10, modeMGet, 32, 16},
	{"1MiB", "GET of 1 MiB", 1 << 20, modeGet, 1, 16},
}

// Run implements Case.
func (c *shapesCase) Run(ctx context.Context, h *Harness) error {
	servers, err := h.startServers(ctx, c.peerFlags)
	if err != nil {
		return err
	}
	h.printComparisonHeader("100 MiB of values, Zipf, 3 MB/s of writes", servers)
	var loaded dataset
	var keyTrace trace
	for _, row := range shapes {
		if !slices.Contains(c.Shapes, row.group) {
			continue
		}
		if loaded.minValueBytes != row.valueBytes {
			loaded = dataset{keyCount: shapeDatasetBytes / row.valueBytes, minValueBytes: row.valueBytes, maxValueBytes: row.valueBytes}
			if err := loadServers(ctx, servers, loaded); err != nil {
				return err
			}
			keyTrace = newTrace("zipf", loaded.keyCount)
		}
		load := readLoad{name: row.name, mode: row.mode, batchKeys: row.batchKeys, connectionCount: row.connectionCount, trace: keyTrace, writeRate: shapeWriteBytes / row.valueBytes}
		if err := h.compareReads(ctx, servers, load, 0); err != nil {
			return err
		}
	}
	return nil
}
