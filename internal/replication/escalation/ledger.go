package escalation

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// reissueDelay is at least one true second on a clock that runs fast by freshness.MaxDrift.
	reissueDelay = time.Duration(1e9*(1+freshness.MaxDrift)) + 2*clock.MaxReadingError
	// reissueStep merges the tokens that are spent together, which bounds the list of them.
	reissueStep = time.Millisecond
	// burstDivisor gives the share of the capacity that is granted at once. The rest is paced, so that
	// an overload is served evenly and not in one burst each second.
	burstDivisor = 4
	// quantumDivisor gives the share of the capacity that one connection gets before the next has a turn.
	quantumDivisor = 1000
)

// A class is what a token is asked for: a path's name, or one of these. No path has such a name.
const (
	// classPrefetch is held in advance for any use, and granted only from a surplus.
	classPrefetch = "\x00prefetch"
	// classLowPriority is served only while no path has unmet demand.
	classLowPriority = "\x00low"
)

// account holds the tokens of one connection.
type account struct {
	balance int
	// readSize is the least that a grant should hold, because a read gets all of its tokens or none.
	readSize int
	claims   map[string]*claim
}

// claim is one account's demand in one class. Both counts are cumulative, so a demand that crosses a
// grant on the wire is not served twice.
type claim struct {
	account      *account
	class        string
	limit, total uint64
	isQueued     bool
}

// classQueue holds the unmet claims of one class, which take turns.
type classQueue struct {
	name   string
	weight int
	claims []*claim
	// virtualTime is the tokens granted so far over the weight. The lowest is served next.
	virtualTime float64
}

type spentGroup struct {
	freeAt clock.Time
	count  int
}

// ledger accounts for the tokens of one member. It is a pure state machine. A token that is held or
// spent is not granted, so arrivals within reissueDelay never exceed the capacity.
type ledger struct {
	capacity, heldCount, spentCount int
	spentGroups                     []spentGroup

	queues                []*classQueue
	prefetch, lowPriority classQueue
	virtualTime           float64
	credit                float64
	creditedAt            clock.Time
}

// setCapacity starts added tokens as spent: before this member started, or before it took them over
// from another, they may have been used. It reports whether the tokens in use still fit.
func (l *ledger) setCapacity(capacity int, now clock.Time) bool {
	if capacity > l.capacity {
		l.markSpent(capacity-l.capacity, now)
	}
	isReduced := capacity < l.capacity
	l.capacity = capacity
	return !isReduced || l.heldCount == 0 || l.getFreeCount() >= 0
}

func (l *ledger) getFreeCount() int { return l.capacity - l.heldCount - l.spentCount }

func (l *ledger) markSpent(count int, now clock.Time) {
	l.spentCount += count
	if last := len(l.spentGroups) - 1; last >= 0 && l.spentGroups[last].freeAt >= now.Add(reissueDelay) {
		l.spentGroups[last].count += count
		return
	}
	l.spentGroups = append(l.spentGroups, spentGroup{freeAt: now.Add(reissueDelay + reissueStep), count: count})
}

// spendTokens records count arrivals at or before now. It fails if holder lacks the tokens.
func (l *ledger) spendTokens(holder *account, count int, now clock.Time) bool {
	ok := l.releaseTokens(holder, count)
	if ok && count > 0 {
		l.markSpent(count, now)
	}
	return ok
}

// returnTokens frees tokens at once. They need no delay, because no arrival has used or can use them
// (journal/escalation-tokens.md).
func (l *ledger) returnTokens(holder *account, count int) bool {
	ok := l.releaseTokens(holder, count)
	if ok {
		l.credit += float64(count)
	}
	return ok
}

func (l *ledger) releaseTokens(holder *account, count int) bool {
	if count > holder.balance {
		return false
	}
	holder.balance -= count
	l.heldCount -= count
	return true
}

// closeAccount ends holder's claims and spends its tokens.
func (l *ledger) closeAccount(holder *account, now clock.Time) {
	l.spendTokens(holder, holder.balance, now)
	for _, open := range holder.claims {
		open.limit = 0
	}
	for _, queue := range append(slices.Clip(l.queues), &l.prefetch, &l.lowPriority) {
		queue.claims = slices.DeleteFunc(queue.claims, func(queued *claim) bool { return queued.account == holder })
	}
}

// setDemand asks for tokens of class until limit have been granted to holder in all.
func (l *ledger) setDemand(holder *account, class string, weight int, limit uint64) {
	demand := holder.claims[class]
	if demand == nil {
		if holder.claims == nil {
			holder.claims = map[string]*claim{}
		}
		demand = &claim{account: holder, class: class}
		holder.claims[class] = demand
	}
	demand.limit = limit
	if demand.isQueued || limit <= demand.total {
		return
	}
	queue := l.getQueue(class)
	if len(queue.claims) == 0 {
		// A class earns nothing while it is idle.
		queue.virtualTime = max(queue.virtualTime, l.virtualTime)
	}
	queue.weight, queue.claims, demand.isQueued = max(1, weight), append(queue.claims, demand), true
}

func (l *ledger) getQueue(class string) *classQueue {
	switch class {
	case classPrefetch:
		return &l.prefetch
	case classLowPriority:
		return &l.lowPriority
	}
	index := slices.IndexFunc(l.queues, func(queue *classQueue) bool { return queue.name == class })
	if index < 0 {
		index, l.queues = len(l.queues), append(l.queues, &classQueue{name: class})
	}
	return l.queues[index]
}

// selectQueue returns the class with unmet demand that is furthest behind its share, or nil.
func (l *ledger) selectQueue() *classQueue {
	var selected *classQueue
	for _, queue := range l.queues {
		if queue.dropMetClaims() && (selected == nil || queue.virtualTime < selected.virtualTime) {
			selected = queue
		}
	}
	if selected == nil && l.lowPriority.dropMetClaims() {
		return &l.lowPriority
	}
	return selected
}

// dropMetClaims reports whether an unmet claim is first in q.
func (q *classQueue) dropMetClaims() bool {
	for len(q.claims) > 0 && q.claims[0].limit <= q.claims[0].total {
		q.claims[0].isQueued = false
		q.claims = q.claims[1:]
	}
	return len(q.claims) > 0
}

// computeGrantSize returns what the first claim of queue, which must be unmet, gets in its turn.
func (l *ledger) computeGrantSize(queue *classQueue) int {
	first := queue.claims[0]
	return int(min(first.limit-first.total, uint64(max(min(first.account.readSize, l.capacity), l.capacity/quantumDivisor+1))))
}

// isContended reports whether demand waits because too many tokens are held or spent.
func (l *ledger) isContended() bool {
	queue := l.selectQueue()
	return queue != nil && l.getFreeCount() < max(l.computeGrantSize(queue), l.capacity/burstDivisor)
}

// grantTokens serves as much demand as it can at now, and reports each grant.
func (l *ledger) grantTokens(now clock.Time, onGrant func(holder *account, class string, count int)) {
	for len(l.spentGroups) > 0 && l.spentGroups[0].freeAt <= now {
		l.spentCount -= l.spentGroups[0].count
		l.spentGroups = l.spentGroups[1:]
	}
	earned := max(0, now.Sub(l.creditedAt).Seconds()) * float64(l.capacity)
	l.credit, l.creditedAt = min(l.credit+earned, float64(l.capacity/burstDivisor+1), float64(max(0, l.getFreeCount()))+1), now
	queue := l.selectQueue()
	for ; queue != nil && l.credit >= 1 && l.getFreeCount() >= l.computeGrantSize(queue); queue = l.selectQueue() {
		count := l.serveClaim(queue, l.computeGrantSize(queue), onGrant)
		l.credit -= float64(count)
		if queue != &l.lowPriority {
			l.virtualTime = queue.virtualTime
			queue.virtualTime += float64(count) / float64(queue.weight)
		}
	}
	// Prefetched tokens leave half of the capacity free.
	for queue == nil && l.getFreeCount() > (l.capacity+1)/2 && l.prefetch.dropMetClaims() {
		l.serveClaim(&l.prefetch, l.getFreeCount()-(l.capacity+1)/2, onGrant)
	}
}

// serveClaim grants up to maxCount tokens to the first claim of queue, and moves it to the end.
func (l *ledger) serveClaim(queue *classQueue, maxCount int, onGrant func(*account, string, int)) int {
	served := queue.claims[0]
	queue.claims = append(queue.claims[1:], served)
	count := int(min(served.limit-served.total, uint64(maxCount)))
	served.total += uint64(count)
	served.account.balance += count
	l.heldCount += count
	onGrant(served.account, served.class, count)
	return count
}
