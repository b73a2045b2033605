package simnet

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	maxPacketBytes = 1460
	// packetsPerSegment includes an acknowledgement for every second packet.
	packetsPerSegment = 1.5
	// A dropped segment is sent again after minRetransmissionDelay, and a SYN after minSYNDelay. Both double, as in Linux.
	minRetransmissionDelay = 200 * time.Millisecond
	minSYNDelay            = time.Second
)

// PacketLimit bounds the packets that a host sends and receives together. The zero value is no limit.
type PacketLimit struct {
	PacketsPerSecond float64
	// A packet that would wait longer than MaxQueueDelay is dropped.
	MaxQueueDelay time.Duration
}

// SetPacketLimit applies to the hosts called hostName, and to their open connections.
func (n *Network) SetPacketLimit(hostName string, limit PacketLimit) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	queue := n.getQueue(hostName)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.limit = limit
}

// getQueue needs the mutex.
func (n *Network) getQueue(hostName string) *packetQueue {
	if n.queues[hostName] == nil {
		n.queues[hostName] = new(packetQueue)
	}
	return n.queues[hostName]
}

// getQueues needs the mutex.
func (n *Network) getQueues(sender, receiver *Host) [2]*packetQueue {
	return [2]*packetQueue{n.getQueue(sender.name), n.getQueue(receiver.name)}
}

func (q *packetQueue) enqueue(packetCount float64) (delay time.Duration, isDropped bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.limit.PacketsPerSecond == 0 {
		return 0, false
	}
	if delay = max(0, time.Until(q.idleAt)); delay > q.limit.MaxQueueDelay {
		return 0, true
	}
	delay += time.Duration(packetCount / q.limit.PacketsPerSecond * float64(time.Second))
	q.idleAt = time.Now().Add(delay)
	return delay, false
}

// enqueuePackets returns the time that packets spend in the queues of their sender and their receiver.
func enqueuePackets(queues [2]*packetQueue, packetCount float64) (delay time.Duration, isDropped bool) {
	for _, queue := range queues {
		wait, isDropped := queue.enqueue(packetCount)
		if isDropped {
			return 0, true
		}
		delay += wait
	}
	return delay, false
}

// exchangeSYN passes a SYN and its answer through the hosts' queues. It reports false if ctx has ended.
func (h *Host) exchangeSYN(ctx context.Context, remoteAddress string) bool {
	h.network.mutex.Lock()
	queues := [2]*packetQueue{h.network.getQueue(h.name), new(packetQueue)}
	if peer := h.network.owners[remoteAddress]; peer != nil {
		queues = h.network.getQueues(h, peer)
	}
	h.network.mutex.Unlock()
	for passedCount, retryDelay := 0, minSYNDelay; passedCount < 2; passedCount++ {
		delay, isDropped := enqueuePackets(queues, packetsPerSegment)
		if isDropped {
			passedCount, delay, retryDelay = -1, retryDelay, 2*retryDelay
		}
		if delay > 0 && !watch.Sleep(ctx, delay) {
			return false
		}
	}
	return true
}
