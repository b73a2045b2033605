package history

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	priceKey = "price:{s1}:sku1"
	stockKey = "stock:{s1}:sku1"
)

var testHeader = Header{
	MaxEscalationRate: 100,
	Paths: []Path{
		{Name: "prices", Budget: 5 * time.Second},
		{Name: "stock_levels", Budget: 30 * time.Second, MaxStale: time.Hour},
		{Name: "order_status", Budget: 2 * time.Second},
		{Name: "aggregates", Budget: 10 * time.Minute},
	},
	Tables: []Table{
		{Name: "price", Path: "prices"},
		{Name: "stock", Path: "stock_levels"},
		{Name: "order", Path: "order_status"},
		{Name: "card", Path: "prices", Inputs: []string{"price", "stock"}, IsDefaultView: true},
		{Name: "open_orders", Path: "aggregates", Inputs: []string{"order"}, IsDefaultView: true},
		{Name: "aisle_stock", Path: "aggregates", Inputs: []string{"stock"}, IsDefaultView: true},
		{Name: "sku_sales", Path: "aggregates", Inputs: []string{"order"}, IsDefaultView: true},
		{Name: "best_sellers", Path: "aggregates", Inputs: []string{"order"}, IsDefaultView: true},
	},
}

// lenientOptions turn off the coverage rules that a short script cannot meet.
var lenientOptions = Options{MinAnswerCount: 1, AllowsNoReadBack: true, AllowsNoSamples: true}

// script records operations at times that the test chooses. Each takes one millisecond.
type script struct {
	t        require.TestingT
	buffer   bytes.Buffer
	recorder *Recorder
	// session is that of the next operation.
	session Session
	now     time.Duration
}

func newScript(t require.TestingT) *script {
	s := &script{t: t}
	var err error
	s.recorder, err = NewRecorder(&s.buffer, testHeader)
	require.NoError(t, err)
	s.switchSession()
	return s
}

// newValidScript has two versions, 10 and 20, of a price and a stock, acknowledged by 2 ms.
func newValidScript(t require.TestingT) *script {
	s := newScript(t)
	s.recorder.DeclareKnownState(0)
	s.commit(10, setKey(priceKey, "1"), setKey(stockKey, "1"))
	s.commit(20, setKey(priceKey, "2"), setKey(stockKey, "2"))
	s.read(newAnswer(priceKey, "2", 20, 20))
	s.switchSession()
	return s
}

func (s *script) switchSession() { s.session = s.recorder.NewSession() }

func (s *script) beginOperation() (start, end time.Duration) {
	s.session.Begin()
	s.now += time.Millisecond
	return s.now - time.Millisecond + 1, s.now
}

func (s *script) write(write Write) {
	write.Start, write.End = s.beginOperation()
	s.session.RecordWrite(&write)
}

func (s *script) commit(index uint64, mutations ...Mutation) {
	s.write(Write{Mutations: mutations, Outcome: OutcomeCommitted, Index: index})
}

func (s *script) recordRead(read Read) {
	read.Start, read.End = s.beginOperation()
	s.session.RecordRead(&read)
}

func (s *script) read(answers ...Answer)     { s.recordRead(Read{Answers: answers}) }
func (s *script) readBack(answers ...Answer) { s.recordRead(Read{Answers: answers, IsReadBack: true}) }

// sampleCounter records counts at equal steps of time from start.
func (s *script) sampleCounter(node string, start, step time.Duration, counts ...uint64) {
	for i, count := range counts {
		moment := start + time.Duration(i)*step
		s.recorder.RecordSample(Sample{Node: node, Start: moment, End: moment + time.Millisecond, Count: count})
	}
}

func (s *script) finish() *bytes.Reader {
	require.NoError(s.t, s.recorder.Close())
	return bytes.NewReader(s.buffer.Bytes())
}

func setKey(key, value string) Mutation { return Mutation{Key: key, Value: []byte(value)} }
func deleteKey(key string) Mutation     { return Mutation{Key: key, IsDelete: true} }

// newAnswer returns a fresh answer, one second old. Version 0 makes it an absence.
func newAnswer(key, value string, version, asOf uint64) Answer {
	return Answer{Key: key, Status: StatusFresh, Found: version != 0, Value: []byte(value), Version: version, AsOf: asOf, Age: time.Second}
}

func relabel(a Answer, status Status, age time.Duration) Answer {
	a.Status, a.Age = status, age
	return a
}

func checkInputs(t *testing.T, options Options, inputs ...Input) *Report {
	t.Helper()
	report, err := Check(t.Context(), options, inputs...)
	require.NoError(t, err)
	return report
}

func requireOnlyViolation(t *testing.T, report *Report, expected Rule, text string) {
	t.Helper()
	require.ErrorIs(t, report.Err(), ErrRejected)
	require.Contains(t, report.String(), text)
	require.Contains(t, report.String(), "verdict: FAIL")
	for rule, violations := range report.Violations {
		require.Equal(t, Rule(rule) == expected, violations.Count > 0, "rule=%v\n%v", Rule(rule), report)
	}
}
