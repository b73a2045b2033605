// Package recovery decides when a member of the replicated log may rely on its disk.
package recovery

// State names what a member waits for.
type State string

// The states that only the operator ends.
const (
	AwaitsInit   State = "awaits_init"
	AwaitsResume State = "awaits_resume"
)

// MaxMinorityVoterCount is the largest number of voters that can be a minority of a later membership.
const MaxMinorityVoterCount = 2

// GetCommand returns the operator's command that ends s, or "".
func (s State) GetCommand() string {
	return map[State]string{AwaitsInit: "freshpath source init", AwaitsResume: "freshpath source resume"}[s]
}
