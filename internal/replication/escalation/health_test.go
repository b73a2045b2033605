package escalation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHealthFollowsOutageAndRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 50_000, 1)
		requireHealth := func(delay time.Duration, expected Health) {
			t.Helper()
			for deadline := time.Now().Add(delay); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				c.clients[0].Prepare()
			}
			require.Equal(t, expected, c.clients[0].GetHealth())
		}
		requireHealth(time.Second, HealthCurrent)
		c.members[0].isStalled.Store(true)
		c.members[1].stop()
		c.members[2].stop()
		requireHealth(time.Second, HealthImpaired)
		requireHealth(maxSettingsAge, HealthUnreachable)
		c.startMember(1)
		c.members[1].isStalled.Store(true)
		requireHealth(400*time.Millisecond, HealthRecovering)
		requireHealth(5*time.Second, HealthRecovering)
		c.members[1].isStalled.Store(false)
		requireHealth(recoveryDuration/2, HealthRecovering)
		requireHealth(recoveryDuration, HealthCurrent)
	})
}
