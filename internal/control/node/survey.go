package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// buildReport decodes the role's fields as a caller of GET /v1/status would.
func (s Status) buildReport() (report diagnosis.Report, err error) {
	content, err := json.Marshal(s)
	if err == nil {
		err = json.Unmarshal(content, &report)
	}
	return report, err
}

// SurveyFleet fetches the statuses of members, and diagnoses them. The statuses are indexed as members is.
func SurveyFleet(ctx context.Context, configuration *config.Config, members []topology.Node) (*diagnosis.Fleet, []Status) {
	startedAt := time.Now()
	nodes, statuses := surveyNodes(ctx, members)
	return diagnosis.NewFleet(configuration, nodes, startedAt), statuses
}

func surveyNodes(ctx context.Context, members []topology.Node) ([]*diagnosis.Node, []Status) {
	addresses := make([]string, len(members))
	for i := range members {
		addresses[i] = members[i].HTTPAddress
	}
	statuses, failures := FetchStatuses(ctx, addresses)
	nodes := make([]*diagnosis.Node, len(members))
	for i, member := range members {
		nodes[i] = &diagnosis.Node{Node: member}
		err := failures[i]
		if reply := FindUnverifiedTokenError(err); reply != nil {
			details := map[string]any{"waiting_for": fmt.Sprintf("%.400s", reply.Body), "recovery_state": reply.RecoveryState}
			statuses[i], err = Status{Name: member.Name, Role: member.Role, Region: member.Region, Details: details}, nil
		}
		if err == nil && statuses[i].Name != member.Name {
			err = fmt.Errorf("node %.80q answers at its address", statuses[i].Name)
		}
		if err == nil {
			nodes[i].Report, err = statuses[i].buildReport()
		}
		if err != nil {
			nodes[i].Failure = DescribeFailure(err)
			statuses[i] = Status{Name: member.Name, Role: member.Role, Region: member.Region, Details: map[string]any{"error": nodes[i].Failure}}
		}
	}
	return nodes, statuses
}

// IsCurrent reports whether the node is ready and within CurrentAge.
func (s Status) IsCurrent() bool {
	return s.IsReady && s.AgeMilliseconds != nil && *s.AgeMilliseconds <= CurrentAge.Milliseconds()
}

// DescribeFailure explains an error of FetchStatus.
func DescribeFailure(err error) string {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return "down: connection refused"
	}
	if failure, isNetwork := errors.AsType[net.Error](err); isNetwork && failure.Timeout() {
		return "unresponsive: the status request timed out"
	}
	if failure, isReply := errors.AsType[*HTTPError](err); isReply && failure.StatusCode == http.StatusMisdirectedRequest {
		return "down: a node of another cluster has its address"
	}
	if reply := FindUnverifiedTokenError(err); reply != nil {
		return fmt.Sprintf("not ready: %.400s", reply.Body)
	}
	return "unreachable: " + err.Error()
}
