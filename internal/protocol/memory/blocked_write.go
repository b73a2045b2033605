package memory

const (
	// overflowDivisor is the part of a budget by which small blocked writes, or input buffers, can exceed it.
	overflowDivisor = 4
	// A write of minAdmittedBytes holds a read that the Budget has admitted, so it needs no other limit.
	minAdmittedBytes = 2 * UnchargedBytes
)

// TryChargeBlockedWrite charges b the UnchargedBytes of a connection whose socket is too full for byteCount bytes,
// because its client can keep that memory. If it fails, the connection must be closed. b may be nil.
func (b *Budget) TryChargeBlockedWrite(byteCount int) (release func(), isCharged bool) {
	switch {
	case b == nil:
		return func() {}, true
	case byteCount >= minAdmittedBytes || b.GetUsedBytes() < b.GetMaxBytes():
		b.usedBytes.Add(UnchargedBytes)
		return func() { b.usedBytes.Add(-UnchargedBytes) }, true
	case b.overflowBytes.Add(UnchargedBytes) <= int64(b.GetMaxBytes()/overflowDivisor):
		return func() { b.overflowBytes.Add(-UnchargedBytes) }, true
	}
	b.overflowBytes.Add(-UnchargedBytes)
	return nil, false
}
