package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"time"
)

// The defaults of Options.
const (
	DefaultMinAnswerCount  = 1000
	DefaultMaxReadDuration = 10 * time.Second
	// DefaultReturnDelay suits real time on a busy machine. It applies only where it is passed.
	DefaultReturnDelay = 100 * time.Millisecond
)

// minAnsweredShare is the share of a path's keys below which its refusals make a history meaningless.
const minAnsweredShare = 0.01

// Options tune Check. The zero value is the strictest on time, and suits virtual time.
type Options struct {
	// ClockUncertainty bounds the difference between the clocks of any two merged histories.
	ClockUncertainty time.Duration
	// ReturnDelay bounds the time from a client's last age check to the recorded end of its read, in
	// which the scheduler can suspend the caller. If it is zero, ages are checked at the end. Otherwise
	// they are checked at Read.MeasuredAt, and one read in 10,000 may take longer and have exceeded its budget at
	// its end, or its label ReturnDelay before that; without MeasuredAt they are checked ReturnDelay before the end, and never before the start.
	ReturnDelay time.Duration
	// MaxReadDuration is the time after which a read counts as unanswered. Zero means the default.
	MaxReadDuration time.Duration
	// MinAnswerCount is the least number of verified answers. Zero means the default.
	MinAnswerCount int64
	// AllowsNoReadBack accepts a history in which not every written key was read back.
	AllowsNoReadBack bool
	// AllowsNoSamples accepts a history without samples, on which P5 cannot be checked.
	AllowsNoSamples bool
}

type checker struct {
	options Options
	header  *Header
	files   []*file
	report  reportBuilder
	order   *commitOrder
	state   *stateIndex
	// knownFrom is that of stateIndex.
	knownFrom uint64
}

// Check verifies the promises on the union of inputs, which must include every writer of the keys
// that they read. The error is for an unreadable history; Report.Err is the verdict.
func Check(ctx context.Context, options Options, inputs ...Input) (*Report, error) {
	return checkHistories(ctx, options, inputs, nil)
}

// CheckWithPeers verifies the reads and writes of one generator's history against the writes of all
// generators. Together, the reports of all generators cover the run: see MergeReports.
func CheckWithPeers(ctx context.Context, options Options, input Input, peers []Peer) (*Report, error) {
	return checkHistories(ctx, options, []Input{input}, peers)
}

func checkHistories(ctx context.Context, options Options, inputs []Input, peers []Peer) (*Report, error) {
	options.MaxReadDuration = cmp.Or(options.MaxReadDuration, DefaultMaxReadDuration)
	options.MinAnswerCount = cmp.Or(options.MinAnswerCount, DefaultMinAnswerCount)
	files, err := openFiles(inputs)
	if err != nil {
		return nil, err
	}
	c := &checker{options: options, header: &files[0].header, files: files, knownFrom: noIndex}
	c.report.Options, c.report.MaxEscalationRate = options, c.header.MaxEscalationRate
	peerLogs, err := c.readPeerLogs(ctx, peers)
	if err != nil {
		return nil, err
	}
	var transactions []*transaction
	for _, f := range files {
		fileTransactions, err := f.readTransactions(ctx)
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, fileTransactions...)
		c.declareKnownState(f.footer.KnownStateIndex)
		if err := c.checkEscalations(f, peerLogs); err != nil {
			return nil, err
		}
		if count := f.footer.UnfinishedCount; count > 0 {
			c.report.addViolation(RuleExplicit, "%d requests ended with neither an answer nor an error", count)
		}
	}
	marks := [][]commitMark{listCommitMarks(transactions)}
	for _, peer := range peerLogs {
		transactions, marks = append(transactions, peer.transactions...), append(marks, peer.marks)
	}
	c.order = newCommitOrder(slices.Concat(marks...), options.ClockUncertainty)
	if err := c.resolveUnknownWrites(ctx, transactions); err != nil {
		return nil, err
	}
	if c.state, err = c.buildStateIndex(ctx, transactions); err != nil {
		return nil, err
	}
	c.checkWrites(transactions)
	if err := errors.Join(c.checkLinearizability(ctx, transactions), c.checkReads(ctx)); err != nil {
		return nil, err
	}
	c.checkReturnDelays()
	c.checkUnchangedCards()
	c.checkCoverage()
	return &c.report.Report, nil
}

func openFiles(inputs []Input) ([]*file, error) {
	if len(inputs) == 0 {
		return nil, errors.New("no history to check")
	}
	files := make([]*file, len(inputs))
	for i, input := range inputs {
		var err error
		if files[i], err = openFile(input); err != nil {
			return nil, fmt.Errorf("history %d of %d: %w", i+1, len(inputs), err)
		}
		if !hasSamePromises(files[i].header, files[0].header) {
			return nil, fmt.Errorf("history %d was recorded under another configuration than history 1", i+1)
		}
	}
	origin := slices.MinFunc(files, func(a, b *file) int { return a.header.Origin.Compare(b.header.Origin) }).header.Origin
	for _, f := range files {
		if f.offset = f.header.Origin.Sub(origin); f.offset > maxRunDuration {
			return nil, fmt.Errorf("%w: origin=%v is too far from origin=%v", ErrMalformed, f.header.Origin, origin)
		}
	}
	return files, nil
}

func hasSamePromises(a, b Header) bool {
	a.Origin = b.Origin
	return reflect.DeepEqual(a, b)
}

// forEachLane calls run in parallel for every lane of every file.
func (c *checker) forEachLane(ctx context.Context, run func(f *file, laneIndex int) error) error {
	return runParallel(ctx, len(c.files)*laneCount, func(taskIndex int) error {
		return run(c.files[taskIndex/laneCount], taskIndex%laneCount)
	})
}

func (c *checker) checkCoverage() {
	report := &c.report
	report.WrittenKeyCount, report.ReadBackKeyCount = c.state.countReadBacks()
	if report.VerifiedCount < c.options.MinAnswerCount {
		report.addViolation(RuleCoverage, "too few verified answers: count=%d minimum=%d", report.VerifiedCount, c.options.MinAnswerCount)
	}
	if report.CommittedCount == 0 {
		report.addViolation(RuleCoverage, "no write was acknowledged, so no answer could be stale")
	}
	for _, path := range report.Paths {
		answerCount := path.FreshCount + path.DegradedCount
		if float64(answerCount) < minAnsweredShare*float64(answerCount+path.RefusedCount) {
			report.addViolation(RuleCoverage, "too few answers: path=%s answered=%d refused=%d", path.Name, answerCount, path.RefusedCount)
		}
	}
	if report.ReadBackKeyCount < report.WrittenKeyCount && !c.options.AllowsNoReadBack {
		report.addViolation(RuleCoverage, "only %d of %d written keys were read back", report.ReadBackKeyCount, report.WrittenKeyCount)
	}
	if report.SampleCount == 0 && !c.options.AllowsNoSamples {
		report.addViolation(RuleCoverage, "no sample of the sources' escalation counters, so P5 is not checked")
	}
}

// CheckFiles is Check for the histories in the named files.
func CheckFiles(ctx context.Context, options Options, names ...string) (*Report, error) {
	var inputs []Input
	for _, name := range names {
		opened, err := os.Open(name)
		if err != nil {
			return nil, err
		}
		defer func() { _ = opened.Close() }()
		info, err := opened.Stat()
		if err != nil {
			return nil, err
		}
		inputs = append(inputs, io.NewSectionReader(opened, 0, info.Size()))
	}
	return Check(ctx, options, inputs...)
}
