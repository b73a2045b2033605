package storage

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
)

func addLogSeeds(f *testing.F) {
	history := newModel(1)
	var content []byte
	for range 4 {
		content = appendRecord(content, history.generateSegment())
		f.Add(content)
		f.Add(content[:len(content)-1])
	}
}

func FuzzReadRecord(f *testing.F) {
	addLogSeeds(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		if segment, err := readRecord(bytes.NewReader(input)); err != nil {
			require.ErrorIs(t, err, errInvalidRecord)
		} else {
			require.True(t, bytes.HasPrefix(input, appendRecord(nil, segment)))
		}
	})
}

// FuzzOpenChangeLog requires that any content of a log file replays as consecutive segments.
func FuzzOpenChangeLog(f *testing.F) {
	addLogSeeds(f)
	f.Fuzz(func(t *testing.T, content []byte) {
		options := buildTestOptions(vfs.NewMem())
		writeFile(t, options.FileSystem, fmt.Sprintf("/"+logFileNameFormat, 0), content)
		var last change.Segment
		log, err := openChangeLog(&options, "/", 0, func(segment change.Segment) error {
			require.Equal(t, last.Through, segment.From)
			require.Greater(t, segment.Through, segment.From)
			last = segment
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, last.Through, log.position)
	})
}

func FuzzDecodeRow(f *testing.F) {
	f.Add(appendRow(nil, 300, []byte("value")))
	f.Add([]byte{0x80})
	f.Fuzz(func(t *testing.T, stored []byte) {
		value, version, err := decodeRow(stored)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		actualValue, actualVersion, err := decodeRow(appendRow(nil, version, value))
		require.NoError(t, err)
		require.Equal(t, version, actualVersion)
		require.Equal(t, value, actualValue)
	})
}

func FuzzParseMarker(f *testing.F) {
	for _, seed := range []string{"", "v1-7", "v2-1", "v1-", "1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if number, err := parseMarker(value); err != nil {
			require.True(t, errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnsupportedVersion), err)
		} else {
			require.Equal(t, formatMarker(number), value)
		}
	})
}
