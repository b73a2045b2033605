package stream

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	ticketTimeout = 2 * time.Second
	// ticketHedgeDelay is how long a ticket may take before another candidate is considered too. A member
	// that has just started is current, but has no tokens for up to 5 s.
	ticketHedgeDelay = 150 * time.Millisecond
)

// admission is a candidate that may be subscribed to now.
type admission struct {
	candidate Candidate
	ticket    []byte
	err       error
}

// waitForAdmission returns first with its ticket, or a healthy candidate that needs none or issues one sooner.
func (f *Follower) waitForAdmission(ctx context.Context, first Candidate) admission {
	if first.AcquireTicket == nil {
		return admission{candidate: first}
	}
	ctx, cancel := context.WithTimeout(ctx, ticketTimeout)
	defer cancel()
	results := make(chan admission)
	var askedNames []string
	for next, pendingCount := &first, 0; ; {
		if next != nil {
			askedNames, pendingCount = append(askedNames, next.Node.Name), pendingCount+1
			go acquireTicket(ctx, *next, results)
		}
		select {
		case result := <-results:
			if pendingCount--; result.err == nil || pendingCount == 0 {
				return result
			}
			next = nil
		case <-ctx.Done():
			return admission{candidate: first, err: fmt.Errorf("no bypass ticket from members=%v: %w", askedNames, ctx.Err())}
		case <-time.After(ticketHedgeDelay):
			if next = f.findAlternative(ctx, askedNames); next != nil && next.AcquireTicket == nil {
				return admission{candidate: *next}
			}
		}
	}
}

func acquireTicket(ctx context.Context, candidate Candidate, results chan<- admission) {
	ticket, err := candidate.AcquireTicket(ctx)
	if err != nil {
		err = fmt.Errorf("acquire bypass ticket: %w", err)
	}
	select {
	case results <- admission{candidate: candidate, ticket: ticket, err: err}:
	case <-ctx.Done():
	}
}

// findAlternative returns a healthy candidate that is not in askedNames and would not end the Follower.
func (f *Follower) findAlternative(ctx context.Context, askedNames []string) *Candidate {
	ctx, cancel := context.WithTimeout(ctx, ticketHedgeDelay)
	defer cancel()
	threshold := f.GetIntervals().EjectionAge
	best := f.measureCandidates(ctx, slices.DeleteFunc(slices.Clone(f.ListCandidates()), func(c Candidate) bool {
		return slices.Contains(askedNames, c.Node.Name) || f.Request.Reset == ResetNever && f.needsReset(c)
	}), threshold)
	if best == nil || best.Moment.ComputeAge(f.env.Clock.Now()) > threshold {
		return nil
	}
	return &best.candidate
}
