package escalation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
)

const (
	readTimeout = 460 * time.Millisecond
	// grantTimeout is how long a read that lacks tokens waits for a member to grant them, beyond the round trip to it.
	grantTimeout = 25 * time.Millisecond
	// A refused read of more than maxShortageKeyCount keys does not show that smaller ones would be refused.
	maxShortageKeyCount = 256

	reasonTimeout = "escalation failed: the source did not answer in time"
)

// read is one call of Client.Read.
type read struct {
	kind  callKind
	keys  []readKey
	floor freshness.CommitIndex
	// maxAge is the age above which an answer is of no use.
	maxAge time.Duration
	// isExclusive says that the read shares no call, because a shared one has failed it.
	isExclusive bool
	// keyCounts has the number of keys in each class, once they count toward the demand for tokens.
	keyCounts map[string]int
	// grantDeadline ends the wait for tokens. It is zero before that starts. From fallbackAt on, the read also takes
	// those of a member that lags.
	grantDeadline, fallbackAt time.Time
}

type readKey struct {
	item  *lookup.Item
	class string
}

// Read answers the items of batch at itemIndexes, whose keys belong to base tables, at one index, or
// refuses them all, within batch.Timeout and 500 ms. Only CodeRowFailed, CodeTableUnavailable and CodeTooLarge
// refuse single keys. It applies no policy and sets no Limits: the caller checks each answer's Moment.
// batch.Budget, if set, is the age that the caller needs. The values may be shared with other reads, and are immutable.
func (c *Client) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int) {
	timeout, timedOut := readTimeout, refusal{code: lookup.CodeUnavailable, reason: reasonTimeout}
	if batch.Timeout > 0 && batch.Timeout < readTimeout {
		timeout, timedOut.code = batch.Timeout, lookup.CodeDeadlineExceeded
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The read can join a call from before a freeze.
	defer filterMoments(c.env, batch)
	r := newRead(c.env.Config.Load(), batch, itemIndexes)
	for len(r.keys) > 0 && ctx.Err() == nil {
		joined, granted, refused := c.joinCall(r)
		var done <-chan struct{}
		var grantTimedOut <-chan time.Time
		switch {
		case joined != nil:
			done = joined.done
		case granted != nil && time.Now().Before(r.fallbackAt):
			grantTimedOut = time.After(time.Until(r.fallbackAt))
		case granted != nil:
			grantTimedOut = time.After(time.Until(r.grantDeadline))
		default:
			r.refuse(refused)
			return
		}
		select {
		case <-done:
			if r.takeAnswers(joined) {
				return
			}
		case <-granted:
		case <-grantTimedOut:
		case <-ctx.Done():
		}
	}
	r.refuse(timedOut)
}

// filterMoments makes the age of each answer unknown that may omit a freeze of this node.
func filterMoments(env *environment.Environment, batch *lookup.Batch) {
	env.Freezes.WaitForHeartbeats()
	for i := range batch.Items {
		batch.Items[i].Moment = env.FilterMoment(batch.Items[i].Moment)
	}
}

// newRead marks the items that have an invalid key, and omits them.
func newRead(cfg *config.Config, batch *lookup.Batch, itemIndexes []int) *read {
	r := &read{maxAge: freshness.UnknownAge, keys: make([]readKey, 0, len(itemIndexes))}
	r.kind.header = lookup.RequestHeader{
		Budget: batch.Budget, Reserve: batch.Reserve, RequiresFresh: batch.RequiresFresh, HasLowPriority: batch.HasLowPriority, InputsOf: batch.InputsOf,
		Settings: batch.Settings, Range: batch.Range,
	}
	view := cfg.FindTable([]byte(batch.InputsOf))
	for _, i := range itemIndexes {
		item := &batch.Items[i]
		table, err := cfg.ResolveKey(item.Key)
		if err != nil {
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
			continue
		}
		path := cmp.Or(view, table).Path
		limits, class := path.Limits.TightenBudget(batch.Budget), path.Name
		maxAge := limits.Budget - limits.ComputeReserve(batch.Reserve)
		if !batch.RequiresFresh {
			maxAge = max(maxAge, limits.MaxStale)
		}
		if batch.HasLowPriority {
			class = classLowPriority
		}
		r.kind.pathMask |= 1 << (path.Index % 64)
		r.keys, r.floor, r.maxAge = append(r.keys, readKey{item: item, class: class}), max(r.floor, item.Floor), min(r.maxAge, maxAge)
	}
	return r
}

// countTokens returns what keyCount keys of r cost: one token for each row that they may return.
func (r *read) countTokens(keyCount int) int { return r.kind.header.Range.CountRows(keyCount) }

func (r *read) countKeysByClass(isCounted func(readKey) bool) map[string]int {
	counts := map[string]int{}
	for _, key := range r.keys {
		if isCounted(key) {
			counts[key.class] += r.countTokens(1)
		}
	}
	return counts
}

func (r *read) refuse(refused refusal) {
	for _, key := range r.keys {
		key.item.RefuseWithCode(refused.code, refused.reason)
	}
}

// takeAnswers reports false if the read must be repeated: the link has failed, or the call has because it was shared.
func (r *read) takeAnswers(finished *call) bool {
	if finished.answers == nil {
		r.grantDeadline = time.Time{}
		return false
	}
	for _, key := range r.keys {
		answer := finished.answers[finished.keyIndexes[string(key.item.Key)]]
		if answer.State == lookup.StateAnswered && answer.AsOf < r.floor && finished.floor < r.floor ||
			answer.Code == lookup.CodeFloorNotReached && finished.floor > r.floor ||
			answer.Code == lookup.CodeTooLarge && len(finished.keys) > len(r.keys) {
			r.isExclusive = true
			return false
		}
		key.item.Answer = answer
	}
	return true
}

// joinCall returns a call that will answer r, or a channel that signals the next grant of tokens, or a refusal.
func (c *Client) joinCall(r *read) (joined *call, granted <-chan struct{}, refused refusal) {
	if len(r.keys) > keyspace.MaxBatchKeys {
		return nil, nil, refusal{code: lookup.CodeTooLarge, reason: fmt.Sprintf("cannot escalate: key_count=%d exceeds the limit of %d", len(r.keys), keyspace.MaxBatchKeys)}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, cfg := time.Now(), c.env.Config.Load()
	c.markActive(now)
	hasHealthyLink := c.hasHealthyLink(now)
	usableLinks := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return !isUsableAge(l.estimateAge(now), r.maxAge) })
	links := slices.DeleteFunc(slices.Clone(usableLinks), func(l *link) bool { return hasHealthyLink && l.isImpaired(now) })
	// The prefetched tokens can all be those of members that lag, but are still within the budget.
	if len(links) > 0 && !r.grantDeadline.IsZero() && !now.Before(r.fallbackAt) {
		links = slices.DeleteFunc(usableLinks, func(l *link) bool { return hasHealthyLink && !l.isResponsive(now) })
	}
	if len(links) == 0 {
		c.noMemberCount.Add(float64(len(r.keys)))
		return nil, nil, refusal{code: lookup.CodeUnavailable, reason: ReasonNoMember}
	}
	// One member answers all keys, so a read above its share can never be served.
	if r.countTokens(len(r.keys)) <= c.computeMemberShare() || negativecontrol.IsEnabled(negativecontrol.NoEscalationCap) {
		if joined = c.selectCall(links, r, now); joined != nil {
			return joined, nil, refusal{}
		}
		if links[0].needsTokens() && c.mayWaitForGrant(r, links[0].typicalRoundTrip, now) {
			return nil, c.granted, refusal{}
		}
	}
	c.noTokenCount.Add(float64(len(r.keys)))
	return nil, nil, refusal{code: lookup.CodeNoToken, reason: describeNoToken(cfg)}
}

// computeMemberShare returns the most tokens that one member owns.
func (c *Client) computeMemberShare() int {
	return (c.env.Config.Load().Escalation.MaxRate + c.memberCount - 1) / c.memberCount
}

// selectCall returns nil if no link has the tokens for r.
func (c *Client) selectCall(links []*link, r *read, now time.Time) *call {
	for _, l := range links {
		if covering := l.findCoveringCall(r); covering != nil {
			c.coalescedCount.Add(float64(len(r.keys)))
			return covering
		}
	}
	if r.keyCounts == nil {
		r.keyCounts = r.countKeysByClass(func(readKey) bool { return true })
		for class, count := range r.keyCounts {
			c.recordDemand(class, count, now)
		}
	}
	for _, l := range links {
		if selected := c.addToCall(l, r, now); selected != nil {
			return selected
		}
	}
	return nil
}

// mayWaitForGrant asks the members for r's tokens. Once r may not wait for them, it records the shortage.
func (c *Client) mayWaitForGrant(r *read, roundTrip time.Duration, now time.Time) bool {
	var shortClasses []string
	isExhausted := false
	for class, count := range r.keyCounts {
		if !slices.ContainsFunc(c.links, func(l *link) bool { return l.getBalance(class).count >= count }) {
			shortClasses, isExhausted = append(shortClasses, class), isExhausted || now.Sub(c.getClass(class).exhaustedAt) < exhaustionDuration
		}
	}
	if r.grantDeadline.IsZero() && !isExhausted {
		r.grantDeadline, r.fallbackAt = now.Add(grantTimeout+min(roundTrip, maxRoundTrip)), now.Add(grantTimeout)
		c.requestUpdate()
	}
	if now.Before(r.grantDeadline) {
		return true
	}
	for _, class := range shortClasses {
		if r.keyCounts[class] <= maxShortageKeyCount {
			c.recordShortage(class, now)
		}
	}
	return false
}
