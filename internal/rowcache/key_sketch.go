package rowcache

import (
	"math"
	"math/bits"
	"sync/atomic"
)

const sketchLevelCount = 16

// keySketch estimates how many distinct keys it has seen, within about a tenth (Flajolet and Martin's probabilistic
// counting). A key sets one of 64 bits in a level, and each level gets half as many keys as the one before. Nearly
// every key finds its bit set, so readers rarely write. All methods are safe at any time.
type keySketch [sketchLevelCount]atomic.Uint64

func (s *keySketch) addKey(hash uint64) {
	level, bit := &s[bits.TrailingZeros64(hash|1<<(sketchLevelCount-1))], uint64(1)<<(hash>>58)
	if level.Load()&bit == 0 {
		level.Or(bit)
	}
}

func (s *keySketch) estimateCount() float64 {
	bitCount := 0
	for i := range s {
		bitCount += bits.OnesCount64(s[i].Load())
	}
	// The first term is the asymptote. The second makes the estimate equal to bitCount for a few keys.
	growth := math.Exp2(float64(bitCount) / 64)
	return 64 * (0.79*(growth-1) + 0.65*(1-1/growth))
}

func (s *keySketch) clearKeys() {
	for i := range s {
		s[i].Store(0)
	}
}
