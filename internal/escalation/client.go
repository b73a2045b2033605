// Package escalation caps the reads and bypass requests that reach the source.
package escalation

import (
	"context"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/lookup"
	"github.com/betterfield/freshpath/internal/stream"
)

// Client holds one node's escalation tokens. It is safe for concurrent use.
type Client struct{}

// NewClient returns a Client that connects in Run.
func NewClient(*environment.Environment) *Client { return &Client{} }

// Run works until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// Prepare is a hint that lag has begun, so that tokens arrive before the first Read. It is cheap,
// and its effect lasts about a second.
func (c *Client) Prepare() {}

// Read answers or refuses the items of batch at itemIndexes, whose keys belong to base tables, within
// 500 ms. The items that get tokens are read at one index. It applies no policy and sets no Limits:
// the caller checks each answer's Moment. batch.Budget, if set, is the age that the caller needs.
func (c *Client) Read(_ context.Context, batch *lookup.Batch, itemIndexes []int) {
	for _, i := range itemIndexes {
		batch.Items[i].Refuse("escalation is not implemented yet")
	}
}

// ListBypassCandidates returns the source members, nearest first, or nothing when bypass is off.
func (c *Client) ListBypassCandidates() []stream.Candidate { return nil }
