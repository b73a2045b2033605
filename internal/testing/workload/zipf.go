package workload

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// zipfSampler draws ranks in constant time by Walker's alias method. rand.Zipf needs an exponent above 1.
type zipfSampler []aliasColumn

type aliasColumn struct {
	// threshold is the probability, in units of 2^-32, of the column's own rank rather than alias.
	threshold uint32
	alias     uint32
}

func newZipfSampler(rankCount int, exponent float64) zipfSampler {
	heights := make([]float64, rankCount)
	var sum float64
	for rank := range heights {
		heights[rank] = math.Pow(float64(rank+1), -exponent)
		sum += heights[rank]
	}
	columns := make(zipfSampler, rankCount)
	var underfull, overfull []int
	classify := func(rank int) {
		if heights[rank] < 1 {
			underfull = append(underfull, rank)
		} else {
			overfull = append(overfull, rank)
		}
	}
	for rank := range heights {
		heights[rank] *= float64(rankCount) / sum
		columns[rank].alias = uint32(rank)
		classify(rank)
	}
	for len(underfull) > 0 && len(overfull) > 0 {
		small, large := underfull[len(underfull)-1], overfull[len(overfull)-1]
		underfull, overfull = underfull[:len(underfull)-1], overfull[:len(overfull)-1]
		columns[small] = aliasColumn{threshold: uint32(heights[small] * math.MaxUint32), alias: uint32(large)}
		heights[large] -= 1 - heights[small]
		classify(large)
	}
	return columns
}

func (z zipfSampler) drawRank(random *rand.Rand) int {
	rank, fraction := bits.Mul64(random.Uint64(), uint64(len(z)))
	if column := z[rank]; uint32(fraction>>32) >= column.threshold {
		return int(column.alias)
	}
	return int(rank)
}
