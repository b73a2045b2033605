package escalation

import "time"

const (
	// quorumSilence is the least silence after a probe at which a member counts as unreachable.
	quorumSilence = 280 * time.Millisecond
	// confirmedAge is the reported age up to which a member shows by itself that it reaches a quorum.
	confirmedAge = 300 * time.Millisecond
	// quorumProbeDuration exceeds quorumSilence, so one call of ProbeQuorum gives a result.
	quorumProbeDuration = 400 * time.Millisecond
)

// reachesQuorum reports whether the source may commit again soon, as during an election: a majority of its members
// answers, or one that is current. Any one connector can lead a PostgreSQL source. The caller holds the mutex.
func (c *Client) reachesQuorum(now time.Time) bool {
	memberCount := 0
	for _, l := range c.links {
		switch {
		case l.reportedAt.IsZero() || l.computeSilence(now) > max(quorumSilence, 2*l.typicalRoundTrip+silenceMargin):
		case l.needsTokens():
			memberCount++
			if l.reportedAge <= confirmedAge || 2*memberCount > c.memberCount || c.env.Config.Load().Postgres != nil {
				return true
			}
		case !l.lacksQuorum:
			return true
		}
	}
	return false
}

// LacksQuorum reports whether neither this node nor a gateway that answers it reaches a quorum of the source. It
// takes no lock. The result is current from quorumSilence after a call of ProbeQuorum.
func (c *Client) LacksQuorum() bool { return c.sourceHealth.Load().lacksQuorum }

// ProbeQuorum has every link probed for quorumProbeDuration, and those of the gateways for activeDuration.
func (c *Client) ProbeQuorum() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.markActive(now); now.After(c.probesUntil) {
		c.probeLinks()
	}
	c.probesUntil = now.Add(quorumProbeDuration)
}
