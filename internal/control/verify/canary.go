package verify

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	canaryInterval = 100 * time.Millisecond
	// canaryTimeout bounds one write, and the removal of the row.
	canaryTimeout = 5 * time.Second
)

// canaryStore writes one row. No write takes effect after one with a higher sequence number.
type canaryStore interface {
	WriteSequence(ctx context.Context, sequence uint64) error
	// RemoveRow also closes the store.
	RemoveRow(ctx context.Context) error
}

// canary is a row whose value counts its writes. Its ages are proven by acknowledgements alone, so they also cover the
// source's stream, and exist while no application writes.
type canary struct {
	key      string
	store    canaryStore
	sequence uint64
	// acknowledgements has sequence numbers as its indexes.
	acknowledgements timeline
}

// openCanary keeps the row of an earlier audit.
func (a *audit) openCanary() (*config.Table, error) {
	table := a.config.FindTable([]byte(a.CanaryTable))
	switch {
	case table == nil || table.View != nil:
		return nil, fmt.Errorf("--canary-table=%s must name a base table of the configuration", a.CanaryTable)
	case slices.ContainsFunc(a.config.Tables, func(other *config.Table) bool {
		return other != table && slices.Contains(other.BaseTables, table.Name)
	}):
		return nil, fmt.Errorf("--canary-table=%s is the input of a view: add a table for the canary alone", table.Name)
	case a.canary != nil:
		return table, nil
	}
	id := "verify" + rand.Text()
	if a.config.Postgres == nil {
		store := &embeddedCanary{key: table.Name + ":" + id}
		for _, cache := range a.caches {
			store.addresses = append(store.addresses, cache.RESPAddress)
		}
		a.canary = &canary{key: store.key, store: store}
		return table, nil
	} else if a.PostgresURL == "" {
		return nil, errors.New("--canary-table on a PostgreSQL source needs --postgres or " + postgres.URLVariable)
	}
	store, err := postgres.NewCanary(a.PostgresURL, a.config, table.Name, id)
	if err != nil {
		return nil, fmt.Errorf("--canary-table=%s: %w", table.Name, err)
	}
	a.canary = &canary{key: store.Key, store: store}
	return table, nil
}

func (a *audit) writeCanary(ctx context.Context) {
	for c := a.canary; watch.Sleep(ctx, canaryInterval); {
		// The end of ctx must not leave a write that could follow the removal.
		writeCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), canaryTimeout)
		c.sequence++
		err := c.store.WriteSequence(writeCtx, c.sequence)
		if cancel(); err != nil {
			a.recordSourceFailure(fmt.Errorf("write the canary key=%q: %w", c.key, err))
			continue
		}
		c.acknowledgements.recordCommit(c.sequence, a.clock.Now())
		a.countCanaryWrite()
	}
}

// removeRow does nothing if c is nil.
func (c *canary) removeRow(ctx context.Context, results *recorder) {
	if c == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), canaryTimeout)
	defer cancel()
	if err := c.store.RemoveRow(ctx); err != nil {
		results.recordSourceFailure(fmt.Errorf("remove the canary key=%q: %w", c.key, err))
	}
}

// readCanary reads from the caches of other shards too, which forward the key.
func (a *audit) readCanary(ctx context.Context, table *config.Table) {
	reads := cacheReads{isBusy: make([]atomic.Bool, len(a.caches))}
	defer reads.Wait()
	for watch.Sleep(ctx, canaryInterval) && a.waitForTokens(ctx, len(a.caches)) {
		for i, cache := range a.caches {
			reads.startRead(i, func() {
				a.callCache(ctx, table, cache, 1, func() error { return a.auditCanary(ctx, table, cache) })
			})
		}
	}
}

func (a *audit) auditCanary(ctx context.Context, table *config.Table, cache *cacheNode) error {
	answers, err := cache.readKeys(ctx, []string{a.canary.key})
	if err != nil {
		return err
	}
	result, checked := outcomeRefused, &answers[0]
	if !checked.isRefused() {
		// An absent row, like any value that the canary has not written, precedes the first write.
		sequence, _ := strconv.ParseUint(checked.Rows[0].Value, 10, 64)
		minAge, laterSequence := a.canary.acknowledgements.computeMinAge(sequence, checked.measuredAfter)
		a.recordAge(table, &checked.label, minAge)
		result = outcomeChecked
		evidence := fmt.Sprint("canary write ", laterSequence)
		if found := checkLabel(&checked.label, table.Path, minAge, evidence); found != nil {
			found.Key, found.AsOf = a.canary.key, checked.AsOf
			if !a.confirmViolations(ctx, table, cache, []*Violation{found}) {
				result = outcomeUndecided
			}
		}
	}
	a.countRows(table, cache.Name, result, 1)
	return nil
}

// embeddedCanary is the canaryStore of the embedded source.
type embeddedCanary struct {
	key       string
	addresses []string
	// client is nil until a dial has succeeded.
	client *freshpath.Client
}

// WriteSequence implements canaryStore.
func (c *embeddedCanary) WriteSequence(ctx context.Context, sequence uint64) (err error) {
	if c.client == nil {
		options := freshpath.Options{Addresses: c.addresses, TLSConfig: security.GetAccess(ctx).TLSConfig}
		if c.client, err = freshpath.Dial(ctx, options); err != nil {
			return err
		}
	}
	_, err = c.client.NewSession().Commit(ctx, freshpath.Set(c.key, strconv.AppendUint(nil, sequence, 10)))
	return err
}

// RemoveRow implements canaryStore.
func (c *embeddedCanary) RemoveRow(ctx context.Context) error {
	if c.client == nil {
		return nil
	}
	_, err := c.client.NewSession().Commit(ctx, freshpath.Delete(c.key))
	return errors.Join(err, c.client.Close())
}
