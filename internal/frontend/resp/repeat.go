package resp

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// maxRepeatedKeys ends the collection of one repeated read.
	maxRepeatedKeys = 1024
	// maxAgeRepeats bounds the repeats for answers that keep ageing, as at the edge of a budget.
	maxAgeRepeats = 2
	// ageRepeatSlack lets the first repeat for age cover the answers that would soon need their own.
	ageRepeatSlack = 50 * time.Millisecond
)

// getShownIndex returns the lowest index at which the answer is known to be the source's state. A GET
// does not reveal its as-of, so this is all that later reads must not fall below.
func getShownIndex(answer *lookup.Answer) freshness.CommitIndex {
	if answer.Found {
		return answer.Version
	}
	return answer.AsOf
}

// isBelowFloor reports whether the answer may have been overwritten before floor.
func isBelowFloor(answer *lookup.Answer, floor freshness.CommitIndex) bool {
	return max(answer.AsOf, answer.ValidThrough) < floor
}

// needsRepeat reports whether an item of c must be read again before its reply is made at now.
func (j *job) needsRepeat(c *command, item *lookup.Item, floor freshness.CommitIndex, now clock.Time) bool {
	if j.isTransaction && c.kind != kindSnapshot {
		return false
	}
	switch item.State {
	case lookup.StatePending:
		return true
	case lookup.StateRefused:
		return c.repeatCount == 0 && j.sharesSizeLimit()
	case lookup.StateAnswered:
		if isBelowFloor(&item.Answer, floor) {
			return true
		}
		firstStatus, _ := item.Classify(j.startedAt, j.batch.Reserve)
		status, _ := item.Classify(now, j.batch.Reserve)
		return status != firstStatus && c.repeatCount < maxAgeRepeats
	default:
		return false
	}
}

// repeater reads again the queued keys whose answers can no longer be sent.
type repeater struct {
	batch   lookup.Batch
	targets []repeatTarget
	// isOneByOne is set once the values of several commands did not fit one read.
	isOneByOne bool
}

// repeatTarget is the queued item that an item of the repeated read replaces.
type repeatTarget struct {
	job     *job
	command *command
	item    *lookup.Item
	path    string
}

// repeatReads serves the first command of jobs, and with it the following ones that need a repeat.
func (r *repeater) repeatReads(c *connection, jobs []*job) {
	head := jobs[0]
	r.batch.Reset()
	getBatchOptions(&head.batch).applyTo(&r.batch)
	r.batch.Reserve, r.batch.Arena.Memory.Budget = head.batch.Reserve, &c.server.env.ReplyMemory
	r.targets = r.targets[:0]
	r.collectKeys(jobs, slices.Clone(c.writer.floors), c.server.env.Clock.Now().Add(ageRepeatSlack))
	if len(r.targets) == 0 {
		return
	}
	c.server.metrics.repeatedKeys.Add(float64(len(r.targets)))

	ctx, cancel := context.WithDeadline(c.ctx, head.deadline)
	defer cancel()
	if !c.server.reader.ReadResident(&r.batch) && ctx.Err() == nil {
		c.server.reader.ReadPending(ctx, &r.batch)
	}
	isShared := r.targets[0].command != r.targets[len(r.targets)-1].command && isOversized(&r.batch)
	r.isOneByOne = r.isOneByOne || isShared
	var previous *command
	for i, target := range r.targets {
		answer := r.batch.Items[i].Answer
		if answer.State == lookup.StatePending {
			answer.Refuse("the read timed out behind earlier commands of this connection")
		} else if answer.State == lookup.StateAnswered && isBelowFloor(&answer, r.batch.Items[i].Floor) {
			answer.Refuse("the answer is below the session's floor")
		}
		if answer.State == lookup.StateRefused && (isShared || target.job != head && ctx.Err() != nil) {
			answer = lookup.Answer{} // The cause is another command's size or deadline.
		} else if answer.State != r.batch.Items[i].State {
			lookup.CountRefusal(c.server.reader, target.path, answer.Code)
		}
		answer.Value = slices.Clone(answer.Value)
		target.item.Answer = answer
		if target.command != previous && target.command.repeatCount < math.MaxUint8 {
			target.command.repeatCount++
		}
		previous = target.command
	}
}

// collectKeys follows the commands that are ready, with the floors that each would have.
func (r *repeater) collectKeys(jobs []*job, floors pathFloors, now clock.Time) {
	for _, j := range jobs {
		if j.isReading.Load() || len(j.batch.Items) > 0 && getBatchOptions(&j.batch) != getBatchOptions(&r.batch) {
			return
		}
		for i := j.encodedCount; i < len(j.commands); i++ {
			switch c := &j.commands[i]; {
			case c.kind == kindWrite && !j.writes[c.start].raiseFloors(&floors):
				return
			case !c.kind.isRead():
			case len(r.targets)+int(c.end-c.start) > keyspace.MaxBatchKeys:
				return
			default:
				r.collectCommand(j, c, &floors, now)
				if r.isOneByOne || len(r.targets) >= maxRepeatedKeys {
					return
				}
			}
		}
	}
}

// collectCommand adds every key that shares its as-of with one that needs a repeat.
func (r *repeater) collectCommand(j *job, c *command, floors *pathFloors, now clock.Time) {
	getFloor := func(i int32) freshness.CommitIndex {
		if c.kind.isSessionRead() {
			return max(j.batch.Items[i].Floor, floors.getFloor(j.routes[i].path))
		}
		return j.batch.Items[i].Floor
	}
	if c.kind.isSessionRead() {
		j.joinFloors(c, floors)
	}
	groups := make([]uint16, 0, 4)
	for i := c.start; i < c.end; i++ {
		if group := j.routes[i].group; !slices.Contains(groups, group) && j.needsRepeat(c, &j.batch.Items[i], getFloor(i), now) {
			groups = append(groups, group)
		}
	}
	if len(groups) > 0 {
		for i := c.start; i < c.end; i++ {
			item := &j.batch.Items[i]
			if slices.Contains(groups, j.routes[i].group) {
				r.batch.AddRepeatedKey(item, getFloor(i))
				r.targets = append(r.targets, repeatTarget{job: j, command: c, item: item, path: j.catalog.pathNames[j.routes[i].path]})
			}
		}
		r.batch.EndRequest()
	}
	if c.kind.isSessionRead() {
		j.raiseFloors(c, floors)
	}
}

// raiseFloors adds what the session read c shows to floors.
func (j *job) raiseFloors(c *command, floors *pathFloors) {
	for i := int(c.start); i < int(c.end); i++ {
		path := j.routes[i].path
		if shownIndex := getShownIndex(&j.batch.Items[i].Answer); shownIndex > floors.getFloor(path) {
			floors.raiseFloor(path, shownIndex)
		}
	}
	j.shareShownIndexes(c, floors)
}
