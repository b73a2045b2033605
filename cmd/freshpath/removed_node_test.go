package main

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestRemovedCacheThatIsCutOffKeepsNoOldSettings(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		commandLine  string
		isSourceDown bool
		expectedText string
	}{
		"budget":                        {"config apply --force --timeout 1m " + writeConfig(t, "2s"), false, "settings not confirmed"},
		"revocation":                    {"credential revoke leaked --timeout 1m", false, "settings not confirmed"},
		"revocation without the source": {"credential revoke leaked --timeout 100ms", true, "NOAUTH"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSecuredCluster(t, localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 2})
			removed := c.GetManifest().SelectNodes(topology.RoleCache, "")[1]
			leaked := c.loadAccess(t, c.addCredential(t, "leaked --admin"))
			readKey := func() httpReply {
				return sendRequest(t, leaked, removed.HTTPAddress, "GET /v1/keys/rec:a", "")
			}
			poller.WaitUntil(t, "the cache answered", func() bool { return readKey().statusCode == http.StatusNotFound })
			c.requireSuccess("fault partition " + removed.Name)
			c.requireSuccess("topology remove --force --timeout 1m " + removed.Name)
			if testCase.isSourceDown {
				c.requireSuccess("fault kill source")
			}
			// On a busy machine the notice can miss its timeout.
			poller.WaitUntil(t, "the removed cache refused", func() bool {
				output, exitCode := c.runCommand(testCase.commandLine)
				isPending := strings.Contains(output, "removed and not reached")
				require.Equal(t, testCase.isSourceDown || isPending, exitCode != 0, output)
				return strings.Contains(readKey().body, testCase.expectedText)
			})
			if !testCase.isSourceDown {
				c.requireSuccess("fault kill " + removed.Name)
				require.NotContains(t, c.requireSuccess(testCase.commandLine), removed.Name)
			}
		})
	}
}

func TestChangeIsPendingOnASilentRemovedCacheUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 2})
	name := c.GetManifest().SelectNodes(topology.RoleCache, "")[1].Name
	c.addCredential(t, "leaked --admin")
	c.requireFailure("topology forget "+name, "is not among the removed nodes")
	c.requireSuccess("fault pause " + name)
	c.requireSuccess("topology remove --force --timeout 1m " + name)
	c.requireFailure("credential revoke leaked --timeout 1m", "freshpath topology forget "+name)
	c.requireFailure("config apply --force --timeout 1m "+writeConfig(t, "2s"), "freshpath topology forget "+name)
	c.requireSuccess("topology forget --timeout 1m " + name)
	require.NotContains(t, c.requireSuccess("credential revoke leaked --timeout 1m"), name)
	c.requireSuccess("fault kill " + name)
}
