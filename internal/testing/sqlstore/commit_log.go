package sqlstore

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
)

const (
	reconnectDelay  = 50 * time.Millisecond
	confirmInterval = 500 * time.Millisecond
)

// commitLog gives the history checker the commit index of each write, which SQL does not return. It reads
// a slot of its own, so the checker does not depend on the connector that it judges. Each write emits a
// message with its ID and the index offset.
type commitLog struct {
	mutex sync.Mutex
	// indexes is by write ID, and writeIDs by index.
	indexes, writeIDs map[uint64]uint64
	changed           chan struct{}
	// acknowledgedIndex is on the standbys, so the slot may advance to its LSN.
	acknowledgedIndex atomic.Uint64
}

func (l *commitLog) startReader(url, slot string) (stop func()) {
	l.mutex.Lock()
	if l.indexes == nil {
		l.indexes, l.writeIDs, l.changed = map[uint64]uint64{}, map[uint64]uint64{}, make(chan struct{})
	}
	l.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var reader sync.WaitGroup
	reader.Go(func() {
		hosts, _ := postgres.ParseHosts(url) // The pool has accepted url.
		for i := 0; watch.Sleep(ctx, reconnectDelay); i++ {
			// A failure shows as a write whose index does not arrive.
			_ = l.readSlot(ctx, hosts[i%len(hosts)], slot)
		}
	})
	return func() {
		cancel()
		reader.Wait()
	}
}

func (l *commitLog) readSlot(ctx context.Context, host *pgx.ConnConfig, slot string) error {
	conn, err := postgres.ConnectForReplication(ctx, host)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	arguments := []string{"proto_version '1'", "messages 'true'", "publication_names '" + slot + "'"}
	if err := pglogrepl.StartReplication(ctx, conn, slot, 0, pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: arguments}); err != nil {
		return err
	}
	var writeID, offset uint64
	for confirmedAt := time.Now(); ; {
		received, err := conn.ReceiveMessage(ctx)
		if index := l.acknowledgedIndex.Load(); err == nil && offset != 0 && index > offset && time.Since(confirmedAt) > confirmInterval {
			confirmedAt = time.Now()
			err = pglogrepl.SendStandbyStatusUpdate(ctx, conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(index - offset)})
		}
		data, isData := received.(*pgproto3.CopyData)
		if err != nil || !isData {
			return err
		}
		record, err := pglogrepl.ParseXLogData(data.Data[1:])
		if err != nil || data.Data[0] != pglogrepl.XLogDataByteID {
			continue
		}
		parsed, err := pglogrepl.Parse(record.WALData)
		if err != nil {
			return err
		}
		switch message := parsed.(type) {
		case *pglogrepl.LogicalDecodingMessage:
			if message.Prefix == slot {
				if _, err := fmt.Sscan(string(message.Content), &writeID, &offset); err != nil {
					return err
				}
			}
		case *pglogrepl.CommitMessage:
			l.addCommit(writeID, offset+uint64(message.TransactionEndLSN))
			writeID = 0
		}
	}
}

func (l *commitLog) addCommit(writeID, index uint64) {
	if writeID == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.indexes[writeID], l.writeIDs[index] = index, writeID
	close(l.changed)
	l.changed = make(chan struct{})
}

// waitForEntry returns the value of key in l.indexes or l.writeIDs.
func (l *commitLog) waitForEntry(ctx context.Context, entries map[uint64]uint64, key uint64) (uint64, error) {
	for {
		l.mutex.Lock()
		value, changed := entries[key], l.changed
		l.mutex.Unlock()
		if value != 0 {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
