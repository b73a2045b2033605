package settings

import (
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/security"
)

// minJumpedIndex is below every commit index of PostgreSQL, and of an embedded source that has been restored or
// has accepted a loss. Counting up never reaches it.
const minJumpedIndex = 1 << 40

// reusableDatabase is a Database that can outlive a cluster, and then gives its ID to the next one.
type reusableDatabase interface {
	HadEarlierCluster() (bool, error)
}

// newFirstDocument gives provisional its versions. They exceed those of an earlier cluster, whose nodes may return.
func (a *Authority) newFirstDocument(provisional *Document) (*Document, error) {
	first, version := *provisional, uint64(1)
	if database, isReusable := a.database.(reusableDatabase); isReusable {
		if isReused, err := database.HadEarlierCluster(); err != nil {
			return nil, err
		} else if isReused {
			version = uint64(a.database.GetPosition())
		}
	}
	first.ConfigVersion, first.Topology = version, provisional.Topology.Clone()
	first.Topology.Version = max(first.Topology.Version, version)
	// No cache answers before it has this Document, so none ever takes the keys of a backup for absent.
	first.Restore.IsRunning = a.IsRestoreUnfinished()
	if guard := a.store.env.Guard; guard != nil && version > 1 {
		first.CredentialsVersion, first.Credentials = version, guard.GetInitialCredentials()
	}
	return &first, nil
}

// issueVersions returns next, the result of c for current, with versions that no lost history can have issued.
// A history that replaces another has higher commit indexes, so position serves as the version there. In
// such a history a change without effect gets one too, because a node may hold a lost part that differs.
func (c *Change) issueVersions(current, next *Document, position freshness.CommitIndex, guard *security.Guard) *Document {
	if position < minJumpedIndex {
		return next
	}
	issued := *next
	if next.ConfigVersion != current.ConfigVersion || c.ConfigText != nil {
		issued.ConfigVersion = max(next.ConfigVersion, uint64(position))
	}
	if next.Topology.Version != current.Topology.Version {
		issued.Topology = next.Topology.Clone()
		issued.Topology.Version = max(next.Topology.Version, uint64(position))
	}
	if next.CredentialsVersion != current.CredentialsVersion || c.RevokeCredential != "" {
		issued.CredentialsVersion, issued.Credentials = max(next.CredentialsVersion, uint64(position)), next.GetCredentials(guard)
	}
	return &issued
}

// markMovedTables returns next with a new PathsVersion if a table of current has left its path.
func markMovedTables(current, next *Document) *Document {
	if next.ConfigText == current.ConfigText {
		return next
	}
	before, beforeErr := current.ParseConfig()
	after, afterErr := next.ParseConfig()
	if beforeErr == nil && afterErr == nil && !slices.ContainsFunc(before.Tables, func(table *config.Table) bool {
		kept := after.FindTable([]byte(table.Name))
		return kept == nil || kept.Path.Name != table.Path.Name
	}) {
		return next
	}
	marked := *next
	marked.PathsVersion = next.ConfigVersion
	return &marked
}
