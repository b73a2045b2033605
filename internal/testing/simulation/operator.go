package simulation

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// runOperator makes the operator's true statements to a source member, until that is ready or terminated: one
// `source init` for the cluster, and `source resume` on a disk that has lost nothing.
func (p *process) runOperator() {
	m, c := p.machine, p.machine.cluster
	for watch.Sleep(p.ctx, statusInterval) {
		switch status, _ := c.fetchStatus(m); {
		case status.IsReady:
			c.isInitialized.Store(true)
			return
		case status.GetRecoveryState() == recovery.AwaitsInit && !c.isInitialized.Load():
			c.postRequest(m, node.InitRoute,
				fmt.Sprintf(`{"is_standalone": %t}`, c.plan.isStandalone && c.plan.shape.Sources == 1))
		case status.GetRecoveryState() == recovery.AwaitsResume && m.lossNumber.Load() == 0:
			if status.IsStandalone() {
				c.addFailure("node=%s is standalone, but waits for `source resume`", m.node.Name)
			}
			c.postRequest(m, node.ResumeRoute, "")
		}
	}
}

// postRequest ignores a failure, after which the status still shows the wait.
func (c *cluster) postRequest(m *machine, path, body string) {
	response, err := c.httpClient.Post("http://"+m.node.HTTPAddress+path, "application/json", strings.NewReader(body))
	if err == nil {
		c.logger.Info("OPERATOR", "node", m.node.Name, "path", path, "is_accepted", response.StatusCode == http.StatusOK)
		_ = response.Body.Close()
	}
}
