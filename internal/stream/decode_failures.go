package stream

import (
	"cmp"
	"fmt"
	"strings"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// DecodeFailures holds, for each Follower of a process, the last message since its last watermark that it or its upstream
// could not decode. No retry repairs that, so the node's status names it. It is safe for concurrent use.
type DecodeFailures struct {
	// descriptions maps a *Follower to a string.
	descriptions sync.Map
}

// recordFailure ignores every other kind of cause. It compares the text, which is all that an upstream's error has.
func (d *DecodeFailures) recordFailure(f *Follower, upstreamName string, cause error) {
	if strings.Contains(cause.Error(), codec.ErrMalformed.Error()) {
		d.descriptions.Store(f, fmt.Sprintf("compatible binaries, because the stream of %s from upstream=%s cannot be decoded: %.200s",
			cmp.Or(f.Request.Dataset, "the base tables"), upstreamName, cause))
	}
}

func (d *DecodeFailures) clearFailure(f *Follower) { d.descriptions.Delete(f) }

// DescribeWait returns what one of the affected streams waits for, or "".
func (d *DecodeFailures) DescribeWait() (description string) {
	for _, other := range d.descriptions.Range {
		description = max(description, other.(string))
	}
	return description
}
