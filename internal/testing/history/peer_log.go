package history

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// marksPerBlock keeps a blockCommits near flushBytes.
const marksPerBlock = 8192

// Logs are the two extracts of a history that other generators check against. Both have its samples.
type Logs struct {
	// Writes has every write. It is for the generators that read or write the same keys.
	Writes []byte
	// Commits has only the index and times of each acknowledged write. It is for all the others.
	Commits []byte
}

// ExtractLogs returns the Logs of a complete history.
func ExtractLogs(ctx context.Context, input Input) (Logs, error) {
	f, err := openFile(input)
	if err != nil {
		return Logs{}, err
	}
	transactions, err := f.readTransactions(ctx)
	if err != nil {
		return Logs{}, err
	}
	writes, writesErr := f.buildLog(func(w *blockWriter) { f.copyBlocks(w, blockWrites, f.writeBlocks) })
	commits, commitsErr := f.buildLog(func(w *blockWriter) {
		for marks := range slices.Chunk(listCommitMarks(transactions), marksPerBlock) {
			var payload []byte
			for _, mark := range marks {
				payload = appendInterval(binary.AppendUvarint(payload, mark.index), mark.start, mark.end)
			}
			w.writeBlock(blockCommits, 0, payload)
		}
	})
	return Logs{Writes: writes, Commits: commits}, errors.Join(writesErr, commitsErr)
}

func (f *file) buildLog(writeContent func(*blockWriter)) ([]byte, error) {
	var log bytes.Buffer
	w := newBlockWriter(&log, f.header)
	writeContent(&w)
	f.copyBlocks(&w, blockSamples, f.sampleBlocks)
	w.footer.KnownStateIndex = f.footer.KnownStateIndex
	w.writeJSONBlock(blockFooter, w.footer)
	return log.Bytes(), w.err
}

func (f *file) copyBlocks(w *blockWriter, kind blockKind, blocks []block) {
	var payload []byte
	for i := 0; i < len(blocks) && w.err == nil; i++ {
		payload, w.err = f.readPayload(blocks[i], payload)
		w.writeBlock(kind, 0, payload)
	}
}

// Peer is another generator of the same run.
type Peer struct {
	Name string
	// Log is one of the peer's Logs.
	Log    Input
	Probes []ClockProbe
}

// peerLog is a Peer's log on the local clock. Each operation starts at the earliest and ends at the
// latest local time that the probes allow, so no order that the checker derives can be false.
type peerLog struct {
	transactions    []*transaction
	marks           []commitMark
	samples         map[string][]Sample
	knownStateIndex *uint64
	uncertainty     Uncertainty
}

func (c *checker) readPeerLogs(ctx context.Context, peers []Peer) ([]peerLog, error) {
	logs := make([]peerLog, len(peers))
	err := runParallel(ctx, len(peers), func(i int) error {
		clock, err := newPeerClock(peers[i].Probes)
		if err == nil {
			err = logs[i].decode(ctx, peers[i].Log, c.header)
		}
		if err != nil {
			return fmt.Errorf("generator %s: %w", peers[i].Name, err)
		}
		logs[i].convertTimes(clock)
		return nil
	})
	for _, log := range logs {
		c.report.PeerClocks.add(log.uncertainty)
		c.declareKnownState(log.knownStateIndex)
	}
	return logs, err
}

func (l *peerLog) decode(ctx context.Context, input Input, header *Header) error {
	f, err := openFile(input)
	if err != nil {
		return err
	}
	if !hasSamePromises(f.header, *header) {
		return errors.New("its log was recorded under another configuration")
	}
	l.knownStateIndex = f.footer.KnownStateIndex
	if l.transactions, err = f.readTransactions(ctx); err != nil {
		return err
	}
	for _, b := range f.commitBlocks {
		_, err := f.decodeBlock(b, nil, func(d *decoder) {
			mark := commitMark{index: d.readUvarint()}
			mark.start, mark.end = d.readInterval(0)
			l.marks = append(l.marks, mark)
		})
		if err != nil {
			return err
		}
	}
	l.samples, err = f.readSamples()
	return err
}

func (l *peerLog) convertTimes(clock peerClock) {
	convertInterval := func(start, end *time.Duration) {
		*start, _ = clock.findBounds(*start)
		earliest, latest := clock.findBounds(*end)
		*end = latest
		l.uncertainty.add(Uncertainty{latest - earliest, (latest - earliest).Seconds(), 1})
	}
	for i := range l.marks {
		convertInterval(&l.marks[i].start, &l.marks[i].end)
	}
	for _, t := range l.transactions {
		t.isFromPeer = true
		convertInterval(&t.start, &t.end)
	}
	l.marks = append(l.marks, listCommitMarks(l.transactions)...)
	for _, samples := range l.samples {
		for i := range samples {
			convertInterval(&samples[i].Start, &samples[i].End)
		}
	}
}
