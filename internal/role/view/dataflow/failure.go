package dataflow

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// keyScope is the keys that have hashTag or, if that is empty, prefix.
type keyScope struct{ prefix, hashTag string }

// failedScopes counts the failed input rows whose output key is unknown, by the keys that it could be.
type failedScopes map[keyScope]int

// scopeChange is one call of failedScopes.addCount.
type scopeChange struct {
	scope keyScope
	sign  int
}

// addCount reports whether scope begins or ends.
func (f failedScopes) addCount(scope keyScope, sign int) bool {
	previousCount := f[scope]
	if f[scope] += sign; f[scope] == 0 {
		delete(f, scope)
	}
	return previousCount == 0 || previousCount+sign == 0
}

func (f failedScopes) containsKey(key []byte) bool {
	if len(f) == 0 || isStatusKey(key) {
		return false
	}
	text := string(key)
	for length := range len(text) + 1 {
		if f[keyScope{prefix: text[:length]}] > 0 {
			return true
		}
	}
	return f[keyScope{hashTag: string(keyspace.GetHashTag(key))}] > 0
}

// encodeScopeFailure names no single row, because the value must not change while its scope exists.
func (t *stageTables) encodeScopeFailure() []byte {
	return lookup.EncodeRowFailure(fmt.Sprintf(
		"view=%s has a failed input row from tables=%v whose output key is unknown and can be this one; the builder's log names it",
		t.view.Name, t.view.BaseTables))
}

// countFailure adds sign to the counts that contribution is in. It returns contribution, or nil if that has no output key.
func (s *stage) countFailure(contribution viewlang.Contribution, sign int) viewlang.Contribution {
	extent := contribution.GetExtent()
	if extent == viewlang.ExtentNotFailed {
		return contribution
	}
	s.pipeline.failureCount += sign
	if extent == viewlang.ExtentKey {
		return contribution
	}
	prefix, _ := contribution.Split()
	s.pipeline.countScope(s.index, s.findScope(prefix), sign)
	return nil
}

// findScope returns the rows of the last stage that this stage's rows with prefix can affect.
func (s *stage) findScope(prefix []byte) keyScope {
	if s.consumer == nil {
		return keyScope{prefix: string(prefix)}
	}
	for ; s.consumer != nil; s = s.consumer {
		if !s.consumer.view.PreservesHashTag(s.view.Name) {
			return keyScope{}
		}
	}
	return keyScope{hashTag: string(keyspace.GetHashTag(prefix))}
}

// countScope resets the subscribers when scope begins or ends, since it includes absent keys, which no
// list of changes can name.
func (p *Pipeline) countScope(index freshness.CommitIndex, scope keyScope, sign int) {
	last := p.getLastStage()
	if len(p.scopeChanges) == 0 {
		p.appliedMinVersion = last.minVersion
	}
	p.scopeChanges = append(p.scopeChanges, scopeChange{scope: scope, sign: sign})
	if last.failedScopes.addCount(scope, sign) {
		p.resetSubscribers(index)
	}
}

// resetSubscribers ends the validity of every row and absence from before index.
func (p *Pipeline) resetSubscribers(index freshness.CommitIndex) {
	last := p.getLastStage()
	if last.lastDeletes != nil {
		last.lastDeletes.recordAll(index)
	}
	last.minVersion, p.result.NeedsReset = max(last.minVersion, index), true
}

// cloneAppliedTables returns the last stage as it was at appliedIndex. The stages below it change its scopes
// before it applies their transaction.
func (p *Pipeline) cloneAppliedTables() stageTables {
	tables := p.getLastStage().cloneTables()
	for _, undone := range p.scopeChanges {
		tables.failedScopes.addCount(undone.scope, -undone.sign)
		tables.minVersion = p.appliedMinVersion
	}
	return tables
}

// GetFailureCount returns the number of input rows and groups, in all stages, that fail at present.
func (p *Pipeline) GetFailureCount() int { return p.failureCount }
