package source

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// burstShare of a second's bytes may be sent at once, and the rate is lower by as much.
	burstShare            = 0.05
	bandwidthPollInterval = 2 * time.Millisecond
	// A frame of the tightest path that exceeds that burst does not wait either, if it fits in
	// largeFrameShare of its second. Bytes that are sent within sentGroupInterval leave that second together.
	largeFrameShare   = 0.75
	sentGroupInterval = 10 * time.Millisecond
	// A stream is admitted while it and those of at least its priority need at most admittedShare of the rate.
	admittedShare = 0.8
	// The rate of a class's streams is averaged over rateTimeConstant. Once all of them have left, the
	// estimate decays over idleTimeConstant, which keeps them from returning into the same shortage.
	rateTimeConstant = 250 * time.Millisecond
	idleTimeConstant = 10 * time.Second
	// maxRateFactor bounds an estimate, as a multiple of the member's rate, and so the time that it takes to decay.
	maxRateFactor = 8
	// starvedRateFactor is the estimate after a stream has left for lack of bandwidth.
	starvedRateFactor = 2
)

var errBypassOff = errors.New("bypass streams are off: this member's share of max_bypass_bandwidth is 0")

// bypassLimiter is the stream.BandwidthLimiter for a member's share of max_bypass_bandwidth. It is a token
// bucket with priorities: a stream with a looser budget must leave more in the bucket, so it gets nothing
// while tighter ones keep the bucket low. Its subscriber then moves to a replica.
type bypassLimiter struct {
	env       *environment.Environment
	sentBytes prometheus.Counter

	mutex sync.Mutex
	// bytesPerSecond derives from configuration and placement.
	configuration         *config.Config
	placement             *topology.Map
	bytesPerSecond, level float64
	updatedAt             time.Time
	// classes are indexed by the number of paths that are tighter than their streams.
	classes []streamClass
	// sentGroups are those of the last second, and hold recentBytes in all.
	sentGroups  []sentGroup
	recentBytes float64
}

type sentGroup struct {
	endsAt    time.Time
	byteCount float64
}

type streamClass struct {
	streamCount int
	// bytesPerSecond is the mean rate of one stream.
	bytesPerSecond float64
}

func newBypassLimiter(env *environment.Environment) *bypassLimiter {
	return &bypassLimiter{env: env, sentBytes: promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "freshpath_source_bypass_bytes_total", Help: "Bytes that this member has streamed directly to caches and view builders.",
	})}
}

// update follows the settings and the time.
func (b *bypassLimiter) update() {
	if configuration, placement := b.env.Config.Load(), b.env.Topology.Load(); configuration != b.configuration || placement != b.placement {
		b.configuration, b.placement = configuration, placement
		b.bytesPerSecond = float64(members.ComputeShare(configuration.Escalation.MaxBypassBandwidth, placement, b.env.Self.Name))
	}
	now, burst := time.Now(), b.bytesPerSecond*burstShare
	seconds := now.Sub(b.updatedAt).Seconds()
	b.level, b.updatedAt = min(burst, b.level+seconds*(b.bytesPerSecond-burst)), now
	for len(b.sentGroups) > 0 && now.Sub(b.sentGroups[0].endsAt) > time.Second {
		b.recentBytes, b.sentGroups = b.recentBytes-b.sentGroups[0].byteCount, b.sentGroups[1:]
	}
	for i := range b.classes {
		timeConstant := rateTimeConstant
		if b.classes[i].streamCount == 0 {
			timeConstant = idleTimeConstant
		}
		b.classes[i].bytesPerSecond *= math.Exp(-seconds / timeConstant.Seconds())
	}
}

func (b *bypassLimiter) findClassIndex(budget time.Duration) (index int) {
	for paths := b.configuration.Paths; index < len(paths)-1 && paths[index].Limits.Budget < budget; {
		index++
	}
	for len(b.classes) <= index {
		b.classes = append(b.classes, streamClass{})
	}
	return index
}

// CheckCapacity implements stream.BandwidthLimiter.
func (b *bypassLimiter) CheckCapacity(budget time.Duration, isStale bool) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.update()
	if b.bytesPerSecond == 0 {
		return errBypassOff
	}
	index := b.findClassIndex(budget)
	neededRate := b.classes[index].bytesPerSecond
	if isStale && b.classes[index].streamCount == 0 {
		// The estimate is that of streams that have left, and this one has nothing to lose. It gives a new measurement.
		neededRate = 0
	}
	for _, class := range b.classes[:index+1] {
		neededRate += float64(class.streamCount) * class.bytesPerSecond
	}
	if neededRate > admittedShare*b.bytesPerSecond {
		return fmt.Errorf("bypass streams would need %.0f bytes/s, and this member's share of max_bypass_bandwidth is %.0f", neededRate, b.bytesPerSecond)
	}
	return nil
}

// OpenThrottle implements stream.BandwidthLimiter.
func (b *bypassLimiter) OpenThrottle(budget time.Duration) (_ stream.Throttle, release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.update()
	index := b.findClassIndex(budget)
	b.classes[index].streamCount++
	reservedShare := float64(index) / float64(len(b.configuration.Paths))
	throttle := func(ctx context.Context, byteCount int) (bool, error) {
		return b.waitForBytes(ctx, byteCount, index, reservedShare)
	}
	return throttle, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.update()
		b.classes[index].streamCount--
	}
}

// takeBytes returns how many of byteCount bytes may be sent now, and counts them as sent.
func (b *bypassLimiter) takeBytes(byteCount, reservedShare float64) float64 {
	burst := b.bytesPerSecond * burstShare
	if reservedShare > 0 || byteCount <= burst || b.recentBytes+byteCount > largeFrameShare*b.bytesPerSecond {
		byteCount = max(0, min(byteCount, min(b.level, b.bytesPerSecond-b.recentBytes)-burst*reservedShare))
		b.level -= byteCount
	}
	if len(b.sentGroups) == 0 || b.updatedAt.After(b.sentGroups[len(b.sentGroups)-1].endsAt) {
		b.sentGroups = append(b.sentGroups, sentGroup{endsAt: b.updatedAt.Add(sentGroupInterval)})
	}
	b.sentGroups[len(b.sentGroups)-1].byteCount += byteCount
	b.recentBytes += byteCount
	return byteCount
}

// waitForBytes takes the tokens of a frame before it is sent, in parts if it exceeds the bucket.
func (b *bypassLimiter) waitForBytes(
	ctx context.Context, byteCount, classIndex int, reservedShare float64,
) (hasWaited bool, err error) {
	for remaining, isFirst := float64(byteCount), true; ; isFirst = false {
		b.mutex.Lock()
		b.update()
		class := &b.classes[classIndex]
		if isFirst {
			class.bytesPerSecond = min(class.bytesPerSecond+remaining/float64(class.streamCount)/rateTimeConstant.Seconds(), maxRateFactor*b.bytesPerSecond)
		}
		remaining -= b.takeBytes(remaining, reservedShare)
		isOff := b.bytesPerSecond == 0
		b.mutex.Unlock()
		switch {
		case isOff:
			return !isFirst, errBypassOff
		case remaining <= 0:
			b.sentBytes.Add(float64(byteCount))
			return !isFirst, nil
		case !watch.Sleep(ctx, bandwidthPollInterval):
			// The subscriber has left while it lacked bandwidth, so it needs more than was measured.
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.classes[classIndex].bytesPerSecond = max(b.classes[classIndex].bytesPerSecond, starvedRateFactor*b.bytesPerSecond)
			return true, ctx.Err()
		}
	}
}
