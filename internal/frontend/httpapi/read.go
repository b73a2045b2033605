package httpapi

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// The headers of a key's metadata, in canonical form.
const (
	headerStatus  = "Freshpath-Status"
	headerVersion = "Freshpath-Version"
	headerAsOf    = "Freshpath-As-Of"
	headerAge     = "Freshpath-Age-Ms"
	headerTTL     = "Freshpath-Ttl-Ms"
)

func (a *api) serveGet(c *connection, key, query []byte) error {
	cfg := a.env.Config.Load()
	read := a.newBatchRead(cfg)
	defer read.release()
	batch := &read.batch
	table, err := cfg.ResolveKey(key)
	if err != nil {
		return err
	}
	if err := c.principal.CheckRead(table); err != nil {
		return err
	}
	batch.AddKey(key, 0)
	batch.Items[0].DefinitionID = table.ComputeDefinitionID()
	if err := parseReadParameters(string(query), batch); err != nil {
		return err
	}
	a.readBatch(c, batch)

	answer, now := &batch.Items[0].Answer, a.env.Clock.Now()
	if answer.State == lookup.StateInvalid {
		return errors.New(answer.Reason)
	}
	status, age := answer.Classify(now, batch.Reserve)
	a.countKeys(table.Path, status, 1)
	c.addHeader(headerStatus, status.String())
	if status == freshness.StatusRefused {
		a.countAgedAnswer(table.Path, answer)
		message := answer.DescribeRefusal(age)
		if !strings.Contains(message, " path=") {
			message += " path=" + table.Path.Name
		}
		return newRefusal(answer.GetRefusalCode(), message)
	}
	// A changed definition can give a view row another value at the same version, so it has no validator.
	isTagged := answer.Found && table.View == nil
	c.addMetadata(answer, age)
	var entityTag string
	if isTagged {
		entityTag = a.formatEntityTag(answer.Version)
		c.addHeader("Etag", entityTag)
	}
	seconds := computeCacheSeconds(answer.Limits, age, batch.Reserve)
	// After a 304 without a lifetime, nginx serves its stored reply for that reply's whole lifetime again.
	hasLifetime := status == freshness.StatusFresh && seconds > 0
	// s-maxage would let a shared cache serve a reply that needed a credential to anyone (RFC 9111, section 3.5).
	if hasLifetime && c.principal == nil {
		// A private cache behind a shared one that ignores Age would start the lifetime again, so it gets none.
		// Varnish ignores must-revalidate, and serves an expired reply for a grace period unless that is set to zero.
		c.addNumberHeader("Cache-Control", "max-age=0, s-maxage=", seconds, ", must-revalidate, stale-while-revalidate=0, stale-if-error=0")
	} else {
		c.addHeader("Cache-Control", "no-store")
	}
	expiresAt := delivery.ComputeExpiry(now, status, age, answer.Limits, batch.Reserve)
	switch {
	case !answer.Found:
		c.writeExpiringReply(http.StatusNotFound, nil, expiresAt)
	case isTagged && hasLifetime && hasEntityTag(c.getHeader("If-None-Match"), entityTag):
		c.writeExpiringReply(http.StatusNotModified, nil, expiresAt)
	default:
		c.addContentType("application/octet-stream")
		c.writeExpiringReply(http.StatusOK, answer.Value, expiresAt)
	}
	return nil
}

func parseReadParameters(rawQuery string, batch *lookup.Batch) error {
	if rawQuery == "" {
		return nil
	}
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return fmt.Errorf("invalid query: %w", err)
	}
	for name, values := range parameters {
		value, err := strconv.ParseUint(values[0], 10, 63)
		switch {
		case name != "after" && name != "budget_ms":
			return fmt.Errorf("unknown parameter %.40q: expected after or budget_ms; write a ? in a key as %%3F", name)
		case err != nil || len(values) > 1:
			return fmt.Errorf("%s=%.40q: expected one integer from 0 to %d", name, strings.Join(values, ","), math.MaxInt64)
		case name == "after":
			batch.Items[0].Floor = freshness.CommitIndex(value)
		default:
			if batch.Budget, err = convertBudget(value); err != nil {
				return err
			}
		}
	}
	return nil
}

func convertBudget(milliseconds uint64) (time.Duration, error) {
	if milliseconds == 0 {
		return 0, fmt.Errorf("budget_ms=%d: expected a positive integer", milliseconds)
	}
	return time.Duration(min(milliseconds, math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond, nil
}

// readBatch answers batch. A snapshot with an answer that aged while other keys were fetched is looked up
// again as a whole.
func (a *api) readBatch(c *connection, batch *lookup.Batch) {
	if a.reader.ReadResident(batch) {
		return
	}
	startedAt := a.env.Clock.Now()
	c.flushOutput()
	a.reader.ReadPending(c.ctx, batch)
	now := a.env.Clock.Now()
	var agedGroups []uint16
	for i := range batch.Items {
		item := &batch.Items[i]
		firstStatus, _ := item.Classify(startedAt, batch.Reserve)
		if status, _ := item.Classify(now, batch.Reserve); status != firstStatus && !slices.Contains(agedGroups, item.Group) {
			agedGroups = append(agedGroups, item.Group)
			a.repeatGroup(batch, item.Group)
		}
	}
}

// repeatGroup replaces the answers of group, if all of its keys are resident.
func (a *api) repeatGroup(batch *lookup.Batch, group uint16) {
	repeated := lookup.Batch{RequestHeader: lookup.RequestHeader{
		Budget: batch.Budget, Reserve: batch.Reserve, Scope: batch.Scope,
	}}
	repeated.Arena.Memory.Budget = batch.Arena.Memory.Budget
	defer repeated.Arena.ReleaseValues()
	var targets []*lookup.Item
	for i := range batch.Items {
		if item := &batch.Items[i]; item.Group == group && item.State == lookup.StateAnswered {
			repeated.AddRepeatedKey(item, item.Floor)
			targets = append(targets, item)
		}
	}
	a.reader.ReadResident(&repeated)
	if !slices.ContainsFunc(repeated.Items, func(item lookup.Item) bool { return item.State != lookup.StateAnswered }) {
		for i, target := range targets {
			target.Answer = repeated.Items[i].Answer
		}
	}
}

func (a *api) countKeys(path *config.Path, status freshness.Status, keyCount int) {
	a.keyCounts.WithLabelValues(path.Name, status.String()).Add(float64(keyCount))
}

// countAgedAnswer counts a refused key if the reader has answered it, and so has not counted it.
func (a *api) countAgedAnswer(path *config.Path, answer *lookup.Answer) {
	if answer.State == lookup.StateAnswered {
		lookup.CountRefusal(a.reader, path.Name, answer.GetRefusalCode())
	}
}

func (c *connection) addMetadata(answer *lookup.Answer, age time.Duration) {
	ageMilliseconds := freshness.RoundUpToMilliseconds(age)
	c.addNumberHeader(headerVersion, "", int64(answer.Version), "")
	c.addNumberHeader(headerAsOf, "", int64(answer.AsOf), "")
	c.addNumberHeader(headerAge, "", ageMilliseconds, "")
	c.addNumberHeader(headerTTL, "", answer.Limits.ComputeTTL(age).Milliseconds(), "")
	c.addNumberHeader("Age", "", (ageMilliseconds+999)/1000, "")
}

// computeCacheSeconds returns the lifetime for a shared cache. It counts from the reply and not from
// the watermark, because nginx ignores Age. It omits the delivery reserve, which covers the hop to the
// cache and from it, and one second, because caches compare whole seconds.
func computeCacheSeconds(limits freshness.Limits, age, reserve time.Duration) int64 {
	lifetime := limits.ComputeTTL(age) - limits.ComputeReserve(reserve)
	return int64(lifetime.Seconds()*(1-freshness.MaxDrift)) - 1
}

func formatIndex(index freshness.CommitIndex) string { return strconv.FormatUint(uint64(index), 10) }
