package settings

import (
	"bytes"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

// serveNotice suspends a node whose settings allow what the compressed Document does not. It adopts nothing,
// because the sender's token may be one that the cluster has revoked, and the source takes newer parts from any node.
func (s *Store) serveNotice(compressed []byte) (reply []byte, err error) {
	offered, err := decompressDocument(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.GetDocument()
	next := current.mergeNewer(offered)
	isRestricted := len(s.listKeptCredentials(next)) < len(current.GetCredentials(s.env.Guard))
	if s.env.Self.Role == topology.RoleCache && next.ConfigText != current.ConfigText {
		configuration, err := next.ParseConfig()
		isRestricted = isRestricted || err != nil || restrictsAnswers(s.env.Config.Load(), configuration)
	}
	if isRestricted {
		s.suspendLocked(next)
	}
	return codec.AppendBool(codec.EndFields(nil), isRestricted), nil
}

// listKeptCredentials returns those of the node's credentials that next has too.
func (s *Store) listKeptCredentials(next *Document) []security.Credential {
	remaining := next.GetCredentials(s.env.Guard)
	return slices.DeleteFunc(slices.Clone(s.GetDocument().GetCredentials(s.env.Guard)), func(credential security.Credential) bool {
		return !hasToken(remaining, credential.TokenHash)
	})
}

// restrictsAnswers reports whether a cache can give an answer under current that next does not allow.
func restrictsAnswers(current, next *config.Config) bool {
	return next.Cache.DeliveryReserve > current.Cache.DeliveryReserve || slices.ContainsFunc(current.Tables, func(table *config.Table) bool {
		kept, limits := next.FindTable([]byte(table.Name)), table.Path.Limits
		return kept == nil || kept.ComputeDefinitionID() != table.ComputeDefinitionID() || limits.Intersect(kept.Path.Limits) != limits
	})
}

// suspendLocked makes the node await its settings as after a start, because it lacks a part of next.
func (s *Store) suspendLocked(next *Document) {
	env, versions := s.env, next.GetVersions()
	s.raiseEvidenceLocked(versions)
	published := *env.Settings.Load()
	published.IncludesConfirmed, s.startedAt = false, env.Clock.Now()
	env.Settings.Store(&published)
	if !env.AwaitsSettings.Swap(true) {
		env.Logger.Warn("this node lacks a change of the settings, and serves no client until it has it", "versions", versions.Describe())
		// That wakes the role.
		env.Config.Store(env.Config.Load())
	}
	// That closes the connections of the revoked tokens. Their new requests are refused like all others, and next may never come.
	if current := s.GetDocument(); env.Guard != nil && !current.IsProvisional() {
		env.Guard.SetCredentials(s.listKeptCredentials(next))
		env.Guard.SetCredentials(current.GetCredentials(env.Guard))
	}
}
