package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// minImpairedShare of refused or degraded keys, or of failed commits, is reported. The alerts use the same share.
const minImpairedShare = 0.001

// Rates are per second.
type Rates struct {
	// Escalations and BypassBytes are counted on source members, and the others on caches.
	Escalations float64 `json:"escalations"`
	BypassBytes float64 `json:"bypass_bytes"`
	// TokenlessKeys are the RefusedKeys that got no escalation token.
	TokenlessKeys float64 `json:"tokenless_keys"`
	RefusedKeys   float64 `json:"refused_keys"`
	// ShedReads were refused in an overload, before their paths were known.
	ShedReads float64 `json:"shed_reads"`
	// ExpiredReplies are connections that were reset because the client did not receive a reply within its budget.
	ExpiredReplies float64 `json:"expired_replies"`
	Commits        Traffic `json:"commits"`
	// Paths counts keys.
	Paths map[string]Traffic `json:"paths,omitempty"`
}

// Traffic is what clients asked for and got.
type Traffic struct {
	Total    float64 `json:"total"`
	Degraded float64 `json:"degraded,omitempty"`
	// Failures are by refusal code, or by commit outcome.
	Failures map[string]float64 `json:"failures,omitempty"`
	// ImpairedMilliseconds is how long the traffic has been impaired, or its path past the budget.
	ImpairedMilliseconds int64 `json:"impaired_ms,omitempty"`
}

// AddScaled adds other, multiplied by factor.
func (r *Rates) AddScaled(other Rates, factor float64) {
	r.Escalations += factor * other.Escalations
	r.BypassBytes += factor * other.BypassBytes
	r.TokenlessKeys += factor * other.TokenlessKeys
	r.RefusedKeys += factor * other.RefusedKeys
	r.ShedReads += factor * other.ShedReads
	r.ExpiredReplies += factor * other.ExpiredReplies
	r.Commits.AddScaled(other.Commits, factor)
	for path, traffic := range other.Paths {
		r.AddToPath(path, traffic, factor)
	}
}

// AddToPath adds traffic, multiplied by factor.
func (r *Rates) AddToPath(path string, traffic Traffic, factor float64) {
	if r.Paths == nil {
		r.Paths = map[string]Traffic{}
	}
	sum := r.Paths[path]
	sum.AddScaled(traffic, factor)
	r.Paths[path] = sum
}

// AddRefusals leaves those of invalid requests out of the path's failures.
func (r *Rates) AddRefusals(path, code string, keyCount float64) {
	r.RefusedKeys += keyCount
	if code == lookup.CodeNoToken.String() {
		r.TokenlessKeys += keyCount
	}
	if code != lookup.CodeInvalidFloor.String() && code != lookup.CodeTooLarge.String() {
		r.AddToPath(path, Traffic{Failures: map[string]float64{code: 1}}, keyCount)
	}
}

// AddScaled adds other, multiplied by factor, and keeps the longer impairment.
func (t *Traffic) AddScaled(other Traffic, factor float64) {
	t.Total += factor * other.Total
	t.Degraded += factor * other.Degraded
	t.ImpairedMilliseconds = max(t.ImpairedMilliseconds, other.ImpairedMilliseconds)
	for code, rate := range other.Failures {
		if t.Failures == nil {
			t.Failures = map[string]float64{}
		}
		t.Failures[code] += factor * rate
	}
	maps.DeleteFunc(t.Failures, func(_ string, rate float64) bool { return rate == 0 })
}

func (t Traffic) sumFailures() (sum float64) {
	for _, rate := range t.Failures {
		sum += rate
	}
	return sum
}

// ComputeAnsweredRate returns Total without the failures.
func (t Traffic) ComputeAnsweredRate() float64 { return max(0, t.Total-t.sumFailures()) }

func (t Traffic) isFailing() bool  { return t.sumFailures() > minImpairedShare*t.Total }
func (t Traffic) isDegraded() bool { return t.Degraded > minImpairedShare*t.Total }

// IsImpaired reports whether clients get failures or degraded answers.
func (t Traffic) IsImpaired() bool { return t.isFailing() || t.isDegraded() }

func (t Traffic) getImpairedDuration() time.Duration {
	return time.Duration(t.ImpairedMilliseconds) * time.Millisecond
}

// describeShare allows for a part above Total, since a request is counted before its outcome.
func (t Traffic) describeShare(part float64, unit string) string {
	return fmt.Sprintf("%.3g%% of %.1f %s/s", 100*part/max(t.Total, part), max(t.Total, part), unit)
}

func (t Traffic) listFailureCodes() string {
	return strings.Join(slices.Sorted(maps.Keys(t.Failures)), ", ")
}
