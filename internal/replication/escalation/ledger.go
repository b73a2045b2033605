package escalation

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// coolingDuration is at least one true second on a clock that runs fast by freshness.MaxDrift.
	coolingDuration = 1010 * time.Millisecond
	// coolingStep merges the tokens that cool together, which bounds the list of them.
	coolingStep = 5 * time.Millisecond
	// burstDivisor gives the share of the capacity that is granted at once. The rest is paced, so that
	// an overload is served evenly and not in one burst each second.
	burstDivisor = 4
	// quantumDivisor gives the share of the capacity that one connection gets before the next has a turn.
	quantumDivisor = 1000
)

// A class is what a token is asked for: a path's name, or one of these. No path has such a name.
const (
	// classStanding is held in advance for any use, and granted only from a surplus.
	classStanding = "\x00standing"
	classBypass   = "\x00bypass"
)

// account holds the tokens of one connection or ticket.
type account struct {
	balance int
	claims  map[string]*claim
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

type coolingGroup struct {
	freeAt clock.Time
	count  int
}

// ledger accounts for the tokens of one member. It is a pure state machine. A token that is held or
// cooling is not granted, so arrivals within coolingDuration never exceed the capacity.
type ledger struct {
	capacity, heldCount, coolingCount int
	cooling                           []coolingGroup

	queues      []*classQueue
	standing    classQueue
	virtualTime float64
	credit      float64
	creditedAt  clock.Time
}

// setCapacity starts added tokens as cooling: before this member started, or before it took them over
// from another, they may have been spent. It reports whether the tokens in use still fit.
func (l *ledger) setCapacity(capacity int, now clock.Time) bool {
	if capacity > l.capacity {
		l.startCooling(capacity-l.capacity, now)
	}
	isReduced := capacity < l.capacity
	l.capacity = capacity
	return !isReduced || l.heldCount == 0 || l.getFreeCount() >= 0
}

func (l *ledger) getFreeCount() int { return l.capacity - l.heldCount - l.coolingCount }

func (l *ledger) startCooling(count int, now clock.Time) {
	l.coolingCount += count
	if last := len(l.cooling) - 1; last >= 0 && l.cooling[last].freeAt >= now.Add(coolingDuration) {
		l.cooling[last].count += count
		return
	}
	l.cooling = append(l.cooling, coolingGroup{freeAt: now.Add(coolingDuration + coolingStep), count: count})
}

// spendTokens records count arrivals at or before now. It fails if holder lacks the tokens.
func (l *ledger) spendTokens(holder *account, count int, now clock.Time) bool {
	ok := l.returnTokens(holder, count)
	if ok && count > 0 {
		l.startCooling(count, now)
	}
	return ok
}

// returnTokens frees tokens at once. They need no cooling, because no arrival has used or can use them
// (journal/escalation-tokens.md).
func (l *ledger) returnTokens(holder *account, count int) bool {
	if count > holder.balance {
		return false
	}
	holder.balance -= count
	l.heldCount -= count
	return true
}

// splitAccount moves one token of holder to a new account. It returns nil if holder has none.
func (l *ledger) splitAccount(holder *account) *account {
	if holder.balance == 0 {
		return nil
	}
	holder.balance--
	return &account{balance: 1}
}

// closeAccount ends holder's claims and cools its tokens.
func (l *ledger) closeAccount(holder *account, now clock.Time) {
	l.spendTokens(holder, holder.balance, now)
	for _, open := range holder.claims {
		open.limit = 0
	}
	for _, queue := range append(slices.Clip(l.queues), &l.standing) {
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
	if demand.limit = limit; demand.isQueued || limit <= demand.total {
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
	if class == classStanding {
		return &l.standing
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

// isContended reports whether demand waits because every token is held or cooling.
func (l *ledger) isContended() bool { return l.getFreeCount() <= 0 && l.selectQueue() != nil }

// grantTokens serves as much demand as it can at now, and reports each grant.
func (l *ledger) grantTokens(now clock.Time, onGrant func(holder *account, class string, count int)) {
	for len(l.cooling) > 0 && l.cooling[0].freeAt <= now {
		l.coolingCount -= l.cooling[0].count
		l.cooling = l.cooling[1:]
	}
	earned := max(0, now.Sub(l.creditedAt).Seconds()) * float64(l.capacity)
	l.credit, l.creditedAt = min(l.credit+earned, float64(l.capacity/burstDivisor+1), float64(max(0, l.getFreeCount()))+1), now
	queue := l.selectQueue()
	for ; queue != nil && l.credit >= 1 && l.getFreeCount() > 0; queue = l.selectQueue() {
		count := l.serveClaim(queue, min(int(l.credit), l.getFreeCount(), l.capacity/quantumDivisor+1), onGrant)
		l.credit -= float64(count)
		l.virtualTime = queue.virtualTime
		queue.virtualTime += float64(count) / float64(queue.weight)
	}
	// Standing grants leave half of the capacity free.
	for queue == nil && l.getFreeCount() > (l.capacity+1)/2 && l.standing.dropMetClaims() {
		l.serveClaim(&l.standing, l.getFreeCount()-(l.capacity+1)/2, onGrant)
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
