package history

import (
	"bytes"
	"errors"
	"fmt"
	"go/build"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPackageImportsNothingFromTheProduct(t *testing.T) {
	parsed, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	require.NotEmpty(t, parsed.Imports)
	for _, path := range parsed.Imports {
		host, _, _ := strings.Cut(path, "/")
		require.True(t, !strings.Contains(host, ".") || path == "github.com/anishathalye/porcupine", "import=%s", path)
	}
}

func TestDamagedHistoryIsAnError(t *testing.T) {
	s := newValidScript(t)
	s.sampleCounter("a", 0, time.Second, 1, 2)
	s.finish()
	content := s.buffer.Bytes()
	for position := range content {
		_, err := Check(t.Context(), lenientOptions, bytes.NewReader(content[:position]))
		require.ErrorIs(t, err, ErrMalformed, "length=%d", position)
		damaged := bytes.Clone(content)
		damaged[position] ^= 0x80
		_, err = Check(t.Context(), lenientOptions, bytes.NewReader(damaged))
		require.ErrorIs(t, err, ErrMalformed, "position=%d", position)
	}
}

func TestOverlappingSessionOperationsAreAnError(t *testing.T) {
	s := newValidScript(t)
	s.read()
	s.now -= time.Millisecond
	s.read()
	_, err := Check(t.Context(), lenientOptions, s.finish())
	require.ErrorContains(t, err, "overlapping operations")
}

func TestRecorderReportsUnknownTable(t *testing.T) {
	s := newScript(t)
	s.read(newAnswer("cart:1", "", 0, 1))
	require.ErrorContains(t, s.recorder.Close(), `key="cart:1"`)
}

// FuzzCheck wraps its payloads in valid blocks, so that it gets past the checksums.
func FuzzCheck(f *testing.F) {
	s := newValidScript(f)
	s.write(Write{Conditions: []Condition{{priceKey, 20}}, Mutations: []Mutation{setKey("order:{s1}:u1:o1", `{"sku":"a"}`), deleteKey(stockKey)}})
	s.sampleCounter("a", 0, time.Second, 1, 2)
	lanes := &s.recorder.lanes
	f.Add(bytes.Clone(lanes[0].sessions), append(bytes.Clone(lanes[0].writes), lanes[1].writes...), bytes.Clone(s.recorder.samples))
	s.finish()
	f.Add(s.buffer.Bytes(), []byte{}, []byte{})
	f.Fuzz(func(t *testing.T, sessions, writes, samples []byte) {
		s := newScript(t)
		s.recorder.lanes[0].sessions, s.recorder.lanes[0].writes, s.recorder.samples = sessions, writes, samples
		for _, input := range []Input{s.finish(), bytes.NewReader(sessions)} {
			if report, err := Check(t.Context(), lenientOptions, input); !errors.Is(err, ErrMalformed) {
				require.NoError(t, err)
				require.Contains(t, report.String(), "verdict")
			}
		}
	})
}

const benchmarkKeyCount = 100_000

func recordBenchmarkReads(recorder *Recorder, answers []Answer, readCount int) {
	sessions := make([]Session, 1000)
	for i := range sessions {
		sessions[i] = recorder.NewSession()
	}
	for i := range readCount {
		session, first := sessions[i%len(sessions)], i*7919%(len(answers)-10)
		start := session.Begin()
		session.RecordRead(&Read{Start: start, End: start, Answers: answers[first : first+10]})
	}
}

func listBenchmarkAnswers() (answers []Answer) {
	for i := range benchmarkKeyCount {
		answers = append(answers, newAnswer(fmt.Sprintf("price:{s12}:sku%d", i), fmt.Sprintf(`{"cents":199,"id":"%013d"}`, i), 1, 1))
	}
	return answers
}

// BenchmarkRecordRead measures one request of 10 keys.
func BenchmarkRecordRead(b *testing.B) {
	recorder, err := NewRecorder(io.Discard, testHeader)
	require.NoError(b, err)
	answers := listBenchmarkAnswers()
	b.ReportAllocs()
	b.ResetTimer()
	recordBenchmarkReads(recorder, answers, b.N)
}

func BenchmarkCheck(b *testing.B) {
	const readCount = 1_000_000
	s, answers := newScript(b), listBenchmarkAnswers()
	write := Write{Outcome: OutcomeCommitted, Index: 1, Start: s.session.Begin()}
	write.End = write.Start
	for _, a := range answers {
		write.Mutations = append(write.Mutations, Mutation{Key: a.Key, Value: a.Value})
	}
	s.session.RecordWrite(&write)
	recordBenchmarkReads(s.recorder, answers, readCount)
	input := s.finish()
	for b.Loop() {
		report, err := Check(b.Context(), lenientOptions, input)
		require.NoError(b, err)
		require.NoError(b, report.Err())
	}
	b.ReportMetric(10*readCount*float64(b.N)/b.Elapsed().Seconds(), "keys/s")
}
