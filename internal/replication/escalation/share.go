package escalation

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
)

// The settings are data in the source, so a member's age bounds how old its settings can be. Members
// learn of a change at different times, and these limits keep their shares within max_rate meanwhile.
const (
	// maxSettingsAge is the age above which a member voids its tokens and grants none. It exceeds an election.
	maxSettingsAge = 3 * time.Second
	// settingsDelay is how long a member may take to load the settings that it has applied.
	settingsDelay = 400 * time.Millisecond
	// handoverDuration is how long after a change of the members a share may not grow. By then each other
	// member has reduced its share or voided its tokens.
	handoverDuration = maxSettingsAge + 2*settingsDelay
)

// share is what a Server knows about its part of the limits.
type share struct {
	cfg         *config.Config
	placement   *topology.Map
	memberNames []string
	tokenCount  int
	// currentSince is zero while the member's age exceeds maxSettingsAge. membersKnownSince is zero until
	// the age has been within it since memberNames changed.
	currentSince, membersKnownSince time.Time
}

func (s *share) mayGrant() bool {
	return !s.currentSince.IsZero() && time.Since(s.currentSince) >= settingsDelay
}

// computeShareAge returns the member's age, or more if loading the settings takes longer than settingsDelay.
// That load waits for the disk, which the member's watermarks need not.
func (s *Server) computeShareAge() time.Duration {
	age := s.computeAge()
	if settings := s.env.GetSettings(); settings.ConfigVersion > 0 {
		age = max(age, settings.Moment.ComputeAge(s.env.Clock.Now())-settingsDelay)
	}
	return age
}

// updateShare follows the settings and the member's age. It voids all held tokens if they exceed a
// reduced share, or if the share may have been reduced unnoticed.
func (s *Server) updateShare(age time.Duration) {
	// The flag is loaded first, so that it never applies to earlier settings.
	awaitsSettings := s.env.AwaitsSettings.Load()
	s.loadSettings()
	isCurrent := age <= maxSettingsAge
	if !isCurrent {
		s.currentSince = time.Time{}
	} else if s.currentSince.IsZero() {
		s.currentSince = time.Now()
	}
	if isCurrent && s.membersKnownSince.IsZero() {
		s.membersKnownSince = time.Now()
	}
	capacity := s.tokenCount
	// The first stored version of a topology has no predecessor that another member could still follow. A file
	// can have any version.
	if awaitsSettings {
		capacity = 0
	} else if s.placement.Version > 1 && (s.membersKnownSince.IsZero() || time.Since(s.membersKnownSince) < handoverDuration) {
		capacity = min(capacity, s.ledger.capacity)
	}
	if s.ledger.setCapacity(capacity, s.env.Clock.Now()) && isCurrent {
		return
	}
	for _, h := range s.holders {
		if h.balance > 0 {
			h.conn.Close()
		}
	}
}

func (s *Server) loadSettings() {
	cfg, placement := s.env.Config.Load(), s.env.Topology.Load()
	if cfg == s.cfg && placement == s.placement {
		return
	}
	s.cfg, s.placement = cfg, placement
	for _, path := range cfg.Paths {
		s.arrivals.WithLabelValues(path.Name)
	}
	for _, queue := range s.ledger.queues {
		queue.weight = max(1, findWeight(cfg, queue.name))
	}
	s.tokenCount = int(members.ComputeShare(int64(cfg.Escalation.MaxRate), placement, s.env.Self.Name))
	var names []string
	for _, node := range members.List(placement) {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	if !slices.Equal(names, s.memberNames) {
		s.memberNames, s.membersKnownSince = names, time.Time{}
	}
}
