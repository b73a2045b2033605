package lookup

import (
	"testing"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// BenchmarkDecodeResponse reports a client's time for the reply to one key, whose header it reads twice.
func BenchmarkDecodeResponse(b *testing.B) {
	for name, clockID := range map[string]uint64{"no_reading": 0, "reading": 1} {
		b.Run(name, func(b *testing.B) {
			items := []Item{{Answer: Answer{State: StateAnswered, Found: true, Version: 1, AsOf: 1, Moment: freshness.NewMoment(0)}}}
			monitor := freshness.ClockMonitor{Clock: clock.NewRuntime()}
			payload := AppendAnswers(nil, items, 0, ResponseHeader{Reading: freshness.ClockReading{ClockID: clockID}})
			b.ReportAllocs()
			for b.Loop() {
				decoder := codec.NewDecoder(payload)
				ReadResponseHeader(&decoder)
				if err := DecodeMonitoredResponse(payload, 1, 0, &monitor, func(int, Answer) {}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
