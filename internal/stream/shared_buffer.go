package stream

import "sync"

// minSharedBufferBytes is what each Follower may hold while a SharedBuffer is full, so small segments never wait.
const minSharedBufferBytes = largeSegmentBytes

// SharedBuffer bounds the changes that several Followers have received and not yet applied, to about MaxBytes and one
// segment. All may receive until a quarter is used, so the queues of slow Sinks cannot fill it. The size of a segment is
// unknown before its last part, so from then on one at a time completes its own. A nil SharedBuffer has no limit.
type SharedBuffer struct {
	MaxBytes int

	mutex sync.Mutex
	// total is the sum of all uses.
	total bufferUse
	// completing is the one that may go on receiving parts, or nil.
	completing *bufferUse
	// released, unless it is nil, is closed by the next release.
	released chan struct{}
}

// bufferUse is one Follower's part of a SharedBuffer, whose mutex guards it.
type bufferUse struct {
	// partBytes belong to an incomplete segment, and segmentBytes are queued or being applied.
	partBytes, segmentBytes int
}

func (u *bufferUse) countBytes() int { return u.partBytes + u.segmentBytes }

// addSegmentBytes takes a negative byteCount for a release.
func (b *SharedBuffer) addSegmentBytes(use *bufferUse, byteCount int) {
	if b == nil || byteCount == 0 {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addBytes(use, 0, byteCount)
}

func (b *SharedBuffer) setPartBytes(use *bufferUse, byteCount int) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if byteCount == 0 && b.completing == use {
		b.completing = nil
	}
	b.addBytes(use, byteCount-use.partBytes, 0)
}

// addBytes requires the mutex.
func (b *SharedBuffer) addBytes(use *bufferUse, partBytes, segmentBytes int) {
	use.partBytes, use.segmentBytes = use.partBytes+partBytes, use.segmentBytes+segmentBytes
	b.total.partBytes, b.total.segmentBytes = b.total.partBytes+partBytes, b.total.segmentBytes+segmentBytes
	if partBytes+segmentBytes < 0 && b.released != nil {
		close(b.released)
		b.released = nil
	}
}

// checkAdmission returns nil if use may receive another frame, and otherwise a channel that closes at the next release.
func (b *SharedBuffer) checkAdmission(use *bufferUse) <-chan struct{} {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.completing == use || b.total.countBytes() < b.MaxBytes/4 || use.countBytes() <= minSharedBufferBytes {
		return nil
	} else if b.completing == nil && use.segmentBytes == 0 && b.total.segmentBytes < b.MaxBytes/4*3 {
		b.completing = use
		return nil
	}
	if b.released == nil {
		b.released = make(chan struct{})
	}
	return b.released
}
