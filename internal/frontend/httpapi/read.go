package httpapi

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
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
	if a.shedRead(c, [][]byte{key}) {
		return nil
	}
	read := a.newBatchRead()
	defer read.release()
	batch := &read.Batch
	if err := read.parseKeyParameters(string(query)); err != nil {
		return err
	}
	if err := read.AddKeys(c.principal, [][]byte{key}, &read.floors); err != nil {
		return err
	}
	expiresAt, err := a.answerSingleKey(c, read)
	if err != nil {
		return err
	}
	answer, label := &batch.Items[0].Answer, &read.label.Label
	// A changed definition can give a view row another value at the same version, so it has no validator.
	isTagged := answer.Found && !read.Routes[0].IsView
	c.addMetadata(answer, label)
	var entityTag string
	if isTagged {
		entityTag = a.formatEntityTag(answer.Version)
		c.addHeader("Etag", entityTag)
	}
	seconds := computeCacheSeconds(answer.Limits, label.Age, batch.Reserve)
	// After a 304 without a lifetime, nginx serves its stored reply for that reply's whole lifetime again.
	hasLifetime := label.Status == freshness.StatusFresh && seconds > 0
	// s-maxage would let a shared cache serve a reply that needed a credential to anyone (RFC 9111, section 3.5).
	if hasLifetime && c.principal == nil {
		// A private cache behind a shared one that ignores Age would start the lifetime again, so it gets none.
		// Varnish ignores must-revalidate, and serves an expired reply for a grace period unless that is set to zero.
		c.addNumberHeader("Cache-Control", "max-age=0, s-maxage=", seconds, ", must-revalidate, stale-while-revalidate=0, stale-if-error=0")
	} else {
		c.addHeader("Cache-Control", "no-store")
	}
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

// answerSingleKey sets read.label and the status header for the only item of read. It returns the expiry of its reply,
// or its refusal.
func (a *api) answerSingleKey(c *connection, read *batchRead) (expiresAt clock.Time, _ error) {
	now := a.answerKeys(c, &read.Read)
	answer, label, labeler := &read.Batch.Items[0].Answer, &read.label.Label, service.NewLabeler()
	labeler.UpdateLabel(label, &read.Read, answer, now)
	if answer.State != lookup.StateInvalid {
		var counts service.KeyCounts
		counts[label.Status]++
		a.keyCounters.PublishCounts(read.Catalog, read.Routes[0].Path, &counts)
		c.addHeader(headerStatus, label.Status.String())
	}
	if label.Status == freshness.StatusRefused {
		a.service.CountRefusal(&read.Read, 0, lookup.CodeBudgetExceeded)
		return 0, read.DescribeFailure(0, label.Age)
	}
	return labeler.ExpiresAt, nil
}

func (b *batchRead) parseKeyParameters(rawQuery string) error {
	if rawQuery == "" {
		return nil
	}
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return fmt.Errorf("invalid query: %w", err)
	}
	for name, values := range parameters {
		if err := b.parseReadParameter(name, values, "after or budget_ms"); err != nil {
			return err
		}
	}
	return nil
}

// parseReadParameter takes after and budget_ms. expectedNames lists the parameters of the request.
func (b *batchRead) parseReadParameter(name string, values []string, expectedNames string) error {
	value, err := strconv.ParseUint(values[0], 10, 63)
	switch {
	case name != "after" && name != "budget_ms":
		return fmt.Errorf("unknown parameter %.40q: expected %s; write a ? in a key as %%3F", name, expectedNames)
	case err != nil || len(values) > 1:
		return fmt.Errorf("%s=%.40q: expected one integer from 0 to %d", name, strings.Join(values, ","), math.MaxInt64)
	case name == "after":
		b.floors.After = freshness.CommitIndex(value)
	default:
		b.Batch.Budget, err = convertBudget(value)
	}
	return err
}

func convertBudget(milliseconds uint64) (time.Duration, error) {
	if milliseconds == 0 {
		return 0, fmt.Errorf("budget_ms=%d: expected a positive integer", milliseconds)
	}
	return service.ConvertBudget(milliseconds), nil
}

// answerKeys returns the clock reading for the labels of read.
func (a *api) answerKeys(c *connection, read *service.Read) (now clock.Time) {
	if a.service.ReadResident(read) || a.service.ShedMisses(&c.turn, read) {
		now = read.StartedAt
	} else {
		c.flushOutput()
		read.Batch.BlocksReplies = c.reader.Buffered() > 0
		now = a.service.CompleteRead(c.ctx, read)
	}
	a.recordRead(c, read, now)
	return now
}

// shedRead reports whether it has refused a read of keys for an overload.
func (a *api) shedRead(c *connection, keys [][]byte) bool {
	if a.service.AdmitRead(&c.turn, keys) {
		return false
	}
	c.server.shedRequests.Inc()
	c.writeFailure(http.StatusServiceUnavailable, shedBody)
	return true
}

func (c *connection) addMetadata(answer *lookup.Answer, label *service.Label) {
	ageMilliseconds := label.GetAgeMilliseconds()
	c.addNumberHeader(headerVersion, "", int64(answer.Version), "")
	c.addNumberHeader(headerAsOf, "", int64(answer.AsOf), "")
	c.addNumberHeader(headerAge, "", ageMilliseconds, "")
	c.addNumberHeader(headerTTL, "", label.GetTTLMilliseconds(), "")
	c.addNumberHeader("Age", "", (ageMilliseconds+999)/1000, "")
}

// computeCacheSeconds returns the lifetime for a shared cache. It counts from the reply and not from
// the watermark, because nginx ignores Age. It omits the delivery reserve, which covers the hop to the
// cache and from it, and one second, because caches compare whole seconds.
func computeCacheSeconds(limits freshness.Limits, age, reserve time.Duration) int64 {
	lifetime := limits.ApplyLease(age).ComputeTTL(freshness.StatusFresh, age) - limits.ComputeReserve(reserve)
	return int64(lifetime.Seconds()*(1-freshness.MaxDrift)) - 1
}

func formatIndex(index freshness.CommitIndex) string { return strconv.FormatUint(uint64(index), 10) }
