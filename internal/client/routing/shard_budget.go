package routing

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ShardBudget bounds the hedges, retries and optional dials of the reads of one shard. With one budget for all of n
// shards, an overloaded one would get n times its share of those.
type ShardBudget struct {
	retries    *RetryBudget
	breaker    circuitBreaker
	congestion congestionLimit
	// optionalDialCost is the number of requests that pay for the optional dials so far.
	optionalDialCost atomic.Int64
}

// GetShardBudget returns the ReadOptions.Budget of the shard with slots.
func (p *Pool) GetShardBudget(slots keyspace.SlotRange) *ShardBudget {
	if slots == keyspace.AllSlots {
		return &p.defaultBudget
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shardBudgets[slots] == nil {
		p.shardBudgets[slots] = &ShardBudget{retries: &RetryBudget{windowStart: time.Now()}}
	}
	return p.shardBudgets[slots]
}

func (p *Pool) selectBudget(options *ReadOptions) *ShardBudget {
	if options.Budget != nil {
		return options.Budget
	}
	return &p.defaultBudget
}

// recordRead counts a first attempt. The Pool's RetryBudget also has the totals of all shards.
func (p *Pool) recordRead(options *ReadOptions) {
	p.RetryBudget.RecordRequest()
	if budget := p.selectBudget(options); budget != &p.defaultBudget {
		budget.retries.RecordRequest()
	}
}

func (p *Pool) recordReadEnd(options *ReadOptions, hasReply bool) {
	p.RetryBudget.RecordEnd(hasReply)
	if budget := p.selectBudget(options); budget != &p.defaultBudget {
		budget.retries.RecordEnd(hasReply)
	}
}

func (p *Pool) admitAttempt(options *ReadOptions, limit attemptLimit) bool {
	budget := p.selectBudget(options)
	isAdmitted := budget.retries.admitAttempt(limit)
	if isAdmitted && limit != failoverLimit && budget != &p.defaultBudget {
		p.RetryBudget.admittedCount.Add(1)
	}
	return isAdmitted
}
