package escalation

import (
	"context"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Proxy serves wire.ServiceEscalation on a gateway. Its callers need no tokens: its own Client holds
// them, and merges their reads.
type Proxy struct{ client *Client }

// NewProxy returns a Proxy and registers it.
func NewProxy(env *environment.Environment) *Proxy {
	p := &Proxy{client: NewClient(env)}
	env.Server.Handle(wire.ServiceEscalation, p.serveConnection)
	return p
}

// Run works until ctx ends.
func (p *Proxy) Run(ctx context.Context) error { return p.client.Run(ctx) }

func (p *Proxy) serveConnection(ctx context.Context, conn *wire.Conn) {
	var announcements sync.WaitGroup
	defer announcements.Wait()
	announcements.Go(func() {
		for ctx.Err() == nil {
			_, changed := p.client.sourceHealth.Watch()
			p.sendStatus(conn, statusFrame{})
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	serveFrames(conn, p.client.env.Clock, &p.client.env.ReplyMemory, frameHandlers{
		serveDemand: func(demand demandFrame) error {
			if !demand.isKeepAlive {
				p.client.mutex.Lock()
				p.client.markActive(time.Now())
				p.client.mutex.Unlock()
			}
			p.sendStatus(conn, statusFrame{isEcho: true, demandSentAt: demand.sentAt})
			return nil
		},
		admitRead: func(*lookup.Batch) error { return nil },
		readBatch: func(batch *lookup.Batch, _ callerClock) {
			itemIndexes := make([]int, len(batch.Items))
			for i := range itemIndexes {
				itemIndexes[i] = i
			}
			p.client.Read(ctx, batch, itemIndexes)
			for i := range batch.Items {
				batch.Arena.ReserveValue(&batch.Items[i].Answer, len(batch.Items[i].Value))
			}
			if ctx.Err() != nil {
				// The gateway is stopping. Without a reply, the caller asks another.
				conn.Close()
			} else if batch.Items[0].Code == lookup.CodeNoToken {
				p.sendStatus(conn, statusFrame{})
			}
		},
	})
}

// sendStatus completes status with the state of the source, as this gateway sees it.
func (p *Proxy) sendStatus(conn *wire.Conn, status statusFrame) {
	c, now := p.client, time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status.age, status.lacksQuorum = c.computeSourceAge(now), !c.reachesQuorum(now)
	for class, demand := range c.classes {
		if demand.isShort(now) {
			status.shortClasses = append(status.shortClasses, class)
		}
	}
	sendFrame(conn, kindStatus, status.appendTo)
}
