package testenv

import (
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
)

// StartShedding reports pipelines with queueingDelay to the admission of env, and returns the first turn that refuses.
// The reads have each of ranks in equal shares, or else rank zero.
func StartShedding(env *environment.Environment, queueingDelay time.Duration, ranks ...lookup.ShedRank) admission.Turn {
	if len(ranks) == 0 {
		ranks = []lookup.ShedRank{0}
	}
	var turn admission.Turn
	for isShedding := false; !isShedding; time.Sleep(admission.TargetDelay) {
		env.Admission.StartTurn(&turn, queueingDelay, len(ranks))
		for _, rank := range ranks {
			isShedding = !turn.AdmitRead(rank) || isShedding
		}
	}
	return turn
}
