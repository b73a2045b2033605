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
	var short, tall []int
	classify := func(rank int) {
		if heights[rank] < 1 {
			short = append(short, rank)
		} else {
			tall = append(tall, rank)
		}
	}
	for rank := range heights {
		heights[rank] *= float64(rankCount) / sum
		columns[rank].alias = uint32(rank)
		classify(rank)
	}
	for len(short) > 0 && len(tall) > 0 {
		receiver, donor := short[len(short)-1], tall[len(tall)-1]
		short, tall = short[:len(short)-1], tall[:len(tall)-1]
		columns[receiver] = aliasColumn{threshold: uint32(heights[receiver] * math.MaxUint32), alias: uint32(donor)}
		heights[donor] -= 1 - heights[receiver]
		classify(donor)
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
