package escalation

import (
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/members"
)

// recoveryDuration is how long after the source became current its streams may still be reconnecting.
const recoveryDuration = time.Second

// Health is the state of the source, as one node sees it.
type Health int32

// The states.
const (
	// HealthImpaired has a member that could serve a read, but none that is current, and no majority that answers promptly.
	HealthImpaired Health = iota
	// HealthUnreachable is HealthImpaired without such a member, so every Read would be refused.
	HealthUnreachable
	// HealthRecovering has a majority that answers promptly, but no member that has been current for
	// recoveryDuration. Every stream is then old because of the source, and is about to resume with it.
	HealthRecovering
	// HealthCurrent has a member that answers promptly and has been current for recoveryDuration.
	HealthCurrent
)

// GetHealth returns the state of the source. It is at most one probe interval old while Prepare is being called.
func (c *Client) GetHealth() Health {
	now, health, responsiveCount := time.Now(), HealthUnreachable, 0
	memberCount := len(members.List(c.env.Topology.Load()))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, l := range c.links {
		if health == HealthUnreachable && l.canServe(freshness.UnknownAge, now) {
			health = HealthImpaired
		}
		if !l.isResponsive(now) {
			continue
		}
		if l.reportedAge <= healthyAge && now.Sub(l.currentSince) >= recoveryDuration {
			return HealthCurrent
		}
		if responsiveCount++; responsiveCount > memberCount/2 {
			health = HealthRecovering
		}
	}
	return health
}

// FindRefusal returns the refusal that a Read of a key of path would get now, or an empty reason if it may succeed.
func (c *Client) FindRefusal(*config.Path) (code lookup.Code, reason string) {
	if c.Prepare(); c.GetHealth() == HealthUnreachable {
		reason = ReasonNoMember
	}
	return lookup.CodeUnavailable, reason
}
