package rowwatch_test

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

type clockReading struct {
	ClockID string `json:"clock_id"`
	Clock   int64  `json:"clock_ms"`
	SentAt  int64  `json:"sent_at_ms"`
}

type label struct {
	Status   string
	Age      int64 `json:"age_ms"`
	TTL      int64 `json:"ttl_ms"`
	MaxStale int64 `json:"max_stale_ms"`
	Held     int64 `json:"held_ms"`
}

// The vectors of the HTTP clients must agree with the arithmetic of the nodes. Their durations are milliseconds.
func TestWatermarkVectors(t *testing.T) {
	var file struct {
		Watermarks []struct {
			Name                   string
			Earlier, Stream, Probe clockReading
			Watermark, Expected    label
			ReceivedAt             int64 `json:"received_at_ms"`
			Now                    int64 `json:"now_ms"`
		}
	}
	content, err := os.ReadFile("../../../clients/testdata/watch_vectors.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &file))
	require.NotEmpty(t, file.Watermarks)
	convert := func(count int64) time.Duration { return time.Duration(count) * time.Millisecond }
	for _, vector := range file.Watermarks {
		if vector.Earlier.ClockID != "" {
			// Only an HTTP stream has readings of the cache's clock, which show a freeze.
			continue
		}
		stream, probe, watermark := vector.Stream, vector.Probe, vector.Watermark
		sentAt, held := stream.SentAt, watermark.Held
		if probe.ClockID == stream.ClockID && probe.Clock <= stream.Clock+held {
			sentAt, held = probe.SentAt, stream.Clock+held-probe.Clock
		}
		held = min(held, vector.ReceivedAt-sentAt)
		moment := freshness.ConvertAge(clock.Time(convert(sentAt)), convert(held), convert(watermark.Age))
		age := moment.ComputeAge(clock.Time(convert(vector.Now)))
		limits := freshness.Limits{MaxStale: convert(watermark.MaxStale)}
		if watermark.Status == "fresh" {
			limits.Budget = convert(watermark.Age + watermark.TTL)
		}
		status := limits.ClassifyAge(age, 0)
		require.Equal(t, vector.Expected.Status, status.String(), vector.Name)
		if status != freshness.StatusRefused {
			require.InDelta(t, convert(vector.Expected.Age), age, float64(time.Millisecond), vector.Name)
			require.InDelta(
				t,
				convert(vector.Expected.TTL),
				limits.ComputeTTL(status, age),
				float64(time.Millisecond),
				vector.Name,
			)
		}
	}
}
