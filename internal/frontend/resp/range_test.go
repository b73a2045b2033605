package resp

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/vectors"
)

func TestPageVectors(t *testing.T) {
	for _, vector := range vectors.LoadFile(t, "../../..").Pages {
		var builder lookup.PageBuilder
		builder.Reset(&lookup.Range{Limit: lookup.MaxPageRows})
		for _, row := range vector.Rows {
			builder.AddRow([]byte(strings.TrimPrefix(row.Key, vector.Prefix)), []byte(row.Value), row.Version)
		}
		rowCount, rowBytes, _ := builder.GetPage().MeasureRows()
		expected, err := hex.DecodeString(vector.Packed)
		require.NoError(t, err)
		actual := appendPackedPage(nil, []byte(vector.Prefix), builder.GetPage(), rowCount,
			rowBytes, []byte(vector.NextCursor))
		require.Equal(t, fmt.Sprintf("$%d\r\n%s\r\n", len(expected), expected), string(actual), vector.Name)
	}
}

func TestInvalidRangeCommandsNameTheirCause(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		for command, expected := range map[string]string{
			"FRANGE order:{u1}: LIMIT 0":  "limit=0: expected 1 to 1000",
			"FRANGE order:{u1}: LIMIT -1": `LIMIT="-1"`,
			"FRANGE order:{u1}: LIMIT":    "syntax error",
			"FRANGE order:{u1}: SNAPSHOT": "syntax error",
			"FRANGE order:{u1}: CURSOR 0": "invalid cursor",
			"FRANGE order:{}:":            "hash tag",
			"FGET order:{u1}: REVERSE":    "syntax error",
		} {
			require.Contains(t, c.runCommand(command), expected)
		}
		require.Contains(t, c.runCommands("MULTI", "FRANGE order:{u1}:", "EXEC")[1], "not allowed inside MULTI")
	})
}

// rangeEchoReader refuses each item, with the Range of its batch as the reason.
type rangeEchoReader struct{ lookup.Reader }

func (rangeEchoReader) ReadResident(batch *lookup.Batch) bool {
	batch.RefusePending(fmt.Sprintf("limit=%d reverse=%v", batch.Range.Limit, batch.Range.IsReverse))
	return true
}

func TestPipelinedReadsKeepTheirOwnRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, simnet.New(), 1, func(s *Server) { s.service.Reader = rangeEchoReader{} })
		replies := f.dialClient().runCommands("FGET order:{u1}:1", "FRANGE order:{u1}: LIMIT 2", "FRANGE order:{u1}: LIMIT 3",
			"FRANGE order:{u1}: LIMIT 3 REVERSE", "FGET order:{u1}:1", "FRANGE order:{u1}: LIMIT 4", "GET order:{u1}:1")
		for i, expected := range []string{
			"limit=0", "limit=2", "limit=3 reverse=false", "limit=3 reverse=true", "limit=0", "limit=4", "limit=0",
		} {
			require.Contains(t, replies[i], expected)
		}
	})
}
