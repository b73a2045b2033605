package cache

// action is the next step for the keys of one table in one read.
type action uint8

const (
	// actionFinish keeps the answers that the path's policy allows, and refuses the other keys.
	actionFinish action = iota
	// actionWait joins the floor queue.
	actionWait
	// actionWaitForPace joins it until the next review.
	actionWaitForPace
	actionFill
	actionEscalate
	// actionDelegate passes the keys to a current cache. tableState.needsDelegation puts it before the others.
	actionDelegate
)

// readConditions is everything that selects an action.
type readConditions struct {
	// isComplete says that every key is answered, at one as-of and young enough.
	isComplete bool
	// isTerminated says that the deadline has passed, the floor cannot be real, or an upstream is overloaded.
	isTerminated bool
	// isAhead says that a floor, or the version of a key, is above the stream's position.
	isAhead bool
	// needsFill says that a key has no value that the stream covers, and may still be asked for.
	needsFill bool
	// hasWaited says that the read has lasted minFloorWait, and isFarAhead that the stream would need much longer.
	hasWaited, isFarAhead bool
	// mayEscalate says that the policy allows an escalation, and none has been tried.
	mayEscalate bool
	lacksToken  bool
	// isDelegated says that the read has come from a peer, or has been offered to one.
	isDelegated bool
	// blocksReplies is lookup.Batch.IsBlocking.
	blocksReplies bool

	// isStreamUsable says that its age allows a fresh or a degraded answer.
	isStreamUsable bool
	// isStreamCurrent says that its age is that of a healthy cluster.
	isStreamCurrent bool
	// isStreamWithinBudgets says that it is fresh for every path, as it is during a change of leader.
	isStreamWithinBudgets bool
	// isCutOff says that it has stalled and no quorum of the source is reachable, and that the read must not
	// wait for it.
	isCutOff bool
	// awaitsTightPace says that it is too old only because its watermarks had the pace of looser budgets.
	awaitsTightPace bool
}

// selectAction is the cache's whole read decision.
func selectAction(s readConditions) action {
	switch {
	case s.isComplete || s.isTerminated:
		return actionFinish
	case s.isAhead && !s.isCutOff && (s.isStreamCurrent || s.isStreamUsable && !s.hasWaited && !s.isFarAhead):
		return actionWait
	case !s.isAhead && s.needsFill && s.isStreamUsable:
		return actionFill
	case s.mayEscalate:
		return actionEscalate
	case s.isAhead && s.isStreamWithinBudgets && !s.lacksToken && !s.isCutOff:
		return actionWait
	case s.awaitsTightPace:
		return actionWaitForPace
	default:
		return actionFinish
	}
}
