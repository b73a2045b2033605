package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"unicode/utf8"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/delivery"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/lookup"
)

type readRequest struct {
	Keys               boundedList[string]              `json:"keys"`
	After              freshness.CommitIndex            `json:"after"`
	Floors             map[string]freshness.CommitIndex `json:"floors"`
	BudgetMilliseconds *uint64                          `json:"budget_ms"`
	Encoding           encoding                         `json:"encoding"`
}

type resultJSON struct {
	Status string `json:"status"`
	Path   string `json:"path"`
	Found  bool   `json:"found"`
	// Value is null for an absent or refused key, and for one that needs ValueBase64.
	Value           *string               `json:"value"`
	ValueBase64     []byte                `json:"value_base64,omitempty"`
	Reason          string                `json:"reason,omitempty"`
	Version         freshness.CommitIndex `json:"version"`
	AsOf            freshness.CommitIndex `json:"as_of"`
	AgeMilliseconds int64                 `json:"age_ms"`
	TTLMilliseconds int64                 `json:"ttl_ms"`
}

type readReply struct {
	Results []resultJSON `json:"results"`
}

func (a *api) serveBatchRead(w http.ResponseWriter, r *http.Request) error {
	var request readRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	batch, paths, err := request.buildBatch(a.env.Config.Load())
	if err != nil {
		return err
	}
	a.readBatch(r.Context(), batch)

	type counterKey struct {
		path   *config.Path
		status freshness.Status
	}
	counts := map[counterKey]int{}
	reply := readReply{Results: make([]resultJSON, len(batch.Items))}
	now, expiresAt := a.env.Clock.Now(), delivery.NoExpiry
	for i := range batch.Items {
		answer, result := &batch.Items[i].Answer, &reply.Results[i]
		if answer.State == lookup.StateInvalid {
			return errors.New(answer.Reason)
		}
		status, age := answer.Classify(now, batch.Reserve)
		counts[counterKey{paths[i], status}]++
		result.Status, result.Path = status.String(), paths[i].Name
		if status == freshness.StatusRefused {
			result.Reason = answer.DescribeRefusal(age)
			continue
		}
		result.setValue(answer, request.Encoding)
		result.AgeMilliseconds, result.TTLMilliseconds = freshness.RoundUpToMilliseconds(age), answer.Limits.ComputeTTL(age).Milliseconds()
		expiresAt = min(expiresAt, delivery.ComputeExpiry(now, status, age, answer.Limits, batch.Reserve))
	}
	for key, count := range counts {
		a.countKeys(key.path, key.status, count)
	}
	writeExpiringReply(w, r, expiresAt, func() { writeJSON(w, http.StatusOK, reply) })
	return nil
}

// buildBatch also returns the path of each key.
func (r *readRequest) buildBatch(cfg *config.Config) (batch *lookup.Batch, paths []*config.Path, err error) {
	if len(r.Keys) == 0 {
		return nil, nil, errors.New("keys is empty: expected at least one key")
	}
	for name := range r.Floors {
		if cfg.FindPath(name) == nil {
			return nil, nil, fmt.Errorf("floors names the unknown path %.80q", name)
		}
	}
	batch = &lookup.Batch{Reserve: cfg.Cache.DeliveryReserve}
	if r.BudgetMilliseconds != nil {
		if batch.Budget, err = convertBudget(*r.BudgetMilliseconds); err != nil {
			return nil, nil, err
		}
	}
	for _, text := range r.Keys {
		key, err := r.Encoding.decodeBytes("key", text)
		if err != nil {
			return nil, nil, err
		}
		table, err := cfg.ResolveKey(key)
		if err != nil {
			return nil, nil, err
		}
		floor := max(r.After, r.Floors[table.Path.Name])
		if floor > freshness.MaxCommitIndex {
			return nil, nil, fmt.Errorf("floor=%d: expected at most %d", floor, freshness.MaxCommitIndex)
		}
		batch.AddKey(key, floor)
		paths = append(paths, table.Path)
	}
	return batch, paths, nil
}

func (r *resultJSON) setValue(answer *lookup.Answer, valueEncoding encoding) {
	r.Found, r.Version, r.AsOf = answer.Found, answer.Version, answer.AsOf
	switch {
	case !answer.Found:
	case valueEncoding == encodingBase64 || utf8.Valid(answer.Value):
		r.Value = new(valueEncoding.encodeBytes(answer.Value))
	default:
		r.ValueBase64 = answer.Value
	}
}
