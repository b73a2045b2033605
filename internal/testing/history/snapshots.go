package history

import "slices"

// checkSnapshots requires one as-of of the answers that the read's scope joins, and one label of those of
// one table. checkValue has compared each answer with the state at that as-of.
func (l *laneChecker) checkSnapshots(read *sessionRecord) {
	// firsts holds the first answer of each table.
	firsts, isSnapshot := make([]*answer, 0, 16), false
	for i := range read.answers {
		a := &read.answers[i]
		if !a.isAnswered() {
			continue
		}
		position := slices.IndexFunc(firsts, func(first *answer) bool { return first.tableIndex == a.tableIndex })
		if position < 0 {
			position, firsts = len(firsts), append(firsts, a)
		}
		joined := firsts[position]
		if read.scope == ScopeBatch {
			joined = firsts[0]
		}
		isSnapshot = isSnapshot || joined != a
		if joined.asOf != a.asOf {
			l.reportAnswer(RuleSnapshot, read, a, "key=%s of the same batch has as_of=%d", l.state.describeKey(joined), joined.asOf)
		} else if firsts[position].status != a.status {
			l.reportAnswer(RuleSnapshot, read, a, "key=%s of the same batch has another label", l.state.describeKey(firsts[position]))
		}
	}
	if isSnapshot {
		l.totals.SnapshotCounts[read.scope]++
	}
}

// checkValueRead requires an index at which every value of a read of ScopeValues was current, and that
// the latest such index was within each key's budget when the read started.
func (l *laneChecker) checkValueRead(read *sessionRecord) {
	answers := make([]*answer, 0, len(read.answers))
	for i := range read.answers {
		switch a := &read.answers[i]; {
		case !a.isAnswered():
			l.checkRefusal(read, a)
		case l.state.findLatestIndex(a, noIndex) == 0:
			l.reportAnswer(RuleState, read, a, "the key never had this value")
		default:
			answers = append(answers, a)
		}
	}
	if len(answers) > 1 {
		l.totals.SnapshotCounts[ScopeValues]++
	}
	asOf := noIndex
	for i, matchCount := 0, 0; matchCount < len(answers); i, matchCount = (i+1)%len(answers), matchCount+1 {
		latest := l.state.findLatestIndex(answers[i], asOf)
		if latest == 0 {
			l.reportAnswer(RuleSnapshot, read, answers[i], "another value of the same batch was current only through index=%d, and this one only later", asOf)
			return
		}
		if latest < asOf {
			asOf, matchCount = latest, 0
		}
	}
	_, supersededAt := l.order.findValidity(asOf)
	for _, a := range answers {
		a.asOf = asOf
		l.checkAge(read, a, l.pathIndexes[a.tableIndex], max(0, read.start-supersededAt))
	}
}

// findLatestIndex returns the latest index up to limit at which a key of a base table can have had the
// value or absence of a, or zero.
func (s *stateIndex) findLatestIndex(a *answer, limit uint64) uint64 {
	if minIndex, isUnresolved := s.unresolvedValues[valueID{a.keyHash, a.checksum}]; isUnresolved && minIndex <= limit {
		return limit
	}
	line := s.tables[a.tableIndex].find(a.keyHash)
	isMatch := func(r revision) bool { return r.isFound == a.isFound && r.checksum == a.checksum }
	for _, r := range slices.Backward(line.revisions[:line.countRevisions(limit)]) {
		if isMatch(r) {
			return limit
		}
		limit = r.index - 1
	}
	// Before its first recorded write the key was absent, or had an inherited value.
	if !a.isFound {
		return limit
	}
	if s.knownFrom == 0 || slices.ContainsFunc(line.revisions, isMatch) {
		return 0
	}
	return min(limit, s.knownFrom-1)
}
