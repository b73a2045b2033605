package embedded

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// retention is how long request IDs and idle sessions are kept.
	retention = commit.IDRetention
	// maxSampleGap is how much of a pause of this member counts, because a retry can wait in its queue meanwhile.
	maxSampleGap   = time.Second
	sampleInterval = 100 * time.Millisecond
)

// timeline remembers when this member reached which position. A member that has just started knows
// no old position, so a restart or a change of leader only ever lengthens the retention.
type timeline struct{ samples []positionSample }

type positionSample struct {
	at       clock.Time
	position freshness.CommitIndex
}

// addSample takes a position that was applied before now, and returns one that was applied at least
// retention ago, or zero.
func (t *timeline) addSample(position freshness.CommitIndex, now clock.Time) freshness.CommitIndex {
	if last := len(t.samples) - 1; last >= 0 && now.Sub(t.samples[last].at) > maxSampleGap {
		pause := now.Sub(t.samples[last].at) - maxSampleGap
		for i := range t.samples {
			t.samples[i].at = t.samples[i].at.Add(pause)
		}
	}
	if len(t.samples) == 0 || now.Sub(t.samples[len(t.samples)-1].at) >= sampleInterval {
		t.samples = append(t.samples, positionSample{at: now, position: position})
	}
	for len(t.samples) > 1 && now.Sub(t.samples[1].at) >= retention {
		t.samples = t.samples[1:]
	}
	if now.Sub(t.samples[0].at) < retention {
		return 0
	}
	return t.samples[0].position
}
