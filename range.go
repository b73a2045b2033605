package freshpath

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// Row is one row of a Page.
type Row struct {
	Key string
	// Value belongs to the caller.
	Value []byte
	// Version is as in Result.
	Version uint64
}

// Page holds exactly the rows that a part of a range had at AsOf. The fields from AsOf on are as in Result.
type Page struct {
	Rows []Row
	// NextCursor is empty on the last page. It works in any session, on any client of the cluster.
	NextCursor string
	AsOf       uint64
	Age, TTL   time.Duration
	MeasuredAt time.Time
	Degraded   bool
}

// RangeOption changes one GetRange. A ReadOption is one too.
type RangeOption interface {
	applyToRange(rangeOptions) rangeOptions
}

type rangeOptions struct {
	paging.Query
	read ReadOption
}

func (o ReadOption) applyToRange(options rangeOptions) rangeOptions {
	options.read = options.read.mergeWith(o)
	return options
}

type rangeOptionFunc func(rangeOptions) rangeOptions

func (f rangeOptionFunc) applyToRange(options rangeOptions) rangeOptions { return f(options) }

// WithLimit sets the most rows of the page, from 1 to 1,000. The default is 100.
func WithLimit(rowCount int) RangeOption {
	return rangeOptionFunc(func(options rangeOptions) rangeOptions {
		options.Limit = rowCount
		return options
	})
}

// WithCursor continues after the page whose NextCursor is cursor, at no earlier as-of. An empty one has no effect.
func WithCursor(cursor string) RangeOption {
	return rangeOptionFunc(func(options rangeOptions) rangeOptions {
		options.Cursor = client.ViewBytes(cursor)
		return options
	})
}

// WithReverse selects descending order.
func WithReverse() RangeOption {
	return rangeOptionFunc(func(options rangeOptions) rangeOptions {
		options.IsReverse = true
		return options
	})
}

// GetRange reads a page of the rows whose keys start with prefix, in byte order. The prefix must include a whole hash
// tag. For a view with order_by it is the key of a group, whose rows come in that order.
// A refusal is an error that matches ErrStale, and an invalid prefix, limit or cursor one that matches ErrInvalid.
func (s *Session) GetRange(ctx context.Context, prefix string, options ...RangeOption) (Page, error) {
	if s.client.onRead != nil {
		startedAt := time.Now()
		page, err := s.answerRange(ctx, prefix, options)
		label := Result{Age: page.Age, TTL: page.TTL, MeasuredAt: page.MeasuredAt, Degraded: page.Degraded}
		trace := ReadTrace{Operation: "range", StartedAt: startedAt, Err: err}
		if !s.client.reportRead(ctx, trace, []string{prefix}, []Result{label}) {
			return page, err
		}
	}
	return s.answerRange(ctx, prefix, options)
}

func (s *Session) answerRange(ctx context.Context, prefix string, options []RangeOption) (Page, error) {
	merged := rangeOptions{Query: paging.Query{Prefix: client.ViewBytes(prefix), Limit: lookup.DefaultPageRows}}
	for _, option := range options {
		merged = option.applyToRange(merged)
	}
	c := s.client
	if err := ctx.Err(); err != nil {
		return Page{}, err
	}
	defer c.openReads.EndRead()
	if refusal := c.admitRead([]string{prefix}); refusal != nil {
		return Page{}, refusal
	}
	c.router.SampleRead([]string{prefix})
	state := readStatePool.Get().(*readState)
	defer readStatePool.Put(state)
	state.ownsValues = false
	state.reset(merged.read, c.clock.Now())
	page, err := s.readPage(ctx, state, &merged.Query)
	if deadline := state.startedAt.Add(c.options.ReadTimeout); err != nil && c.refreshDefinitions(ctx, state, deadline) {
		state.reset(merged.read, state.startedAt)
		if state.batch.Timeout = deadline.Sub(c.clock.Now()); state.batch.Timeout > 0 {
			return s.readPage(ctx, state, &merged.Query)
		}
	}
	return page, err
}

// resolveRangeTable fails unless every cache of the cluster can read ranges.
func (c *Client) resolveRangeTable(ctx context.Context, prefix []byte) (*discovery.Table, error) {
	table, err := c.router.ResolveTable(ctx, prefix)
	if err != nil || table.HasRanges {
		return table, err
	}
	refreshErr := c.router.RefreshRoutes(ctx)
	if table, err = c.router.ResolveTable(ctx, prefix); err != nil || table.HasRanges {
		return table, err
	}
	return nil, cmp.Or(refreshErr, fmt.Errorf("%w: %w", ErrInvalid, lookup.ErrNoRanges))
}

func (s *Session) readPage(ctx context.Context, state *readState, query *paging.Query) (Page, error) {
	c := s.client
	table, err := c.resolveRangeTable(ctx, query.Prefix)
	if err != nil {
		return Page{}, err
	}
	described := paging.Table{ClusterID: c.router.GetClusterID(), Definition: table.Definition, IsOrdered: table.IsOrdered}
	keys := []string{string(described.AppendStoredPrefix(make([]byte, 0, 128), query.Prefix))}
	var cursorFloor freshness.CommitIndex
	if state.batch.Range, cursorFloor, err = described.ResolveQuery(query, client.ViewBytes(keys[0])); err != nil {
		return Page{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := s.prepareRead(ctx, state, keys, false); err != nil {
		return Page{}, err
	}
	// The routes can have been replaced since the prefix and the cursor were resolved.
	item := &state.batch.Items[0]
	state.tables[0], item.DefinitionID, item.Floor = table, table.DefinitionID, max(item.Floor, cursorFloor)
	if !c.hasReplicas() || !s.readReplicaPage(state, item) {
		c.router.ReadGroups(ctx, &state.batch, state.groups, false)
	}
	var results [1]Result
	keys[0] = string(query.Prefix)
	if err := cmp.Or(s.finishRead(ctx, state, keys, results[:]), results[0].Err); err != nil {
		return Page{}, err
	}
	return decodePage(&described, item, query.IsReverse, &results[0]), nil
}

// decodePage gives all keys one allocation.
func decodePage(table *paging.Table, item *lookup.Item, isReverse bool, result *Result) Page {
	encoded, keyPrefix := lookup.Page(result.Value), table.AppendKeyPrefix(make([]byte, 0, 128), item.Key)
	rowCount, keyBytes := 0, 0
	for row := range encoded.IterateRows {
		rowCount, keyBytes = rowCount+1, keyBytes+len(keyPrefix)+len(row.Suffix)
	}
	page := Page{
		Rows: make([]Row, 0, rowCount), AsOf: result.AsOf, Age: result.Age, TTL: result.TTL,
		MeasuredAt: result.MeasuredAt, Degraded: result.Degraded,
	}
	var keys strings.Builder
	keys.Grow(keyBytes)
	for row := range encoded.IterateRows {
		start := keys.Len()
		keys.Write(keyPrefix)
		keys.Write(row.Suffix)
		page.Rows = append(page.Rows, Row{Key: keys.String()[start:], Value: row.Value, Version: uint64(row.Version)})
		if len(page.Rows) == rowCount && encoded.HasMore() {
			page.NextCursor = string(table.AppendCursor(keyPrefix[:0], item.Key, isReverse, row.Suffix, item.AsOf))
		}
	}
	return page
}
