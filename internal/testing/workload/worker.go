package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// user is a session of the Store with its record.
type user struct {
	session Session
	record  history.Session
	// commitTimes holds the end of the last own write to the path of each table, or zero.
	commitTimes *[tableCount]time.Duration
}

func (d *Driver) newUser(regionIndex int) user {
	return user{d.options.Store.NewSession(regionIndex), d.recorder.NewSession(), new([tableCount]time.Duration)}
}

// shopper is a user that the workers share, one request at a time.
type shopper struct {
	user
	regionIndex int
	isBusy      atomic.Bool
}

// worker is the reusable memory of one goroutine that sends requests.
type worker struct {
	*Driver
	valueGenerator
	source             rand.PCG
	index, regionIndex int
	// own makes the retailers' writes, and stands in for a busy shopper.
	own user

	scheduledAt      time.Duration
	seriesIndex      int
	writeKind        writeKind
	requestsSnapshot bool
	rows             []row
	// page has a prefix if the request reads a range.
	page       history.Page
	buffer     []byte
	keyEnds    []int
	read       history.Read
	readBuffer freshpath.Buffer
	write      history.Write
}

func (d *Driver) newWorker(index, regionIndex int) *worker {
	w := &worker{Driver: d, index: index, regionIndex: regionIndex, own: d.newUser(regionIndex)}
	w.valueGenerator = valueGenerator{random: rand.New(&w.source), products: d.items, runID: d.runID}
	return w
}

func (w *worker) beginRequest(a arrival) {
	w.source.Seed(w.options.Seed, a.seed)
	w.scheduledAt, w.rows, w.requestsSnapshot = a.scheduledAt, w.rows[:0], false
	w.page.Prefix = ""
}

// runAsShopper calls run with a random shopper of the worker's region, or now and then of any
// region. A shopper who was last in another region moves first.
func (w *worker) runAsShopper(run func(user)) {
	regionCount, homeRegionIndex := len(w.collector.regions), w.regionIndex
	if w.random.Float64() < regionMoveShare {
		homeRegionIndex = w.random.IntN(regionCount)
	}
	candidate := &w.shoppers[w.random.IntN(len(w.shoppers)/regionCount)*regionCount+homeRegionIndex]
	if !candidate.isBusy.CompareAndSwap(false, true) {
		run(w.own)
		return
	}
	defer candidate.isBusy.Store(false)
	if candidate.regionIndex != w.regionIndex {
		if err := candidate.session.MoveTo(w.regionIndex); err != nil {
			w.recordResult(w.seriesIndex, &result{status: history.StatusRefused, err: err})
			return
		}
		candidate.regionIndex = w.regionIndex
	}
	run(candidate.user)
}

// prepareRead sets the keys of the next read to those of w.rows, with one allocation.
func (w *worker) prepareRead() {
	w.buffer, w.keyEnds, w.read.Answers = w.buffer[:0], w.keyEnds[:0], w.read.Answers[:0]
	for _, r := range w.rows {
		w.buffer = r.appendKey(w.buffer)
		w.keyEnds = append(w.keyEnds, len(w.buffer))
	}
	keys, start := string(w.buffer), 0
	for _, end := range w.keyEnds {
		w.read.Answers = append(w.read.Answers, history.Answer{Key: keys[start:end]})
		start = end
	}
}

// readAnswers lends the Go client the worker's memory, because garbage collections stall the generator.
func (w *worker) readAnswers(ctx context.Context, session Session) (measuredAt time.Time, err error) {
	w.read.Scope = history.ScopeTable
	if w.requestsSnapshot {
		if reader, hasSnapshots := session.(SnapshotReader); hasSnapshots {
			w.read.Scope, measuredAt, err = reader.ReadSnapshot(ctx, w.read.Answers)
			return measuredAt, err
		}
	}
	if client, isClient := session.(*clientSession); isClient {
		return client.readInto(ctx, &w.readBuffer, w.read.Answers)
	}
	return session.Read(ctx, w.read.Answers)
}

// sendRead performs and records w.read. The result has the worst status of its keys.
func (w *worker) sendRead(ctx context.Context, u user) result {
	w.read.Start = u.record.Begin()
	measuredAt, err := w.readAnswers(ctx, u.session)
	w.read.End, w.read.MeasuredAt = w.recorder.Now(), w.recorder.ConvertTime(measuredAt)
	u.record.RecordRead(&w.read)
	outcome := result{status: history.StatusFresh, keyCount: len(w.read.Answers), latency: w.read.End - w.scheduledAt, err: err}
	for i := range w.read.Answers {
		if answer := &w.read.Answers[i]; answer.IsAnswered() {
			outcome.status, outcome.maxAge = max(outcome.status, answer.Status), max(outcome.maxAge, answer.Age)
		} else {
			outcome.status = history.StatusRefused
		}
	}
	return outcome
}

// measureRead reads w.rows, counts the request in a series, and reports whether it was answered.
func (w *worker) measureRead(ctx context.Context, u user, seriesIndex int) bool {
	w.prepareRead()
	outcome := w.sendRead(ctx, u)
	outcome.endedAt, outcome.lastWriteAt = w.read.End, u.commitTimes[w.rows[0].table]
	w.recordResult(seriesIndex, &outcome)
	if outcome.status != history.StatusRefused {
		if client, isClient := u.session.(*clientSession); isClient && client.neededSecondRound {
			w.recordResult(w.collector.findSeries(SeriesSecondRound), &result{status: outcome.status, latency: outcome.latency})
		}
		return true
	}
	if w.options.OnRefusal != nil {
		w.options.OnRefusal(w.describeRefusal(outcome.err))
	}
	w.recordResult(w.collector.findSeries(classifyRefusal(w.read.Answers, outcome.err)), &result{status: outcome.status, latency: outcome.latency})
	return false
}

// describeRefusal takes the error of w.read.
func (w *worker) describeRefusal(err error) RefusedRead {
	read := RefusedRead{Duration: w.read.End - w.read.Start}
	byKey, hasKeyErrors := errors.AsType[*keyErrors](err)
	for i := range w.read.Answers {
		if w.read.Answers[i].IsAnswered() {
			continue
		}
		key := RefusedKey{Budget: w.options.Config.Paths[w.pathIndexes[w.rows[i].table]].Limits.Budget, Err: err}
		if hasKeyErrors {
			key.Err = byKey.all[i]
		}
		read.Keys = append(read.Keys, key)
	}
	return read
}

// classifyRefusal returns the series of a refused read. A key that was answered may have used a token.
func classifyRefusal(answers []history.Answer, err error) string {
	isAnswered := slices.ContainsFunc(answers, func(answer history.Answer) bool { return answer.IsAnswered() })
	if refusal, isRefusal := errors.AsType[*freshpath.RefusalError](err); isRefusal && !isAnswered && refusal.Code == freshpath.RefusalNoToken {
		return SeriesNoToken
	}
	return SeriesOtherRefusal
}

func (w *worker) resetWrite() {
	w.write, w.buffer = history.Write{Conditions: w.write.Conditions[:0], Mutations: w.write.Mutations[:0]}, w.buffer[:0]
}

// addMutation adds a write of value to r, or a delete if value is nil.
func (w *worker) addMutation(r row, value []byte) {
	w.write.Mutations = append(w.write.Mutations, history.Mutation{Key: r.formatKey(), Value: value, IsDelete: value == nil})
	if flag := &w.isWritten[w.options.Catalog.findOrdinal(r)]; !flag.Load() {
		flag.Store(true)
	}
}

// addNewValue adds a write of a generated value to r.
func (w *worker) addNewValue(r row) {
	start := len(w.buffer)
	w.buffer = w.appendValue(w.buffer, r)
	w.addMutation(r, w.buffer[start:])
}

// sendWrite performs and records w.write.
func (w *worker) sendWrite(ctx context.Context, u user) error {
	w.write.Start = u.record.Begin()
	err := u.session.Commit(ctx, &w.write)
	w.write.End = w.recorder.Now()
	u.record.RecordWrite(&w.write)
	return err
}

// measureWrite commits w.write, counts it in the worker's series, and reports whether it committed.
func (w *worker) measureWrite(ctx context.Context, u user) bool {
	err := w.sendWrite(ctx, u)
	outcome := result{status: history.StatusRefused, keyCount: len(w.write.Mutations), latency: w.write.End - w.scheduledAt, endedAt: w.write.End}
	switch w.write.Outcome {
	case history.OutcomeCommitted:
		outcome.status = history.StatusFresh
		if w.seriesIndex == w.collector.findSeries(SeriesWrite) {
			outcome.commitGap = w.measureCommitGap(w.write.End)
		}
	case history.OutcomeConflict:
		outcome.isConflict = true
	default:
		outcome.err = err
	}
	w.recordResult(w.seriesIndex, &outcome)
	return w.write.Outcome == history.OutcomeCommitted
}
