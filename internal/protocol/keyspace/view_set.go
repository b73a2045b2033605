package keyspace

import (
	"slices"
	"strings"
)

// ViewSet is an immutable set of view fingerprints. The nil pointer is the empty set.
type ViewSet struct{ sortedFingerprints []string }

// NewViewSet returns the set of fingerprints, which is nil if there are none.
func NewViewSet(fingerprints ...string) *ViewSet {
	if len(fingerprints) == 0 {
		return nil
	}
	return &ViewSet{slices.Compact(slices.Sorted(slices.Values(fingerprints)))}
}

// ListFingerprints returns the elements of s in ascending order. The caller must not modify them.
func (s *ViewSet) ListFingerprints() []string {
	if s == nil {
		return nil
	}
	return s.sortedFingerprints
}

// Contains reports whether fingerprint is an element of s.
func (s *ViewSet) Contains(fingerprint string) bool {
	return slices.Contains(s.ListFingerprints(), fingerprint)
}

// ContainsAll reports whether other is a subset of s.
func (s *ViewSet) ContainsAll(other *ViewSet) bool {
	return !slices.ContainsFunc(other.ListFingerprints(), func(element string) bool { return !s.Contains(element) })
}

// ComputeUnion returns the set of the elements of s and other.
func (s *ViewSet) ComputeUnion(other *ViewSet) *ViewSet {
	return NewViewSet(slices.Concat(s.ListFingerprints(), other.ListFingerprints())...)
}

// Encode returns the form of s that follows the cause in a status row.
func (s *ViewSet) Encode() string { return strings.Join(s.ListFingerprints(), blockedViewsSeparator) }

// DecodeViewSet reverses ViewSet.Encode.
func DecodeViewSet(encoded string) *ViewSet {
	if encoded == "" {
		return nil
	}
	return NewViewSet(strings.Split(encoded, blockedViewsSeparator)...)
}
