package history

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// maxSuspendedShare is the share of the reads that may break a promise by exceeding Options.ReturnDelay.
const maxSuspendedShare = 0.0001

// sessionState is what a session has seen.
type sessionState struct {
	lastEnd time.Duration
	// floors is by path index.
	floors []uint64
}

// laneChecker checks the reads of one lane, whose sessions appear in no other.
type laneChecker struct {
	*checker
	// pathIndexes and affectedPaths are by table index.
	pathIndexes   []int
	affectedPaths [][]int
	sessions      map[uint64]*sessionState
	// totals holds this lane's counts until it ends.
	totals Report
	err    error
}

func (c *checker) checkReads(ctx context.Context) error {
	var pathIndexes []int
	var affectedPaths [][]int
	for _, table := range c.header.Tables {
		pathIndexes = append(pathIndexes, c.header.findPath(table.Path))
		var affected []int
		for _, other := range c.header.Tables {
			if other.Name == table.Name || slices.Contains(other.Inputs, table.Name) {
				affected = append(affected, c.header.findPath(other.Path))
			}
		}
		affectedPaths = append(affectedPaths, affected)
	}
	for _, path := range c.header.Paths {
		c.report.Paths = append(c.report.Paths, PathSummary{Name: path.Name})
	}
	return c.forEachLane(ctx, func(f *file, laneIndex int) error {
		l := &laneChecker{checker: c, pathIndexes: pathIndexes, affectedPaths: affectedPaths, sessions: map[uint64]*sessionState{}}
		l.totals.Paths = make([]PathSummary, len(c.header.Paths))
		if err := f.scanLane(ctx, laneIndex, l.checkRecord); err != nil {
			return err
		}
		c.report.addReadTotals(&l.totals)
		return l.err
	})
}

func (b *reportBuilder) addReadTotals(totals *Report) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.VerifiedCount += totals.VerifiedCount
	b.UnverifiedCount += totals.UnverifiedCount
	b.ReadCount += totals.ReadCount
	b.PageCount += totals.PageCount
	b.SuspendedReadCount += totals.SuspendedReadCount
	b.OverwrittenReadCount += totals.OverwrittenReadCount
	for scope, count := range totals.SnapshotCounts {
		b.SnapshotCounts[scope] += count
	}
	for i, part := range totals.Paths {
		sum := &b.Paths[i]
		sum.FreshCount += part.FreshCount
		sum.DegradedCount += part.DegradedCount
		sum.RefusedCount += part.RefusedCount
		sum.MaxFreshAge = max(sum.MaxFreshAge, part.MaxFreshAge)
		sum.MaxDegradedAge = max(sum.MaxDegradedAge, part.MaxDegradedAge)
	}
}

func (l *laneChecker) checkRecord(record *sessionRecord) {
	session := l.sessions[record.sessionID]
	if session == nil {
		session = &sessionState{floors: make([]uint64, len(l.header.Paths))}
		l.sessions[record.sessionID] = session
	}
	if record.start < session.lastEnd {
		l.err = fmt.Errorf("%w: session=%d has overlapping operations at time=%v", ErrMalformed, record.sessionID, record.start)
		return
	}
	session.lastEnd = record.end
	if record.kind == recordCommit {
		for _, tableIndex := range record.writtenTables {
			for _, pathIndex := range l.affectedPaths[tableIndex] {
				session.floors[pathIndex] = max(session.floors[pathIndex], record.index)
			}
		}
		return
	}
	l.totals.ReadCount++
	if duration := record.end - record.start; duration > l.options.MaxReadDuration {
		l.report.addViolation(RuleExplicit, "time=%v session=%d: a read took duration=%v, limit=%v", record.end, record.sessionID, duration, l.options.MaxReadDuration)
	}
	if record.scope == ScopeValues {
		l.checkValueRead(record)
		return
	}
	l.checkRead(record, session.floors)
	l.checkSnapshots(record)
	if record.page != nil {
		l.checkPage(record)
	}
	for i := range record.answers {
		if a := &record.answers[i]; a.isAnswered() {
			floor := &session.floors[l.pathIndexes[a.tableIndex]]
			*floor = max(*floor, a.asOf)
		}
	}
}

func (l *laneChecker) checkRead(read *sessionRecord, floors []uint64) {
	l.state.locateAnswers(read.answers)
	checkTime := l.findCheckTime(read)
	var isExpiredOnReturn, isOverwritten bool
	var createdAt, supersededAt time.Duration
	var previous *answer
	for i := range read.answers {
		a := &read.answers[i]
		pathIndex := l.pathIndexes[a.tableIndex]
		if !a.isAnswered() {
			l.checkRefusal(read, a)
			continue
		}
		if previous == nil || previous.asOf != a.asOf {
			createdAt, supersededAt = l.order.findValidity(a.asOf)
		}
		previous = a
		if createdAt > read.end {
			l.reportAnswer(RuleState, read, a, "the as-of includes a write that was not sent before time=%v", createdAt)
		}
		if a.asOf < floors[pathIndex] {
			l.reportAnswer(RuleMonotonic, read, a, "the session had already seen or written index=%d", floors[pathIndex])
		}
		l.checkAge(read, a, pathIndex, max(0, checkTime-supersededAt))
		l.checkValue(read, a)
		// An answer within its budget is true as long as the budget, but a label only at the moment.
		limit := a.age + l.options.ReturnDelay
		if a.status == StatusFresh {
			limit = l.header.Paths[pathIndex].Budget
			isOverwritten = isOverwritten || supersededAt < checkTime-limit && l.isOverwrittenBefore(a, checkTime-limit)
		}
		isExpiredOnReturn = isExpiredOnReturn || supersededAt < read.end-limit
	}
	if isExpiredOnReturn && checkTime < read.end-l.options.ReturnDelay {
		l.totals.SuspendedReadCount++
	}
	if isOverwritten {
		l.totals.OverwrittenReadCount++
	}
}

func (l *laneChecker) checkRefusal(read *sessionRecord, a *answer) {
	l.totals.Paths[l.pathIndexes[a.tableIndex]].RefusedCount++
	if a.status == StatusMissing {
		l.reportAnswer(RuleExplicit, read, a, "neither an answer nor an explicit error")
	}
}

// isOverwrittenBefore reports whether the key of a had changed again, and that was acknowledged, before moment.
func (l *laneChecker) isOverwrittenBefore(a *answer, moment time.Duration) bool {
	line := l.state.tables[a.tableIndex].find(a.keyHash)
	count := line.countRevisions(a.asOf)
	return count < len(line.revisions) && line.revisions[count].index <= l.order.findAcknowledgedBefore(moment)
}

// findCheckTime returns the time at which the ages of read must be true. That is its end, except
// that in real time the scheduler can suspend the caller between the client's last check and the
// recording. checkReturnDelays keeps a client from hiding its own delays that way.
func (l *laneChecker) findCheckTime(read *sessionRecord) time.Duration {
	if read.returnDelay < 0 || l.options.ReturnDelay == 0 {
		return max(read.start, read.end-l.options.ReturnDelay)
	}
	return read.end - read.returnDelay
}

func (c *checker) checkReturnDelays() {
	if report := &c.report; float64(report.SuspendedReadCount) > maxSuspendedShare*float64(report.ReadCount) {
		report.addViolation(RuleBounded, "%d of %d reads returned more than %v after their ages were measured, and had by then exceeded their budget or label",
			report.SuspendedReadCount, report.ReadCount, c.options.ReturnDelay)
	}
}

func (l *laneChecker) checkAge(read *sessionRecord, a *answer, pathIndex int, trueAge time.Duration) {
	path, summary := &l.header.Paths[pathIndex], &l.totals.Paths[pathIndex]
	rule, limit := RuleBounded, path.Budget
	if a.status == StatusFresh {
		summary.FreshCount++
		summary.MaxFreshAge = max(summary.MaxFreshAge, trueAge)
	} else {
		rule, limit = RuleExplicit, path.MaxStale
		summary.DegradedCount++
		summary.MaxDegradedAge = max(summary.MaxDegradedAge, trueAge)
	}
	switch {
	case a.status == StatusDegraded && path.MaxStale == 0:
		l.reportAnswer(rule, read, a, "path=%s must not degrade", path.Name)
	case trueAge > limit || a.age > limit:
		l.reportAnswer(rule, read, a, "true_age=%v or the reported age exceeds limit=%v of path=%s", trueAge, limit, path.Name)
	case trueAge > a.age && read.scope != ScopeValues:
		l.reportAnswer(rule, read, a, "the reported age is below true_age=%v", trueAge)
	}
}

func (l *laneChecker) checkValue(read *sessionRecord, a *answer) {
	isReadBack := read.kind == recordReadBack
	switch isVerified, mismatch := l.state.verifyAnswer(a, isReadBack); {
	case isVerified:
		l.totals.VerifiedCount++
	case mismatch == "":
		l.totals.UnverifiedCount++
	case isReadBack:
		l.reportAnswer(RuleDurable, read, a, "read-back: %s", mismatch)
	default:
		l.reportAnswer(RuleState, read, a, "%s", mismatch)
	}
}

func (l *laneChecker) reportAnswer(rule Rule, read *sessionRecord, a *answer, format string, arguments ...any) {
	l.report.addViolation(rule, "time=%v duration=%v session=%d key=%s degraded=%t found=%t version=%d checksum=%08x as_of=%d age=%v: "+format,
		append([]any{read.end, read.end - read.start, read.sessionID, l.state.describeKey(a), a.status == StatusDegraded,
			a.isFound, a.version, a.checksum, a.asOf, a.age}, arguments...)...)
}
