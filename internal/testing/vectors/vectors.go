// Package vectors reads clients/testdata/vectors.json, the test vectors of the Go, Python and TypeScript clients.
// Its description is a reply of cd0fa5f to FDESCRIBE, and its valid tokens and cookies are from that release's clients.
package vectors

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// File is the whole document. An index is a string in it, because JavaScript rounds a number from 2^53.
type File struct {
	Description struct {
		ClusterID  string            `json:"cluster_id"`
		FloorNames lookup.FloorNames `json:"floor_names"`
		Tables     map[string]struct{ Path string }
	}
	Commits []Commit
	Tokens  []Token
	Cookies []Cookie
	Ages    []Age
	Pages   []Page
}

// Page is the content of a page, with its value under FRANGE PACKED in hexadecimal.
type Page struct {
	Name, Prefix, Packed string
	Rows                 []struct {
		Key, Value string
		Version    freshness.CommitIndex `json:",string"`
	}
	NextCursor string `json:"next_cursor"`
}

// Commit is a failed attempt, and what a client does after it.
type Commit struct {
	Name   string
	Result struct {
		Outcome, Cause, Reason string
		CacheTime              string                `json:"cache_time"`
		AsOf                   freshness.CommitIndex `json:"as_of,string"`
		ConflictKey            string                `json:"conflict_key"`
	}
	// TextReply is the Redis error that the packages of cd0fa5f match, and JSONReply the one under JSONERRORS.
	TextReply string `json:"text_reply"`
	JSONReply string `json:"json_reply"`
	// Retries says that another attempt follows, except in Go if GoReturnsUnavailable. Only Go has ErrUnavailable.
	Retries              bool
	GoReturnsUnavailable bool `json:"go_returns_unavailable"`
	// RenewsExpiry says that the next attempt goes to the same cache, with an expiry from the stated time.
	RenewsExpiry bool `json:"renews_expiry"`
	// MayCommit says that the outcome stays unknown if the next attempt is refused.
	MayCommit bool `json:"may_commit"`
	// Error is "conflict" or "invalid" if the commit ends with this attempt.
	Error string
	// Floor is that of the path prices afterwards.
	Floor uint64 `json:",string"`
}

// Token is a session token with its floors and its next encoding, or with the Error "invalid" or "foreign".
type Token struct {
	Name, Token, Encoded, Error string
	Floors                      map[string]string
}

// Cookie is the cookies of a request, with their floors and the cookies that the response sets.
type Cookie struct {
	Name                   string
	Received, Secrets, Set []string
	Floors                 map[string]string
}

// Age is the label of a reply, and the one that a client returns after the round trip.
type Age struct {
	Name                  string
	Reply, Expected       Label
	BudgetMilliseconds    int64 `json:"budget_ms"`
	MaxStaleMilliseconds  int64 `json:"max_stale_ms"`
	RoundTripMilliseconds int64 `json:"round_trip_ms"`
}

// Label has no durations if its Status is "refused".
type Label struct {
	Status          string
	AgeMilliseconds int64 `json:"age_ms"`
	TTLMilliseconds int64 `json:"ttl_ms"`
}

// LoadFile takes the root directory of the repository.
func LoadFile(t testing.TB, rootDirectory string) (file File) {
	content, err := os.ReadFile(filepath.Join(rootDirectory, "clients", "testdata", "vectors.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &file))
	require.Positive(t, min(len(file.Commits), len(file.Tokens), len(file.Cookies), len(file.Ages), len(file.Pages)))
	return file
}

// BuildResult returns the result of the attempt alone, which does not account for others with its ID.
func (c *Commit) BuildResult(t testing.TB) commit.Result {
	result := commit.Result{Reason: c.Result.Reason, Index: c.Result.AsOf, Outcome: map[string]commit.Outcome{
		"unknown": commit.OutcomeUnknown, "conflict": commit.OutcomeConflict,
		"unavailable": commit.OutcomeUnavailable, "invalid": commit.OutcomeInvalid,
	}[c.Result.Outcome]}
	for ; result.Code.String() != c.Result.Cause; result.Code++ {
		require.Less(t, int(result.Code), math.MaxUint8, "unknown cause=%q", c.Result.Cause)
	}
	if c.Result.CacheTime != "" {
		var err error
		result.CacheTime, err = commit.ParseCacheTime(c.Result.CacheTime)
		require.NoError(t, err)
	}
	if c.Result.ConflictKey != "" {
		result.Conflicts = []commit.Condition{{Key: []byte(c.Result.ConflictKey)}}
	}
	return result
}
