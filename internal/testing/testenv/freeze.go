package testenv

import (
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// ReportFreeze gives the node a heartbeat that shows that its clock has just stood still for a minute.
func ReportFreeze(env *environment.Environment) {
	now := env.Clock.Now()
	env.Freezes.CheckEcho(freshness.Echo{ProbeSentAt: now, Held: time.Minute}, now)
}
