package httpapi

import (
	"context"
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

func (a *api) serveGet(w http.ResponseWriter, r *http.Request) error {
	cfg := a.env.Config.Load()
	read := batchReadPool.Get().(*batchRead)
	defer read.release()
	batch := &read.batch
	key := batch.CopyBytes([]byte(r.PathValue("key")))
	table, err := cfg.ResolveKey(key)
	if err != nil {
		return err
	}
	principal := a.env.Guard.GetPrincipal(r.Context())
	if err := principal.CheckRead(table); err != nil {
		return err
	}
	batch.Reserve = cfg.Cache.DeliveryReserve
	batch.AddKey(key, 0)
	if err := parseReadParameters(r.URL.RawQuery, batch); err != nil {
		return err
	}
	a.readBatch(r.Context(), w, batch)

	answer, now := &batch.Items[0].Answer, a.env.Clock.Now()
	if answer.State == lookup.StateInvalid {
		return errors.New(answer.Reason)
	}
	status, age := answer.Classify(now, batch.Reserve)
	a.countKeys(table.Path, status, 1)
	addHeader(w, headerStatus, status.String())
	if status == freshness.StatusRefused {
		message := answer.DescribeRefusal(age)
		if !strings.Contains(message, " path=") {
			message += " path=" + table.Path.Name
		}
		return &failure{status: http.StatusServiceUnavailable, Code: codeStale, Message: message}
	}
	// A changed definition can give a view row another value at the same version, so it has no validator.
	isTagged := answer.Found && table.View == nil
	setMetadata(w, answer, age, isTagged)
	seconds := computeCacheSeconds(answer.Limits, age, batch.Reserve)
	// After a 304 without a lifetime, nginx serves its stored reply for that reply's whole lifetime again.
	hasLifetime := status == freshness.StatusFresh && seconds > 0
	// s-maxage would let a shared cache serve a reply that needed a credential to anyone (RFC 9111, section 3.5).
	if hasLifetime && principal == nil {
		// A private cache behind a shared one that ignores Age would start the lifetime again, so it gets none.
		addNumberHeader(w, "Cache-Control", "max-age=0, s-maxage=", seconds, ", must-revalidate")
	} else {
		addHeader(w, "Cache-Control", "no-store")
	}
	writeExpiringReply(w, r, delivery.ComputeExpiry(now, status, age, answer.Limits, batch.Reserve), func() {
		switch {
		case !answer.Found:
			writeBody(w, http.StatusNotFound, "application/octet-stream", nil)
		case isTagged && hasLifetime && hasEntityTag(r.Header.Get("If-None-Match"), answer.Version):
			w.WriteHeader(http.StatusNotModified)
		default:
			writeBody(w, http.StatusOK, "application/octet-stream", answer.Value)
		}
	})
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

// readBatch answers batch. Resident answers that aged while others were fetched are looked up again.
func (a *api) readBatch(ctx context.Context, w http.ResponseWriter, batch *lookup.Batch) {
	if a.reader.ReadResident(batch) {
		return
	}
	startedAt := a.env.Clock.Now()
	if direct, isDirect := w.(*directReply); isDirect {
		direct.flushOutput() // Earlier answers must not age meanwhile.
	}
	a.reader.ReadPending(ctx, batch)
	now := a.env.Clock.Now()
	repeated := lookup.Batch{Budget: batch.Budget, Reserve: batch.Reserve}
	var agedItems []*lookup.Item
	for i := range batch.Items {
		item := &batch.Items[i]
		firstStatus, _ := item.Classify(startedAt, batch.Reserve)
		if status, _ := item.Classify(now, batch.Reserve); status != firstStatus {
			repeated.AddKey(item.Key, item.Floor)
			agedItems = append(agedItems, item)
		}
	}
	if len(agedItems) > 0 {
		a.reader.ReadResident(&repeated)
	}
	for i, item := range agedItems {
		if repeated.Items[i].State == lookup.StateAnswered {
			item.Answer = repeated.Items[i].Answer
		}
	}
}

func (a *api) countKeys(path *config.Path, status freshness.Status, keyCount int) {
	a.keyCounts.WithLabelValues(path.Name, status.String()).Add(float64(keyCount))
}

func setMetadata(w http.ResponseWriter, answer *lookup.Answer, age time.Duration, isTagged bool) {
	ageMilliseconds := freshness.RoundUpToMilliseconds(age)
	addNumberHeader(w, headerVersion, "", int64(answer.Version), "")
	addNumberHeader(w, headerAsOf, "", int64(answer.AsOf), "")
	addNumberHeader(w, headerAge, "", ageMilliseconds, "")
	addNumberHeader(w, headerTTL, "", answer.Limits.ComputeTTL(age).Milliseconds(), "")
	addNumberHeader(w, "Age", "", (ageMilliseconds+999)/1000, "")
	if isTagged {
		addNumberHeader(w, "Etag", `"`, int64(answer.Version), `"`)
	}
}

// computeCacheSeconds returns the lifetime for a shared cache. It counts from the reply and not from
// the watermark, because nginx ignores Age. It omits the delivery reserve, which covers the hop to the
// cache and from it, and one second, because caches compare whole seconds.
func computeCacheSeconds(limits freshness.Limits, age, reserve time.Duration) int64 {
	lifetime := limits.ComputeTTL(age) - limits.ComputeReserve(reserve)
	return int64(lifetime.Seconds()*(1-freshness.MaxDrift)) - 1
}

func formatIndex(index freshness.CommitIndex) string { return strconv.FormatUint(uint64(index), 10) }

func formatEntityTag(version freshness.CommitIndex) string { return `"` + formatIndex(version) + `"` }

// hasEntityTag makes the weak comparison of If-None-Match.
func hasEntityTag(list string, version freshness.CommitIndex) bool {
	return list != "" && slices.ContainsFunc(strings.Split(list, ","), func(tag string) bool {
		tag = strings.TrimPrefix(strings.TrimSpace(tag), "W/")
		return tag == "*" || tag == formatEntityTag(version)
	})
}
