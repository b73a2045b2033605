package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

const (
	memberPollInterval = 50 * time.Millisecond
	// controlTimeout is that of an init or a resume, which is not repeated. It outlasts the loss of a DNS packet.
	controlTimeout = 10 * time.Second
)

// ErrNotEmbedded reports a call for the embedded source to a PostgreSQL connector.
var ErrNotEmbedded = errors.New("the source is PostgreSQL, whose database has no members")

// InitializedError reports that InitializeSource has changed nothing, because a member belongs to a cluster.
type InitializedError struct {
	ClusterID    string
	IsStandalone bool
}

func (e *InitializedError) Error() string {
	return fmt.Sprintf("the source is already initialized: cluster_id=%s is_standalone=%t", e.ClusterID, e.IsStandalone)
}

// GetRecoveryState returns "" unless the node is a member of the embedded source that has not recovered.
func (s Status) GetRecoveryState() recovery.State {
	state, _ := s.Details["recovery_state"].(string)
	return recovery.State(state)
}

// IsStandalone reports whether the node is a member of a source that takes no further member.
func (s Status) IsStandalone() bool { return s.Details["is_standalone"] == true }

// InitializeSource starts a new cluster on the empty source members among nodes, and returns once it serves. Until ctx
// ends, it waits for members that are starting.
func InitializeSource(ctx context.Context, nodes []topology.Node, request InitRequest) error {
	err := pollMembers(ctx, nodes, func(addresses []string, statuses []Status) (bool, error) {
		if i := slices.IndexFunc(statuses, func(status Status) bool { return status.Details["voters"] != nil }); i >= 0 {
			return false, &InitializedError{ClusterID: statuses[i].ClusterID, IsStandalone: statuses[i].IsStandalone()}
		}
		i := slices.IndexFunc(statuses, func(status Status) bool { return status.GetRecoveryState() == recovery.AwaitsInit })
		if i < 0 {
			return false, nil
		}
		if hasAnswered, err := checkNoEarlierCluster(ctx, nodes, addresses[i]); !hasAnswered || err != nil {
			return false, err
		}
		err := InitializeMember(ctx, addresses[i], request)
		return err == nil, ignoreChangedState(err)
	})
	if err != nil {
		return err
	}
	return pollMembers(ctx, nodes, func(_ []string, statuses []Status) (bool, error) { return isServing(statuses), nil })
}

// checkNoEarlierCluster refuses a new cluster ID for the member at httpAddress while another role has an earlier one.
// If the member has not answered, the check must be repeated.
func checkNoEarlierCluster(ctx context.Context, nodes []topology.Node, httpAddress string) (hasAnswered bool, _ error) {
	statuses, _ := FetchStatuses(ctx, listHTTPAddresses(nodes))
	// A concurrent call can have initialized the member meanwhile.
	member, err := FetchStatus(ctx, httpAddress)
	for _, status := range statuses {
		if status.Role != topology.RoleSource && status.ClusterID != "" && member.GetRecoveryState() == recovery.AwaitsInit {
			return true, NewEmptiedSourceError(status.Name, status.ClusterID)
		}
	}
	return err == nil, nil
}

// NewEmptiedSourceError says that every source member is empty, although the node called name belongs to a cluster.
func NewEmptiedSourceError(name, clusterID string) error {
	return fmt.Errorf("every source member is empty, but node %s has the data of cluster_id=%s; restore the members' "+
		"data directories, or empty those of all nodes for a new cluster", name, clusterID)
}

// ResumeSource confirms the data directory of each source member among nodes that waits for that, and returns once the
// source serves. It passes the status of such a member to beforeResume.
func ResumeSource(ctx context.Context, nodes []topology.Node, beforeResume func(Status)) error {
	return pollMembers(ctx, nodes, func(addresses []string, statuses []Status) (bool, error) {
		for i, status := range statuses {
			switch state := status.GetRecoveryState(); {
			case state.AcceptsResume():
				beforeResume(status)
				return false, ignoreChangedState(ResumeMember(ctx, addresses[i]))
			case state == recovery.AwaitsInit || state.AwaitsAcceptance():
				return false, fmt.Errorf("%s waits for %s", status.Name, status.DescribeWait())
			}
		}
		return isServing(statuses), nil
	})
}

// MakeSourceStandalone returns once the leader among nodes has applied that the source takes no further member.
func MakeSourceStandalone(ctx context.Context, nodes []topology.Node) error {
	return pollMembers(ctx, nodes, func(addresses []string, statuses []Status) (bool, error) {
		i := slices.IndexFunc(statuses, Status.IsLeader)
		if i < 0 || statuses[i].IsStandalone() {
			return i >= 0, nil
		}
		return false, ignoreChangedState(CallNode(ctx, http.MethodPut, addresses[i], standaloneRoute, nil, &Status{}))
	})
}

func isServing(statuses []Status) bool {
	return slices.ContainsFunc(statuses, func(status Status) bool { return status.IsLeader() && status.IsReady })
}

// ignoreChangedState returns nil for the refusal of a member that has left the state which its status showed.
func ignoreChangedState(err error) error {
	if reply, hasReplied := errors.AsType[*HTTPError](err); hasReplied &&
		reply.StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return err
}

// pollMembers passes the HTTP addresses and statuses of the source members among nodes to visit, until that is done or
// fails. A member that does not answer has the zero Status.
func pollMembers(ctx context.Context, nodes []topology.Node,
	visit func([]string, []Status) (isDone bool, _ error)) error {
	sources := members.List(&topology.Map{Nodes: nodes})
	var waits []error
	for {
		statuses, failures, err := FetchMemberStatuses(ctx, sources)
		if err != nil {
			return err
		}
		if isDone, err := visit(listHTTPAddresses(sources), statuses); isDone || err != nil {
			return err
		}
		if ctx.Err() == nil || waits == nil {
			waits = failures
			for i, status := range statuses {
				if failures[i] == nil {
					waits[i] = fmt.Errorf("%s waits for %s", status.Name, status.DescribeWait())
				}
			}
		}
		if !watch.Sleep(ctx, memberPollInterval) {
			return errors.Join(context.Cause(ctx), errors.Join(waits...))
		}
	}
}

// FetchMemberStatuses is FetchStatuses for members of the embedded source. It fails if one cannot verify the token.
func FetchMemberStatuses(ctx context.Context, sources []topology.Node) (_ []Status, failures []error, _ error) {
	statuses, failures := FetchStatuses(ctx, listHTTPAddresses(sources))
	for i, failure := range failures {
		switch reply, hasReplied := errors.AsType[*HTTPError](failure); {
		case hasReplied && reply.StatusCode == http.StatusUnauthorized:
			return nil, nil, fmt.Errorf("%s does not know the token, as after losing its disk; "+
				"pass --identity-dir in its place", sources[i].Name)
		case FindUnverifiedTokenError(failure) != nil:
			return nil, nil, fmt.Errorf("%s: %w", sources[i].Name, failure)
		case statuses[i].Details["database"] == "postgres":
			return nil, nil, ErrNotEmbedded
		}
	}
	return statuses, failures, nil
}

func listHTTPAddresses(nodes []topology.Node) (addresses []string) {
	for _, listed := range nodes {
		addresses = append(addresses, listed.HTTPAddress)
	}
	return addresses
}

// InitializeMember starts a new cluster on the member at httpAddress, which must be in recovery.AwaitsInit.
func InitializeMember(ctx context.Context, httpAddress string, request InitRequest) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return callNodeWithin(ctx, controlTimeout, http.MethodPost, httpAddress, InitRoute, bytes.NewReader(body), &Status{})
}

// ResumeMember confirms the data directory of the member at httpAddress, whose recovery.State must accept that.
func ResumeMember(ctx context.Context, httpAddress string) error {
	return callNodeWithin(ctx, controlTimeout, http.MethodPost, httpAddress, ResumeRoute, nil, &Status{})
}

// DeclareLost tells the source member at httpAddress to stop waiting for the member called name.
func DeclareLost(ctx context.Context, httpAddress, name string) error {
	return CallNode(ctx, http.MethodPut, httpAddress, lostMembersRoute+url.PathEscape(name), nil, &Status{})
}
