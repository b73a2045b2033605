package httpapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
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
	service.Read
	floors service.Floors
	body   []byte
	label  resultLabel
}

var batchReadPool = sync.Pool{New: func() any { return new(batchRead) }}

func (a *api) newBatchRead() *batchRead {
	read := batchReadPool.Get().(*batchRead)
	a.service.BeginRead(&read.Read)
	return read
}

func (b *batchRead) release() {
	b.Reset()
	if max(cap(b.body), cap(b.Batch.Arena.Storage)) <= maxPooledBytes {
		b.floors, b.body = service.Floors{Paths: b.floors.Paths[:0]}, b.body[:0]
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
	if err != nil || a.shedRead(c, keys) {
		return err
	}
	read := a.newBatchRead()
	defer read.release()
	if err := read.addRequest(c.principal, &request, keys); err != nil {
		return err
	}
	expiresAt, err := a.encodeResults(read, a.answerKeys(c, &read.Read), request.Encoding)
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

func (b *batchRead) addRequest(principal *security.Principal, request *readRequest, keys [][]byte) (err error) {
	if len(keys) == 0 {
		return errors.New("keys is empty: expected at least one key")
	}
	if err := b.addFloors(request); err != nil {
		return err
	}
	if request.IsSnapshot {
		b.Batch.Scope = lookup.ScopeBatch
	}
	if request.BudgetMilliseconds != nil {
		if b.Batch.Budget, err = convertBudget(*request.BudgetMilliseconds); err != nil {
			return err
		}
	}
	return b.AddKeys(principal, keys, &b.floors)
}

func (b *batchRead) addFloors(request *readRequest) error {
	b.floors.After = request.After
	highest := request.After
	for name, index := range request.Floors {
		if err := b.floors.AddPathFloor(b.Catalog, []byte(name), index); err != nil {
			return fmt.Errorf("floors names the %w", err)
		}
		highest = max(highest, index)
	}
	for name, index := range request.WriteFloors {
		b.floors.AddWriteFloor(b.Catalog, []byte(name), index)
		highest = max(highest, index)
	}
	if highest > freshness.MaxCommitIndex {
		return fmt.Errorf("floor=%d: expected at most %d", highest, freshness.MaxCommitIndex)
	}
	return nil
}

// resultLabel is the text that surrounds the value and version of a result. Most results of a batch share theirs.
type resultLabel struct {
	service.Label
	path service.PathID
	asOf freshness.CommitIndex
	// keyCounts are the results of path that are not yet in the metrics.
	keyCounts      service.KeyCounts
	prefix, suffix []byte
}

func (l *resultLabel) matchesResult(path service.PathID, answer *lookup.Answer) bool {
	return answer.State == lookup.StateAnswered && l.Status != freshness.StatusRefused &&
		path == l.path && answer.AsOf == l.asOf && l.MatchesAnswer(answer)
}

func (l *resultLabel) encodeText(pathName string) {
	l.prefix = append(append(append(l.prefix[:0], `{"status":"`...), l.Status.String()...), `","path":`...)
	l.prefix = gjson.AppendJSONString(l.prefix, pathName)
	if l.Status == freshness.StatusRefused {
		return
	}
	l.suffix = strconv.AppendUint(append(l.suffix[:0], `,"as_of":`...), uint64(l.asOf), 10)
	l.suffix = strconv.AppendInt(append(l.suffix, `,"age_ms":`...), l.GetAgeMilliseconds(), 10)
	l.suffix = append(strconv.AppendInt(append(l.suffix, `,"ttl_ms":`...), l.GetTTLMilliseconds(), 10), "},"...)
}

func (a *api) refuseForMemory(read *batchRead) error {
	for i := range read.Routes {
		a.service.CountRefusal(&read.Read, i, lookup.CodeOverloaded)
	}
	return service.NewRefusal(lookup.CodeOverloaded, a.env.ReplyMemory.GetRefusalReason())
}

// encodeResults sets read.body, labeled at now, and returns its expiry.
func (a *api) encodeResults(read *batchRead, now clock.Time, valueEncoding encoding) (clock.Time, error) {
	body, label, labeler := append(read.body, `{"results":[`...), &read.label, service.NewLabeler()
	label.Invalidate()
	label.path = read.Routes[0].Path
	publishKeyCounts := func() { a.keyCounters.PublishCounts(read.Catalog, label.path, &label.keyCounts) }
	defer publishKeyCounts()
	valueBytes := 0
	for i := range read.Batch.Items {
		valueBytes += len(read.Batch.Items[i].Value)
	}
	if !read.Batch.Arena.Memory.TryResize(2 * valueBytes) {
		return 0, a.refuseForMemory(read)
	}
	body = slices.Grow(body, valueBytes+len(read.Routes)*estimatedLabelBytes)
	for i, route := range read.Routes {
		answer := &read.Batch.Items[i].Answer
		if answer.State == lookup.StateInvalid {
			return 0, read.DescribeFailure(i, freshness.UnknownAge)
		}
		if !label.matchesResult(route.Path, answer) {
			if route.Path != label.path {
				publishKeyCounts()
			}
			labeler.UpdateLabel(&label.Label, &read.Read, answer, now)
			label.path, label.asOf = route.Path, answer.AsOf
			label.encodeText(read.GetPathName(i))
		}
		label.keyCounts[label.Status]++
		body = append(body, label.prefix...)
		if label.Status == freshness.StatusRefused {
			a.service.CountRefusal(&read.Read, i, lookup.CodeBudgetExceeded)
			body = append(append(body, `,"found":false,"value":null,"refusal_code":"`...), answer.GetRefusalCode().String()...)
			body = gjson.AppendJSONString(append(body, `","reason":`...), answer.DescribeRefusal(label.Age))
			if answer.Code == lookup.CodeTableUnavailable {
				body = append(body, `,"is_table_unavailable":true`...)
			}
			body = append(body, `,"version":0,"as_of":0,"age_ms":0,"ttl_ms":0},`...)
			continue
		}
		body = append(appendValue(body, answer, valueEncoding), `,"version":`...)
		body = append(strconv.AppendUint(body, uint64(answer.Version), 10), label.suffix...)
		// Escapes can make the text six times as long as its values.
		if len(body) > valueBytes && !read.Batch.Arena.Memory.TryResize(valueBytes+len(body)) {
			return 0, a.refuseForMemory(read)
		}
	}
	read.body = append(body[:len(body)-len(",")], "]}\n"...)
	return labeler.ExpiresAt, nil
}

// appendValue makes value null for an absent key, and for one that needs value_base64.
func appendValue(body []byte, answer *lookup.Answer, valueEncoding encoding) []byte {
	switch {
	case !answer.Found:
		return append(body, `,"found":false,"value":null`...)
	case valueEncoding == encodingBase64:
		return append(base64.StdEncoding.AppendEncode(append(body, `,"found":true,"value":"`...), answer.Value), '"')
	default:
		return appendBytesField(append(body, `,"found":true,`...), "value", answer.Value)
	}
}
