package fault

import (
	"bytes"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// A delayed direction holds what a link of bytesPerSecond has in flight, within these limits, as a
// TCP window would. A fixed large limit would hide a slow reader from the writer for seconds.
const (
	bytesPerSecond = 128 << 20
	minWindowBytes = 256 << 10
	maxWindowBytes = 64 << 20
)

// direction follows the link from one node to another through changes of the State.
type direction struct {
	injector *Injector
	from, to string
	cached   atomic.Pointer[cachedLink]
}

type cachedLink struct {
	state *State
	link  link
}

func (d *direction) watchLink() (link, <-chan struct{}) {
	applied, replaced := d.injector.watchState()
	cached := d.cached.Load()
	if cached == nil || cached.state != applied.state {
		cached = &cachedLink{state: applied.state, link: applied.state.getLink(d.from, d.to)}
		d.cached.Store(cached)
	}
	return cached.link, replaced
}

func (d *direction) isHealthy() bool {
	current, _ := d.watchLink()
	return current == link{}
}

// delayQueue holds the bytes of one direction until its link lets them arrive. It has one producer
// and one consumer. Due times follow the current link, so ending a fault releases what is held.
type delayQueue struct {
	direction
	// closed ends every wait.
	closed <-chan struct{}
	// pushed and popped wake the consumer and the producer.
	pushed, popped chan struct{}
	timer          *watch.Timer

	mutex   sync.Mutex
	random  *rand.Rand
	buffer  bytes.Buffer
	packets []packet
}

// packet is the next byteCount bytes of the buffer, or else the end of the stream.
type packet struct {
	byteCount      int
	endCause       error
	sentAt         time.Time
	jitterFraction float64
}

func newDelayQueue(injector *Injector, from, to string, closed <-chan struct{}) *delayQueue {
	seed := fnv.New64a()
	_, _ = seed.Write([]byte(from + ">" + to))
	return &delayQueue{
		direction: direction{injector: injector, from: from, to: to}, closed: closed,
		pushed: make(chan struct{}, 1), popped: make(chan struct{}, 1),
		random: rand.New(rand.NewPCG(seed.Sum64(), uint64(time.Now().UnixNano()))),
	}
}

func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (q *delayQueue) hasSpace(delay Delay) bool {
	windowBytes := min(max((delay.Duration+delay.Jitter).Seconds()*bytesPerSecond, minWindowBytes), maxWindowBytes)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.buffer.Len() < int(windowBytes)
}

// waitForSpace blocks while the window is full. It reports false if cancel is closed first.
func (q *delayQueue) waitForSpace(cancel <-chan struct{}) bool {
	for {
		current, replaced := q.watchLink()
		if q.hasSpace(current.Delay) {
			return true
		}
		select {
		case <-q.popped:
		case <-replaced:
		case <-cancel:
			return false
		}
	}
}

// push adds data and then, if endCause is set, the end of the stream.
func (q *delayQueue) push(data []byte, endCause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.packets) == 0 {
		notify(q.pushed)
	}
	now, jitterFraction := time.Now(), q.random.Float64()
	if len(data) > 0 {
		q.buffer.Write(data)
		q.packets = append(q.packets, packet{byteCount: len(data), sentAt: now, jitterFraction: jitterFraction})
	}
	if endCause != nil {
		q.packets = append(q.packets, packet{endCause: endCause, sentAt: now, jitterFraction: jitterFraction})
	}
}

func (q *delayQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.packets) == 0
}

// clear removes the end of the stream, so that the queue can be used again.
func (q *delayQueue) clear() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.packets = nil
}

// pop blocks until bytes or the end of the stream are due. data must not be empty.
func (q *delayQueue) pop(data []byte) (int, error) {
	for {
		current, replaced := q.watchLink()
		var due <-chan time.Time
		if !current.isCut {
			byteCount, remaining, err := q.popDue(data, current.Delay)
			if byteCount > 0 || err != nil {
				return byteCount, err
			}
			due = q.startTimer(remaining)
		}
		select {
		case <-due:
		case <-q.pushed:
		case <-replaced:
		case <-q.closed:
			return 0, net.ErrClosed
		}
	}
}

func (q *delayQueue) startTimer(duration time.Duration) <-chan time.Time {
	switch {
	case duration == 0:
		return nil
	case q.timer == nil:
		q.timer = watch.NewTimer(duration)
	default:
		q.timer.Reset(duration)
	}
	return q.timer.C
}

// popDue moves due bytes to data. remaining is the time until the next packet, or zero without one.
func (q *delayQueue) popDue(data []byte, delay Delay) (byteCount int, remaining time.Duration, endCause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for len(q.packets) > 0 && byteCount < len(data) {
		head := &q.packets[0]
		remaining = max(0, delay.Duration+time.Duration(head.jitterFraction*float64(delay.Jitter))-now.Sub(head.sentAt))
		if remaining > 0 {
			break
		}
		if endCause = head.endCause; endCause != nil {
			break
		}
		count := copy(data[byteCount:], q.buffer.Next(min(head.byteCount, len(data)-byteCount)))
		byteCount += count
		if head.byteCount -= count; head.byteCount == 0 {
			q.packets = q.packets[1:]
		}
	}
	if byteCount == 0 {
		return 0, remaining, endCause
	}
	if q.buffer.Len() == 0 && q.buffer.Cap() > 4*minWindowBytes {
		q.buffer = bytes.Buffer{}
	}
	notify(q.popped)
	return byteCount, 0, nil
}
