package cache

import (
	"bytes"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/escalation"
)

// shortageDuration is how long after a refusal for lack of a token or a member no key of its table
// is escalated. It is about the time between two grants, which wait in the escalation client meanwhile.
const shortageDuration = 5 * time.Millisecond

// escalationSteps has the bits of the steps that need a token.
const escalationSteps = 1<<fetchFromOwner | 1<<fetchFromSource

// tokenShortage is the last refusal of a table's keys for lack of a token or a member.
type tokenShortage struct {
	at    clock.Time
	cause string
}

func (c *fetchCall) isEscalation() bool { return escalationSteps&(1<<c.kind) != 0 }

func isNoTokenRefusal(reason string) bool { return strings.Contains(reason, lookup.NoTokenReason) }

// findShortage returns the table's shortage, or nil if it has ended.
func (r *tableRoute) findShortage(now clock.Time) *tokenShortage {
	if shortage := r.shortage.Load(); shortage != nil && now.Sub(shortage.at) < shortageDuration {
		return shortage
	}
	return nil
}

// recordShortage starts a shortage of item's table, unless it has one.
func (p *pendingRead) recordShortage(item *lookup.Item, cause string) {
	route, now := p.findTableState(item).route, p.cache.env.Clock.Now()
	if route.findShortage(now) == nil {
		route.shortage.Store(&tokenShortage{at: now, cause: cause})
	}
}

// reactToRefusal spares other keys an escalation that would fail as that of the refused task has.
func (p *pendingRead) reactToRefusal(tasks []keyTask, refused *keyTask) {
	switch item, failure := refused.item, refused.lease.failure; {
	case isNoTokenRefusal(failure):
		p.recordShortage(item, escalation.DescribeNoToken(p.layout.config))
		p.skipEscalations(tasks, item.Key)
	case p.batch.Budget == 0 && strings.HasSuffix(failure, escalation.ReasonNoMember):
		// A member may still be within the path's budget when it is not within a read's tighter one.
		p.recordShortage(item, escalation.ReasonNoMember)
	}
}

// skipEscalations ends the escalation of the tasks of refusedKey's table, because the read is already
// refused there for lack of a token. They would only delay that refusal, and spend the tokens of other reads.
func (p *pendingRead) skipEscalations(tasks []keyTask, refusedKey []byte) {
	table, cause := keyspace.GetTable(refusedKey), escalation.DescribeNoToken(p.layout.config)
	for i := range tasks {
		if task := &tasks[i]; bytes.Equal(keyspace.GetTable(task.item.Key), table) {
			task.takenSteps, task.cause = task.takenSteps|escalationSteps, cause
			if task.lease != nil && task.isJoined && task.lease.call.isEscalation() {
				task.lease = nil
			}
		}
	}
}
