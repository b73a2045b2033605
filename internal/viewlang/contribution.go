package viewlang

import "github.com/betterfield/freshpath/internal/protocol/codec"

// Contribution is what one input row adds to one output row: the output key, its boundaries, and then one term for
// each aggregate, or a single term in other kinds of view. It is empty if the row adds nothing.
//
// That of a failed row starts with failedContributionMarker and its Extent, and has a single term, whose
// value is the failure.
type Contribution []byte

// failedContributionMarker is the length of no output key.
const failedContributionMarker = 0

// Extent says which output rows an input row fails.
type Extent uint8

// The extents.
const (
	// ExtentNotFailed: the row has not failed.
	ExtentNotFailed Extent = iota
	// ExtentKey: the row at the output key.
	ExtentKey
	// ExtentPrefix: the output key cannot be computed, so every row that starts with its known part.
	ExtentPrefix
)

// GetExtent returns the extent of the row's failure.
func (c Contribution) GetExtent() Extent {
	if len(c) == 0 || c[0] != failedContributionMarker {
		return ExtentNotFailed
	}
	return Extent(c[1])
}

// Split returns the output key and the terms, which alias c.
func (c Contribution) Split() (outputKey []byte, terms Terms) {
	outputKey = c.SplitInto(&terms)
	return outputKey, terms
}

// SplitInto is Split without a copy of the terms.
func (c Contribution) SplitInto(terms *Terms) (outputKey []byte) {
	if len(c) == 0 {
		*terms = Terms{}
		return nil
	}
	if c[0] == failedContributionMarker {
		c = c[2:]
	}
	outputKey, c = codec.CutBytes(c)
	terms.Boundaries, terms.remaining = codec.CutBytes(c)
	return outputKey
}

func appendFailedContribution(buffer []byte, extent Extent, outputKey, failure []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, failedContributionMarker, byte(extent)), outputKey)
	return appendTerm(codec.AppendBytes(buffer, ""), nil, failure)
}

// Terms iterates over the terms of a Contribution.
type Terms struct {
	// Boundaries differs between two rows whose output keys are equal, but come from different values, as a:b and c
	// do from a and b:c. It is empty unless a value contains the separator after it.
	Boundaries []byte
	remaining  []byte
}

// ReadNext returns the next term. Lower ranks come first in the output, and value is JSON text. For a
// sum, rank is the Decimal encoding and value is empty. Both are empty for a count or a null argument. For a
// projection to another key, rank is a hash of value.
func (t *Terms) ReadNext() (rank, value []byte) {
	if len(t.remaining) == 0 {
		return nil, nil
	}
	rank, remaining := codec.CutBytes(t.remaining)
	value, t.remaining = codec.CutBytes(remaining)
	return rank, value
}

func appendTerm(buffer, rank, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(buffer, rank), value)
}
