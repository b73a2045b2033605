package verify

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// maxEventBytes admits the largest row with every byte escaped.
const maxEventBytes = 7 * keyspace.MaxTransactionBytes

// watchState is the client's side of a watch of keys.
type watchState struct {
	keys []string
	// rows includes those that take effect at the next watermark. byteCount is the size of the events since the last.
	rows      map[string]answeredRow
	byteCount int
}

func (w *watchState) resetRows() {
	w.rows = map[string]answeredRow{}
	for _, key := range w.keys {
		w.rows[key] = answeredRow{Key: key}
	}
}

// applyEvent returns a state for a watermark, with how long the cache had held the request by then.
func (w *watchState) applyEvent(name string, data []byte) (state *answer, held time.Duration, err error) {
	w.byteCount += len(data)
	switch name {
	case "reset":
		w.resetRows()
	case "row":
		var row answeredRow
		err = json.Unmarshal(data, &row)
		row.decodeBytes()
		w.rows[row.Key] = row
	case "watermark":
		var watermark struct {
			label
			HeldMilliseconds int64 `json:"held_ms"`
		}
		err = json.Unmarshal(data, &watermark)
		state = &answer{label: watermark.label, Rows: slices.Collect(maps.Values(w.rows)), byteCount: w.byteCount}
		held, w.byteCount = time.Duration(watermark.HeldMilliseconds)*time.Millisecond, 0
	case "failure":
		err = fmt.Errorf("the watch has failed: %s", data)
	}
	return state, held, err
}

// watchKeys passes each state of keys to visit, until that returns false or the stream ends.
func (c *cacheNode) watchKeys(ctx context.Context, keys []string, visit func(*answer) bool) error {
	sentAt := c.clock.Now()
	response, err := c.sendRequest(ctx, http.MethodGet, "/v1/watch?"+url.Values{"key": keys}.Encode(), nil)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	watched, lines, eventName := watchState{keys: keys}, bufio.NewScanner(response.Body), ""
	watched.resetRows()
	lines.Buffer(nil, maxEventBytes)
	for lines.Scan() {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); field {
		case "event":
			eventName = value
		case "data":
			state, held, err := watched.applyEvent(eventName, []byte(value))
			if err != nil {
				return err
			} else if state == nil {
				continue
			}
			if state.measuredAfter = sentAt.Add(max(0, discountClockError(held))); !visit(state) {
				return nil
			}
		}
	}
	return lines.Err()
}
