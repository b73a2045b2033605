package escalation

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
)

const (
	readTimeout = 460 * time.Millisecond
	// grantTimeout is how long a read that lacks tokens waits for a nearby member to grant them.
	grantTimeout = 20 * time.Millisecond
	// exhaustionDuration is how long after a refusal for lack of a token reads are refused without waiting.
	exhaustionDuration = time.Second
	// A read of at most a standing grant / wholeReadDivisor keys gets tokens for all of them or for none. For
	// larger reads, the tokens that every node would hold until it has enough are too much of max_rate.
	wholeReadDivisor = 8

	// ReasonNoMember refuses a key that no member could answer.
	ReasonNoMember = "cannot escalate: no source member is reachable and within the budget"
)

// pathRead is the items of one Read that belong to one path.
type pathRead struct {
	path *config.Path
	// maxAge is the age above which an answer is of no use.
	maxAge      time.Duration
	itemIndexes []int
}

// sentRead is the items that got tokens.
type sentRead struct {
	pendingCall
	itemIndexes []int
	sentAt      clock.Time
}

// Read answers or refuses the items of batch at itemIndexes, whose keys belong to base tables, within
// 500 ms. The items that get tokens are read at one index. It applies no policy and sets no Limits:
// the caller checks each answer's Moment. batch.Budget, if set, is the age that the caller needs.
func (c *Client) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int) {
	deadline := time.Now().Add(readTimeout)
	cfg := c.env.Config.Load()
	reads := groupByPath(cfg, batch, itemIndexes)
	if cfg.Escalation.MaxRate > 0 {
		c.waitForTokens(ctx, reads)
	}
	sent := c.sendRead(cfg, batch, reads)
	if sent.link == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	payload, err := c.waitForReply(ctx, sent.pendingCall)
	if err == nil {
		err = lookup.DecodeResponse(payload, len(sent.itemIndexes), sent.sentAt, func(position int, answer lookup.Answer) {
			batch.Items[sent.itemIndexes[position]].Answer = answer
		})
	}
	if err != nil {
		refuseItems(batch, sent.itemIndexes, "escalation failed: "+err.Error())
	}
}

func refuseItems(batch *lookup.Batch, itemIndexes []int, reason string) {
	for _, i := range itemIndexes {
		batch.Items[i].Refuse(reason)
	}
}

// groupByPath returns the items by path, the tightest first, and marks those with an invalid key.
func groupByPath(cfg *config.Config, batch *lookup.Batch, itemIndexes []int) []pathRead {
	var reads []pathRead
	for _, i := range itemIndexes {
		table, err := cfg.ResolveKey(batch.Items[i].Key)
		if err != nil {
			batch.Items[i].Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
			continue
		}
		position, isKnown := slices.BinarySearchFunc(reads, table.Path, func(read pathRead, path *config.Path) int { return read.path.Index - path.Index })
		if !isKnown {
			limits := table.Path.Limits.TightenBudget(batch.Budget)
			read := pathRead{path: table.Path, maxAge: limits.Budget - limits.ComputeReserve(batch.Reserve)}
			if !batch.RequiresFresh {
				read.maxAge = max(read.maxAge, limits.MaxStale)
			}
			reads = slices.Insert(reads, position, read)
		}
		reads[position].itemIndexes = append(reads[position].itemIndexes, i)
	}
	return reads
}

// selectLink returns the best link among those with tokens for the most keys, or nil if none can serve
// any. isShort says that it lacks tokens for keys that it could serve.
func (c *Client) selectLink(reads []pathRead, now time.Time) (selected *link, isShort bool) {
	bestCount := -1
	for _, l := range c.links {
		servableCount, coveredCount := 0, 0
		for _, read := range reads {
			if l.canServe(read.maxAge, now) {
				servableCount += len(read.itemIndexes)
				coveredCount += min(len(read.itemIndexes), l.getStock(read.path.Name).count)
			}
		}
		coveredCount = min(servableCount, coveredCount+l.getStock(classStanding).count)
		if servableCount > 0 && coveredCount > bestCount {
			selected, bestCount, isShort = l, coveredCount, coveredCount < servableCount
		}
	}
	return selected, isShort && !negativecontrol.IsEnabled(negativecontrol.NoEscalationCap)
}

// waitForTokens records the demand. If tokens are short, the cap was not recently reached and a member
// is near, it waits up to grantTimeout for more.
func (c *Client) waitForTokens(ctx context.Context, reads []pathRead) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, read := range reads {
		c.recordDemand(read.path.Name, len(read.itemIndexes), now)
	}
	if _, isShort := c.selectLink(reads, now); !isShort || now.Before(c.exhaustedUntil) {
		return
	}
	c.updateDemands(now)
	ctx, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	for c.links[0].typicalRoundTrip < grantTimeout && ctx.Err() == nil {
		granted := c.granted
		c.mutex.Unlock()
		select {
		case <-granted:
		case <-ctx.Done():
		}
		c.mutex.Lock()
		if _, isShort := c.selectLink(reads, time.Now()); !isShort {
			return
		}
	}
}

// computeCoveredShare returns the share of its keys for which every path has tokens. Keys of several paths
// are the inputs of view rows, and a row that lacks one input would waste the tokens of the others.
func (l *link) computeCoveredShare(reads []pathRead) float64 {
	share := 1.0
	for _, read := range reads {
		tokenCount := l.getStock(read.path.Name).count + l.getStock(classStanding).count/len(reads)
		share = min(share, float64(tokenCount)/float64(len(read.itemIndexes)))
	}
	return share
}

// DescribeNoToken returns the reason that refuses a key without a token.
func DescribeNoToken(cfg *config.Config) string {
	return fmt.Sprintf("cannot escalate: %s under max_rate=%d", lookup.NoTokenReason, cfg.Escalation.MaxRate)
}

func countKeys(reads []pathRead) (keyCount int) {
	for _, read := range reads {
		keyCount += len(read.itemIndexes)
	}
	return keyCount
}

// sendRead sends the items that get tokens to one member and refuses the others.
func (c *Client) sendRead(cfg *config.Config, batch *lookup.Batch, reads []pathRead) (sent sentRead) {
	now := time.Now()
	var noTokenIndexes, noMemberIndexes []int
	c.mutex.Lock()
	l, isShort := c.selectLink(reads, now)
	share := 1.0
	switch {
	case !isShort:
		c.coveredAt = now
	case countKeys(reads) <= c.computeStandingCount(cfg)/wholeReadDivisor && now.Sub(c.coveredAt) < exhaustionDuration:
		// A request is fresh only if all of its keys are, and a partial read would delay its refusal.
		share = 0
	case len(reads) > 1:
		share = l.computeCoveredShare(reads)
	}
	for _, read := range reads {
		if l == nil || !l.canServe(read.maxAge, now) {
			noMemberIndexes = append(noMemberIndexes, read.itemIndexes...)
			continue
		}
		count := l.takeTokens(read.path.Name, min(int(math.Round(share*float64(len(read.itemIndexes)))), keyspace.MaxBatchKeys-len(sent.itemIndexes)))
		sent.itemIndexes, noTokenIndexes = append(sent.itemIndexes, read.itemIndexes[:count]...), append(noTokenIndexes, read.itemIndexes[count:]...)
	}
	if len(sent.itemIndexes) > 0 {
		sent.sentAt = c.env.Clock.Now()
		sent.pendingCall = l.startCall(kindRead, func(buffer []byte) []byte { return batch.AppendRequest(buffer, sent.itemIndexes) })
	}
	if len(noTokenIndexes) > 0 {
		c.exhaustedUntil = now.Add(exhaustionDuration)
	}
	c.mutex.Unlock()
	refuseItems(batch, noMemberIndexes, ReasonNoMember)
	if len(noTokenIndexes) > 0 {
		refuseItems(batch, noTokenIndexes, DescribeNoToken(cfg))
	}
	c.sentCount.Add(float64(len(sent.itemIndexes)))
	c.noTokenCount.Add(float64(len(noTokenIndexes)))
	c.noMemberCount.Add(float64(len(noMemberIndexes)))
	return sent
}
