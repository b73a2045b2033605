package resp

import (
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// maxRepeatedKeys ends the collection of one repeated read.
	maxRepeatedKeys = 1024
	// ageRepeatSlack lets the first repeat for age cover the answers that would soon need their own.
	ageRepeatSlack = 50 * time.Millisecond
)

// getShownIndex returns the lowest index at which the answer is known to be the source's state. A GET
// does not reveal its as-of, so this is all that later reads must not fall below.
// The version of a kept row can be in an epoch's gap. Its ValidFrom and its Floor are then at least the epoch's start.
func getShownIndex(item *lookup.Item) freshness.CommitIndex {
	if item.Found {
		return max(item.Version, min(item.ValidFrom, item.Floor))
	}
	return item.AsOf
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
		return j.IsOutdated(&item.Answer, floor, now, int(c.repeatCount))
	default:
		return false
	}
}

// repeater reads again the queued keys whose answers can no longer be sent.
type repeater struct {
	service.Repeat
	// commands have keys in the Repeat.
	commands []repeatedCommand
	// isOneByOne is set once the values of several commands did not fit one read.
	isOneByOne bool
}

type repeatedCommand struct {
	job   *job
	index int
}

// repeatReads serves the first command of jobs, and with it the following ones that need a repeat.
func (r *repeater) repeatReads(c *connection, jobs []*job) {
	head := jobs[0]
	if head.wasDeferred || c.server.env.ReplyMemory.LimitsReadAhead() {
		// A client that does not read then holds no values, and one that does is not refused for those of its pipeline.
		r.Batch.Reset()
		r.Batch.Arena.Storage, r.isOneByOne = nil, true
		head.discardEncodedValues()
		if c.socket.WaitUntilWritable() != nil {
			c.cancel()
			return
		}
	}
	r.Begin(&head.Read)
	r.commands = r.commands[:0]
	r.collectKeys(jobs, slices.Clone(c.writer.floors), c.server.env.Clock.Now().Add(ageRepeatSlack))
	if len(r.commands) == 0 {
		return
	}
	c.server.metrics.repeatedKeys.Add(float64(len(r.Batch.Items)))

	hasTimedOut := c.server.service.ReadAgain(c.ctx, &r.Repeat, head.deadline)
	isShared := len(r.commands) > 1 && isOversized(&r.Batch)
	r.isOneByOne = r.isOneByOne || isShared
	overtaken := c.queue.collectOvertakenReads()
	overtakenItems, overtakenReads := map[*lookup.Item]bool{}, map[*service.Read]bool{}
	for _, repeated := range r.commands {
		for _, item := range overtaken.listItems(repeated.job, repeated.index) {
			overtakenItems[item], overtakenReads[&repeated.job.Read] = true, true
		}
	}
	r.RefuseChangedAnswers(overtakenItems)
	// A refusal can be due to another command's size or deadline.
	c.server.service.ReplaceAnswers(&r.Repeat, func(read *service.Read) bool {
		return (isShared || hasTimedOut && read != &head.Read) && !overtakenReads[read]
	})
	for _, repeated := range r.commands {
		if count := &repeated.job.commands[repeated.index].repeatCount; *count < math.MaxUint8 {
			*count++
		}
	}
}

// collectKeys follows the commands that are ready, with the floors that each would have.
func (r *repeater) collectKeys(jobs []*job, floors service.PathFloors, now clock.Time) {
	for _, j := range jobs {
		if j.isReading.Load() || len(j.Batch.Items) > 0 &&
			(getBatchOptions(&j.Batch) != getBatchOptions(&r.Batch) || j.Batch.Range != r.Batch.Range) {
			return
		}
		for i := j.encodedCount; i < len(j.commands); i++ {
			switch c := &j.commands[i]; {
			case c.kind == kindWrite && !j.writes[c.start].raiseFloors(&floors):
				return
			case !c.kind.isRead():
			case len(r.Batch.Items)+int(c.end-c.start) > keyspace.MaxBatchKeys:
				return
			default:
				r.collectCommand(j, i, &floors, now)
				if r.isOneByOne || len(r.Batch.Items) >= maxRepeatedKeys {
					return
				}
			}
		}
	}
}

// collectCommand adds every key that shares its as-of with one that needs a repeat.
func (r *repeater) collectCommand(j *job, commandIndex int, floors *service.PathFloors, now clock.Time) {
	c := &j.commands[commandIndex]
	getFloor := func(i int) freshness.CommitIndex {
		// A refused item can have a lost floor, which the connection's would hide.
		if c.kind.isSessionRead() && j.Batch.Items[i].State != lookup.StateRefused {
			return max(j.Batch.Items[i].Floor, floors.GetFloor(j.Routes[i].Path))
		}
		return j.Batch.Items[i].Floor
	}
	if c.kind.isSessionRead() {
		j.joinFloors(c, floors)
	}
	needsRepeat := func(i int) bool { return j.needsRepeat(c, &j.Batch.Items[i], getFloor(i), now) }
	if r.AddRequest(&j.Read, int(c.start), int(c.end), getFloor, needsRepeat) > 0 {
		r.commands = append(r.commands, repeatedCommand{j, commandIndex})
	}
	if c.kind.isSessionRead() {
		j.raiseFloors(c, floors)
	}
}

// raiseFloors adds what the session read c shows to floors.
func (j *job) raiseFloors(c *command, floors *service.PathFloors) {
	for i := int(c.start); i < int(c.end); i++ {
		path := j.Routes[i].Path
		if shownIndex := getShownIndex(&j.Batch.Items[i]); shownIndex > floors.GetFloor(path) {
			floors.RaiseFloor(path, shownIndex)
		}
	}
	j.shareShownIndexes(c, floors)
}
