package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"time"

	"github.com/betterfield/freshpath"
)

// trackerStreamDuration bounds the drift between the clocks of the shop and the browser. The page then reconnects.
const trackerStreamDuration = time.Minute

// trackerEvent is the state of an order, for the script of the order's page.
type trackerEvent struct {
	Status string `json:"status"`
	// FreshUntilMS is the end of the budget, from the start of the request. The browser counts from when it sent the
	// request, so an event that is delayed in the network does not stay fresh for longer.
	FreshUntilMS int64 `json:"fresh_until_ms"`
}

// trackOrder sends each state of a watch as a server-sent event. It sends nothing while the watch is refused, because
// the page's own timer covers that, and a failure of the shop or the network too.
func (v *visit) trackOrder() error {
	startedAt := time.Now()
	o := &order{Shopper: v.shopper, ID: v.request.PathValue("id")}
	if !validID.MatchString(o.ID) {
		v.writePage(http.StatusNotFound, "message", "You have no such order.")
		return nil
	}
	ctx, cancel := context.WithTimeout(v.request.Context(), trackerStreamDuration)
	defer cancel()
	v.response.Header().Set("Content-Type", "text/event-stream")
	v.response.Header().Set("Cache-Control", "no-store")
	// nginx buffers a response without this header.
	v.response.Header().Set("X-Accel-Buffering", "no")
	for state, err := range v.session.Watch(ctx, []freshpath.Target{freshpath.Key(o.formatKey())}) {
		if errors.Is(err, freshpath.ErrStale) {
			continue
		} else if err == nil {
			err = v.writeTrackerEvent(state.Rows[o.formatKey()].Value, state.MeasuredAt.Add(state.TTL).Sub(startedAt))
		}
		if err != nil {
			if ctx.Err() == nil {
				log.Printf("track order %s: %v", o.ID, err)
			}
			break
		}
	}
	return nil
}

// writeTrackerEvent takes a nil value for an absent order.
func (v *visit) writeTrackerEvent(value []byte, freshUntil time.Duration) error {
	o := order{Status: "deleted"}
	if value != nil {
		if err := json.Unmarshal(value, &o); err != nil {
			return err
		}
	}
	data, err := json.Marshal(trackerEvent{Status: o.Status, FreshUntilMS: freshUntil.Milliseconds()})
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(v.response, "data: %s\n\n", data); err != nil {
		return err
	}
	return http.NewResponseController(v.response).Flush()
}
