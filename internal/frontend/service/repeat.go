package service

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// maxAgeRepeats bounds the repeats for answers that keep ageing, as at the edge of a budget.
const maxAgeRepeats = 2

// IsOutdated reports whether answer, which is lookup.StateAnswered, must be read again before a reply at now: it is
// below floor, or its label has changed while it waited. Its request has had repeatCount repeats.
func (r *Read) IsOutdated(answer *lookup.Answer, floor freshness.CommitIndex, now clock.Time, repeatCount int) bool {
	firstStatus, _ := answer.Classify(r.StartedAt, r.Batch.Reserve)
	status, _ := answer.Classify(now, r.Batch.Reserve)
	return IsBelowFloor(answer, floor) || status != firstStatus && repeatCount < maxAgeRepeats
}

// CompleteRead follows ReadResident for a read of one request. It waits for the pending keys, and repeats the answers
// that have aged meanwhile. It returns the clock reading for the labels.
func (s *Service) CompleteRead(ctx context.Context, read *Read) clock.Time {
	deadline := time.Now().Add(RequestTimeout)
	s.ReadPending(ctx, read)
	items := read.Batch.Items
	var repeat Repeat
	defer repeat.Batch.Reset()
	for repeatCount := 0; ; repeatCount++ {
		now := s.Env.Clock.Now()
		repeat.Begin(read)
		getFloor := func(i int) freshness.CommitIndex { return items[i].Floor }
		hasAged := func(i int) bool {
			return items[i].State == lookup.StateAnswered && read.IsOutdated(&items[i].Answer, 0, now, repeatCount)
		}
		if repeat.AddRequest(read, 0, len(items), getFloor, hasAged) == 0 {
			return now
		}
		s.ReadAgain(ctx, &repeat, deadline)
		s.ReplaceAnswers(&repeat, func(*Read) bool { return false })
	}
}

// Repeat is another lookup of keys whose answers can no longer be sent. They can belong to several reads.
type Repeat struct {
	// Batch needs a Reset after the last use.
	Batch lookup.Batch
	// itemIndexes holds, for each item of Batch, the index of the item that it replaces in its group's read.
	itemIndexes []int
	groups      []repeatedGroup
}

// repeatedGroup is the items of Repeat.Batch from start up to end, which have one as-of.
type repeatedGroup struct {
	read       *Read
	start, end int
}

// Begin empties p, and gives it the options of read.
func (p *Repeat) Begin(read *Read) {
	p.Batch.Reset()
	p.Batch.RequestHeader, p.Batch.Arena.Memory.Budget = read.Batch.RequestHeader, read.Batch.Arena.Memory.Budget
	p.Batch.NextRequest, p.itemIndexes, p.groups = read.Batch.NextRequest, p.itemIndexes[:0], p.groups[:0]
}

// AddRequest adds each item of read, from start up to end, that shares its as-of with one for which needsRepeat
// holds. It returns their number.
func (p *Repeat) AddRequest(
	read *Read, start, end int, getFloor func(int) freshness.CommitIndex, needsRepeat func(int) bool,
) (keyCount int) {
	addedGroups := make([]uint16, 0, 4)
	for i := start; i < end; i++ {
		group := read.Routes[i].Group
		if slices.Contains(addedGroups, group) || !needsRepeat(i) {
			continue
		}
		groupStart := len(p.itemIndexes)
		for member := start; member < end; member++ {
			if read.Routes[member].Group == group {
				p.Batch.AddRepeatedKey(&read.Batch.Items[member], getFloor(member))
				p.itemIndexes, keyCount = append(p.itemIndexes, member), keyCount+1
			}
		}
		addedGroups = append(addedGroups, group)
		p.groups = append(p.groups, repeatedGroup{read: read, start: groupStart, end: len(p.itemIndexes)})
	}
	if keyCount > 0 {
		p.Batch.EndRequest()
	}
	return keyCount
}

// ReadAgain looks up the keys of repeat. It waits for them until deadline, and reports whether that has passed.
func (s *Service) ReadAgain(ctx context.Context, repeat *Repeat, deadline time.Time) (hasTimedOut bool) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if !s.Reader.ReadResident(&repeat.Batch) && ctx.Err() == nil {
		s.Reader.ReadPending(ctx, &repeat.Batch)
	}
	return ctx.Err() != nil
}

// RefuseChangedAnswers follows ReadAgain. For items, which are of the repeated reads, it may only renew the age of an answer.
func (p *Repeat) RefuseChangedAnswers(items map[*lookup.Item]bool) {
	for _, group := range p.groups {
		for i := group.start; i < group.end; i++ {
			repeated, earlier := &p.Batch.Items[i].Answer, &group.read.Batch.Items[p.itemIndexes[i]]
			if items[earlier] && repeated.State == lookup.StateAnswered && !renewsAnswer(repeated, &earlier.Answer) {
				repeated.RefuseWithCode(lookup.CodeBudgetExceeded, "the answer aged behind earlier commands of this "+
					"connection, and a later write of the connection may have changed the row")
			}
		}
	}
}

// renewsAnswer reports whether the row has not changed from earlier to repeated. An absence has no version, so only
// its interval excludes a write and a delete in between.
func renewsAnswer(repeated, earlier *lookup.Answer) bool {
	return earlier.State == lookup.StateAnswered && repeated.Found == earlier.Found && repeated.Version == earlier.Version &&
		bytes.Equal(repeated.Value, earlier.Value) && (repeated.Found || repeated.ValidFrom <= max(earlier.AsOf, earlier.ValidThrough))
}

// ReplaceAnswers follows ReadAgain. If getsAnotherRepeat holds for a read, its refused keys become pending.
func (s *Service) ReplaceAnswers(repeat *Repeat, getsAnotherRepeat func(*Read) bool) {
	now := s.Env.Clock.Now()
	for _, group := range repeat.groups {
		isReopened := getsAnotherRepeat(group.read)
		if !isReopened && repeat.keepsEarlierAnswers(group, now) {
			continue
		}
		for i := group.start; i < group.end; i++ {
			item, itemIndex := &repeat.Batch.Items[i], repeat.itemIndexes[i]
			answer := item.Answer
			if answer.State == lookup.StatePending {
				answer.Refuse("the read timed out behind earlier commands of this connection")
			} else if answer.State == lookup.StateAnswered && IsBelowFloor(&answer, item.Floor) {
				answer.Refuse("the answer is below the session's floor")
			}
			if answer.State == lookup.StateRefused && isReopened {
				answer = lookup.Answer{}
			} else if answer.State != item.State {
				lookup.CountRefusal(s.Reader, group.read.GetPathName(itemIndex), answer.Code)
			}
			answer.Value = slices.Clone(answer.Value)
			group.read.Batch.Items[itemIndex].Answer = answer
		}
	}
}

// keepsEarlierAnswers reports whether the repeat of group has lost a key, while all of the group's earlier outcomes
// can still be sent at now.
func (p *Repeat) keepsEarlierAnswers(group repeatedGroup, now clock.Time) (hasLostKey bool) {
	for i := group.start; i < group.end; i++ {
		repeated, earlier := &p.Batch.Items[i], &group.read.Batch.Items[p.itemIndexes[i]].Answer
		if earlier.State == lookup.StateRefused && repeated.State != lookup.StateAnswered {
			continue
		}
		status, _ := earlier.Classify(now, p.Batch.Reserve)
		if !CanSend(status, p.Batch.RequiresFresh) || IsBelowFloor(earlier, repeated.Floor) {
			return false
		}
		hasLostKey = hasLostKey || repeated.State != lookup.StateAnswered
	}
	return hasLostKey
}
