package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const redisTimeout = 3 * time.Second

// newRedisClients returns a stock client for each cache, in that cache's region.
func (c *cluster) newRedisClients() (clients []*redis.Client) {
	for _, m := range c.listRole(topology.RoleCache) {
		host := c.network.NewHost(clientPrefix + m.node.Region)
		clients = append(clients, redis.NewClient(&redis.Options{
			Addr: m.node.RESPAddress, Protocol: 2, DisableIdentity: true, PoolSize: 1000, ContextTimeoutEnabled: true,
			// go-redis cannot probe a simulated socket, so it would keep the dead ones in its pool.
			ConnMaxIdleTime: time.Second,
			MaxRetries:      1, DialerRetries: 1, ReadBufferSize: 4 << 10, WriteBufferSize: 4 << 10,
			Dialer: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) },
		}))
	}
	return clients
}

// redisSession reads with FMGET or MGET, each time from any cache, and commits through the Go client.
type redisSession struct {
	workload.Session
	config  *config.Config
	clients []*redis.Client
	floors  map[*config.Path]uint64
}

func (s *redisSession) findTable(key string) *config.Table {
	table, _ := s.config.ResolveKey([]byte(key)) // The workload uses only configured tables.
	return table
}

func (s *redisSession) Commit(ctx context.Context, write *history.Write) error {
	err := s.Session.Commit(ctx, write)
	for i := 0; err == nil && i < len(write.Mutations); i++ {
		for _, path := range s.findTable(write.Mutations[i].Key).AffectedPaths {
			s.floors[path] = max(s.floors[path], write.Index)
		}
	}
	return err
}

func (s *redisSession) sendCommand(ctx context.Context, command []any) ([]any, error) {
	ctx, cancel := context.WithTimeout(ctx, redisTimeout)
	defer cancel()
	return s.clients[rand.IntN(len(s.clients))].Do(ctx, command...).Slice()
}

func (s *redisSession) Read(ctx context.Context, answers []history.Answer) (time.Time, error) {
	return time.Time{}, s.readResults(ctx, answers)
}

// ReadSnapshot uses MGET for half of the batches that have no view.
func (s *redisSession) ReadSnapshot(ctx context.Context, answers []history.Answer) (history.Scope, time.Time, error) {
	if rand.IntN(2) == 0 || slices.ContainsFunc(answers, func(answer history.Answer) bool { return s.findTable(answer.Key).View != nil }) {
		return history.ScopeBatch, time.Time{}, s.readResults(ctx, answers, "SNAPSHOT")
	}
	command := []any{"MGET"}
	for i := range answers {
		command, answers[i].Status = append(command, answers[i].Key), history.StatusRefused
	}
	values, err := s.sendCommand(ctx, command)
	for i := range values {
		value, isFound := values[i].(string)
		answers[i].Status, answers[i].Found, answers[i].Value = history.StatusFresh, isFound, []byte(value)
	}
	return history.ScopeValues, time.Time{}, err
}

func (s *redisSession) readResults(ctx context.Context, answers []history.Answer, options ...any) error {
	command := []any{"FMGET", len(answers)}
	for i := range answers {
		command, answers[i].Status = append(command, answers[i].Key), history.StatusRefused
	}
	for _, path := range s.config.Paths {
		command = append(command, "FLOOR", path.Name, s.floors[path])
	}
	sentAt := time.Now()
	results, err := s.sendCommand(ctx, append(command, options...))
	for i, result := range results {
		fields, answer := result.([]any), &answers[i]
		if refusal := s.acceptLabel(answer, fields, sentAt); refusal != nil {
			err = refusal
			continue
		}
		value, isFound := fields[1].(string)
		answer.Found, answer.Value, answer.Version = isFound, []byte(value), uint64(fields[2].(int64))
	}
	return err
}

// acceptLabel sets the status, as-of and age of answer from the fields of a result or a page, or returns its refusal.
// It adds the round trip to the age, as a careful caller does, and refuses what has expired by then.
func (s *redisSession) acceptLabel(answer *history.Answer, fields []any, sentAt time.Time) error {
	ageMilliseconds := fields[4].(int64)
	path, age := s.findTable(answer.Key).Path, time.Duration(ageMilliseconds)*time.Millisecond+time.Since(sentAt)
	switch {
	case fields[0] == "fresh" && age <= path.Limits.Budget:
		answer.Status = history.StatusFresh
	case fields[0] == "degraded" && age <= path.Limits.MaxStale:
		answer.Status = history.StatusDegraded
	default:
		return fmt.Errorf("key=%s: status=%v age=%v: %.100v", answer.Key, fields[0], age, fields[1])
	}
	answer.AsOf, answer.Age = uint64(fields[3].(int64)), age
	s.floors[path] = max(s.floors[path], answer.AsOf)
	return nil
}

// ReadPage uses FRANGE.
func (s *redisSession) ReadPage(ctx context.Context, query *history.Page, cursor string) (page freshpath.Page, _ error) {
	command := []any{"FRANGE", query.Prefix, "LIMIT", query.Limit, "CURSOR", cursor}
	if query.IsReverse {
		command = append(command, "REVERSE")
	}
	sentAt, label := time.Now(), history.Answer{Key: query.Prefix}
	fields, err := s.sendCommand(ctx, append(command, "AFTER", s.floors[s.findTable(query.Prefix).Path]))
	if err == nil {
		err = s.acceptLabel(&label, fields, sentAt)
	}
	if err != nil {
		return page, err
	}
	page = freshpath.Page{AsOf: label.AsOf, Age: label.Age, Degraded: label.Status == history.StatusDegraded}
	page.NextCursor, _ = fields[2].(string)
	for _, element := range fields[1].([]any) {
		row := element.([]any)
		page.Rows = append(page.Rows,
			freshpath.Row{Key: row[0].(string), Value: []byte(row[1].(string)), Version: uint64(row[2].(int64))})
	}
	return page, nil
}
