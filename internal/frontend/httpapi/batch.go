package httpapi

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

type readRequest struct {
	Keys               boundedList[string]   `json:"keys"`
	After              freshness.CommitIndex `json:"after"`
	Floors             floorMap              `json:"floors"`
	WriteFloors        floorMap              `json:"wrote"`
	BudgetMilliseconds *uint64               `json:"budget_ms"`
	Encoding           encoding              `json:"encoding"`
	IsSnapshot         bool                  `json:"snapshot"`
}

const (
	// maxPooledBytes bounds the size of a buffer that a pool keeps for reuse.
	maxPooledBytes = 2 << 20
	// estimatedLabelBytes is the text of a result without its value.
	estimatedLabelBytes = 160
)

// batchRead is the reusable memory of one batch read.
type batchRead struct {
	batch lookup.Batch
	// paths has an element for each item of batch.
	paths []*config.Path
	body  []byte
	label resultLabel
}

var batchReadPool = sync.Pool{New: func() any { return new(batchRead) }}

func (a *api) newBatchRead(cfg *config.Config) *batchRead {
	read := batchReadPool.Get().(*batchRead)
	read.batch.Reserve, read.batch.Arena.Memory.Budget = cfg.Cache.DeliveryReserve, &a.env.ReplyMemory
	return read
}

func (b *batchRead) release() {
	b.batch.Reset()
	if max(cap(b.body), cap(b.batch.Arena.Storage)) <= maxPooledBytes {
		b.paths, b.body = b.paths[:0], b.body[:0]
		batchReadPool.Put(b)
	}
}

func (a *api) serveBatchRead(c *connection) error {
	body, err := c.readJSONText()
	if err != nil {
		return err
	}
	var request readRequest
	keys, err := request.decodeKeys(body)
	if err != nil {
		return err
	}
	cfg := a.env.Config.Load()
	read := a.newBatchRead(cfg)
	defer read.release()
	if err := read.addKeys(cfg, c.principal, &request, keys); err != nil {
		return err
	}
	a.readBatch(c, &read.batch)
	expiresAt, err := a.encodeResults(read, request.Encoding)
	if err == nil {
		c.writeJSON(http.StatusOK, read.body, expiresAt)
	}
	return err
}

// decodeKeys sets the options of r from body, and returns the keys, which may alias body.
func (r *readRequest) decodeKeys(body []byte) (keys [][]byte, err error) {
	// Most of a usual body is its keys, and encoding/json takes longer over each than the cache does.
	if keys, rest, isPlain := cutPlainKeys(body); isPlain {
		if string(rest) == "}" {
			return keys, nil
		}
		err := decodeStrictly(append([]byte(`{"keys":null`), rest...), r)
		if err == nil && (r.Encoding == "" || r.Encoding == encodingText) {
			return keys, nil
		}
		*r = readRequest{}
	}
	if err := decodeStrictly(body, r); err != nil {
		return nil, err
	}
	keys = make([][]byte, len(r.Keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		keys[i], err = r.Encoding.decodeBytes("key", r.Keys[i])
	}
	return keys, err
}

// applyWriteFloors raises r.Floors on the paths that each written table affects.
func (r *readRequest) applyWriteFloors(cfg *config.Config) {
	for name, index := range r.WriteFloors {
		if r.Floors == nil {
			r.Floors = map[string]freshness.CommitIndex{}
		}
		for _, path := range cfg.ListAffectedPaths([]byte(name)) {
			r.Floors[path.Name] = max(r.Floors[path.Name], index)
		}
	}
}

func (b *batchRead) addKeys(cfg *config.Config, principal *security.Principal, request *readRequest, keys [][]byte) (err error) {
	if len(keys) == 0 {
		return errors.New("keys is empty: expected at least one key")
	}
	for name := range request.Floors {
		if cfg.FindPath(name) == nil {
			return fmt.Errorf("floors names the unknown path %.80q", name)
		}
	}
	request.applyWriteFloors(cfg)
	if request.IsSnapshot {
		b.batch.Scope = lookup.ScopeBatch
	}
	if request.BudgetMilliseconds != nil {
		if b.batch.Budget, err = convertBudget(*request.BudgetMilliseconds); err != nil {
			return err
		}
	}
	var table *config.Table
	var tablePrefix []byte
	var floor freshness.CommitIndex
	var definitionID lookup.DefinitionID
	for _, key := range keys {
		if table == nil || !bytes.HasPrefix(key, tablePrefix) || len(key) > keyspace.MaxKeyBytes {
			if table, err = cfg.ResolveKey(key); err == nil {
				err = principal.CheckRead(table)
			}
			if err != nil {
				return err
			}
			definitionID = table.ComputeDefinitionID()
			if tablePrefix, floor = key[:len(table.Name)+len(":")], max(request.After, request.Floors[table.Path.Name]); floor > freshness.MaxCommitIndex {
				return fmt.Errorf("floor=%d: expected at most %d", floor, freshness.MaxCommitIndex)
			}
		}
		b.batch.AddKey(key, floor)
		item := &b.batch.Items[len(b.paths)]
		item.Group, item.DefinitionID = b.batch.Scope.SelectGroup(table.Index, table.View != nil), definitionID
		b.paths = append(b.paths, table.Path)
	}
	return nil
}

// resultLabel is the text that surrounds the value and version of a result. Most results of a batch share theirs.
type resultLabel struct {
	path   *config.Path
	moment freshness.Moment
	limits freshness.Limits
	asOf   freshness.CommitIndex
	status freshness.Status
	age    time.Duration
	// keyCount is the number of results with this path and status that are not yet in the metrics.
	keyCount       int
	prefix, suffix []byte
}

func (l *resultLabel) matchesAnswer(path *config.Path, answer *lookup.Answer) bool {
	return l.keyCount > 0 && answer.State == lookup.StateAnswered && l.status != freshness.StatusRefused &&
		path == l.path && answer.Moment == l.moment && answer.AsOf == l.asOf && answer.Limits == l.limits
}

func (l *resultLabel) classifyAnswer(path *config.Path, answer *lookup.Answer, now clock.Time, reserve time.Duration) {
	l.path, l.moment, l.limits, l.asOf = path, answer.Moment, answer.Limits, answer.AsOf
	l.status, l.age = answer.Classify(now, reserve)
	l.prefix = append(append(append(l.prefix[:0], `{"status":"`...), l.status.String()...), `","path":`...)
	l.prefix = gjson.AppendJSONString(l.prefix, path.Name)
	if l.status == freshness.StatusRefused {
		return
	}
	l.suffix = strconv.AppendUint(append(l.suffix[:0], `,"as_of":`...), uint64(l.asOf), 10)
	l.suffix = strconv.AppendInt(append(l.suffix, `,"age_ms":`...), freshness.RoundUpToMilliseconds(l.age), 10)
	l.suffix = append(strconv.AppendInt(append(l.suffix, `,"ttl_ms":`...), l.limits.ComputeTTL(l.age).Milliseconds(), 10), "},"...)
}

func (a *api) publishKeyCount(l *resultLabel) {
	if l.keyCount > 0 {
		a.countKeys(l.path, l.status, l.keyCount)
		l.keyCount = 0
	}
}

func (a *api) refuseForMemory(read *batchRead) error {
	for _, path := range read.paths {
		lookup.CountRefusal(a.reader, path.Name, lookup.CodeOverloaded)
	}
	return newRefusal(lookup.CodeOverloaded, a.env.ReplyMemory.GetRefusalReason())
}

// encodeResults sets read.body, labeled at this moment, and returns its expiry.
func (a *api) encodeResults(read *batchRead, valueEncoding encoding) (clock.Time, error) {
	body, reserve, label := append(read.body, `{"results":[`...), read.batch.Reserve, &read.label
	now, expiresAt := a.env.Clock.Now(), delivery.NoExpiry
	defer a.publishKeyCount(label)
	valueBytes := 0
	for i := range read.batch.Items {
		valueBytes += len(read.batch.Items[i].Value)
	}
	if !read.batch.Arena.Memory.TryResize(2 * valueBytes) {
		return 0, a.refuseForMemory(read)
	}
	body = slices.Grow(body, valueBytes+len(read.paths)*estimatedLabelBytes)
	for i, path := range read.paths {
		answer := &read.batch.Items[i].Answer
		if answer.State == lookup.StateInvalid {
			return 0, errors.New(answer.Reason)
		}
		if !label.matchesAnswer(path, answer) {
			if status, _ := answer.Classify(now, reserve); path != label.path || status != label.status {
				a.publishKeyCount(label)
			}
			label.classifyAnswer(path, answer, now, reserve)
			expiresAt = min(expiresAt, delivery.ComputeExpiry(now, label.status, label.age, label.limits, reserve))
		}
		label.keyCount++
		body = append(body, label.prefix...)
		if label.status == freshness.StatusRefused {
			a.countAgedAnswer(path, answer)
			body = append(append(body, `,"found":false,"value":null,"refusal_code":"`...), answer.GetRefusalCode().String()...)
			body = gjson.AppendJSONString(append(body, `","reason":`...), answer.DescribeRefusal(label.age))
			body = append(body, `,"version":0,"as_of":0,"age_ms":0,"ttl_ms":0},`...)
			continue
		}
		body = append(appendValue(body, answer, valueEncoding), `,"version":`...)
		body = append(strconv.AppendUint(body, uint64(answer.Version), 10), label.suffix...)
		// Escapes can make the text six times as long as its values.
		if len(body) > valueBytes && !read.batch.Arena.Memory.TryResize(valueBytes+len(body)) {
			return 0, a.refuseForMemory(read)
		}
	}
	read.body = append(body[:len(body)-len(",")], "]}\n"...)
	return expiresAt, nil
}

// appendValue makes value null for an absent key, and for one that needs value_base64.
func appendValue(body []byte, answer *lookup.Answer, valueEncoding encoding) []byte {
	switch {
	case !answer.Found:
		return append(body, `,"found":false,"value":null`...)
	case valueEncoding == encodingBase64:
		body = base64.StdEncoding.AppendEncode(append(body, `,"found":true,"value":"`...), answer.Value)
	case isPlainText(answer.Value):
		body = append(append(body, `,"found":true,"value":"`...), answer.Value...)
	case utf8.Valid(answer.Value):
		return gjson.AppendJSONString(append(body, `,"found":true,"value":`...), string(answer.Value))
	default:
		body = base64.StdEncoding.AppendEncode(append(body, `,"found":true,"value":null,"value_base64":"`...), answer.Value)
	}
	return append(body, '"')
}
