package freshness

import "time"

// Policy says what a path does with a read that is past its budget.
type Policy string

// The policies.
const (
	// PolicyEscalate asks the source, within the escalation cap, and otherwise refuses.
	PolicyEscalate Policy = "escalate"
	// PolicyDegrade answers with a label up to MaxStale, and then refuses.
	PolicyDegrade Policy = "degrade"
	// PolicyRefuse refuses at once.
	PolicyRefuse Policy = "refuse"
)

// MayEscalate reports whether a key that no layer can answer within its Limits goes to the source.
func (p Policy) MayEscalate() bool { return p != PolicyRefuse }

// Status is the label of an answer.
type Status uint8

// The statuses. The zero value refuses.
const (
	StatusRefused Status = iota
	StatusFresh
	StatusDegraded
)

// String returns the name that the client protocols use.
func (s Status) String() string {
	return [...]string{"refused", "fresh", "degraded"}[s]
}

// Limits are the ages at which an answer changes its Status.
type Limits struct {
	// Budget is the largest age of a fresh answer.
	Budget time.Duration
	// MaxStale is the largest age of a degraded answer. It is zero unless the policy is degrade.
	MaxStale time.Duration
}

// TightenBudget applies a budget that a request asked for. Zero, or a looser one, has no effect.
func (l Limits) TightenBudget(requested time.Duration) Limits {
	if requested > 0 {
		l.Budget = min(l.Budget, requested)
	}
	return l
}

// Intersect returns limits that give no answer a better Status than l or other does.
func (l Limits) Intersect(other Limits) Limits {
	return Limits{Budget: min(l.Budget, other.Budget), MaxStale: min(l.MaxStale, other.MaxStale)}
}

// ComputeReserve returns the part of the budget that is kept for delivering the reply.
func (l Limits) ComputeReserve(deliveryReserve time.Duration) time.Duration {
	return min(deliveryReserve, l.Budget/4)
}

// ComputeTTL returns how long an answer of this status and age stays fresh. An unverified age can be below the budget.
func (l Limits) ComputeTTL(status Status, age time.Duration) time.Duration {
	if status != StatusFresh {
		return 0
	}
	return max(0, l.Budget-age)
}

// ClassifyAge labels an answer. deliveryReserve is zero where the receiver checks the age again.
func (l Limits) ClassifyAge(age, deliveryReserve time.Duration) Status {
	switch {
	case age <= l.Budget-l.ComputeReserve(deliveryReserve):
		return StatusFresh
	case l.MaxStale > 0 && age <= l.MaxStale:
		return StatusDegraded
	default:
		return StatusRefused
	}
}
