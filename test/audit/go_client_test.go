package audit

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/betterfield/freshpath"
)

// returnAllowance is the time between the Go client's last check and its return that the recorder cannot attribute.
const returnAllowance = 2 * stallThreshold

// goClient moves its session between clients of different regions by its token.
type goClient struct {
	*shopper
	interfaceName string
	clients       []*freshpath.Client
	session       *freshpath.Session
	buffer        freshpath.Buffer
}

func (g *goClient) startSession() { g.session = pick(g.random, g.clients...).NewSession() }

func (g *goClient) sendRead(keyCount int) {
	if g.isDrawn(0.1) {
		resumed, err := pick(g.random, g.clients...).ResumeSession(g.session.EncodeToken())
		if err != nil {
			g.reportMalformed("ResumeSession: %v", err)
			return
		}
		g.session = resumed
	}
	reads, keys := g.makeReads(g.interfaceName, "", keyCount), make([]string, keyCount)
	for i := range reads {
		keys[i] = reads[i].key
	}
	var options []freshpath.ReadOption
	if reads[0].budget > 0 {
		options = append(options, freshpath.WithBudget(reads[0].budget))
	}
	if reads[0].isSnapshot {
		options = append(options, freshpath.WithSnapshot())
	}
	session := g.session
	if reads[0].floor == impossibleFloor {
		session = pick(g.random, g.clients...).NewSession()
		for name, floor := range g.selectReadFloors(reads) {
			if err := session.RaiseFloor(name, floor); err != nil {
				g.reportMalformed("RaiseFloor: %v", err)
			}
		}
	}
	var results []freshpath.Result
	var err error
	start := readClock()
	if g.isDrawn(0.5) {
		results, err = session.GetMany(context.Background(), keys, options...)
	} else {
		results, err = session.GetManyInto(context.Background(), &g.buffer, keys, options...)
	}
	returnedAt := readClock()
	if err != nil {
		g.reportMalformed("GetMany: %v", err)
	}
	for i, result := range results {
		answer := &reads[i]
		if result.Err != nil {
			refusal, isTyped := errors.AsType[*freshpath.RefusalError](result.Err)
			if !isTyped || !errors.Is(result.Err, freshpath.ErrStale) || result.Found || result.AsOf != 0 {
				g.reportMalformed("refusal=%+v", result)
			} else {
				answer.setRefusal(string(refusal.Code))
			}
			continue
		}
		answer.setGoResult(&result)
		answer.deliveredAfter = returnedAt - returnAllowance
	}
	g.recordReads(reads, start)
}

func (r *read) setGoResult(result *freshpath.Result) {
	r.status, r.version, r.asOf, r.age, r.ttl = statusFresh, result.Version, result.AsOf, result.Age, result.TTL
	if r.measuredAfter = result.MeasuredAt.Sub(processStart); result.Degraded {
		r.status = statusDegraded
	}
	if result.Found {
		r.digest = computeDigest(r.key, string(result.Value))
	}
}

func (g *goClient) sendCommit(t *transaction) {
	var operations []freshpath.Operation
	for _, guard := range t.conditions {
		operations = append(operations, freshpath.IfVersion(guard.key, guard.version))
	}
	for _, w := range t.writes {
		if w.value == "" {
			operations = append(operations, freshpath.Delete(w.key))
		} else {
			operations = append(operations, freshpath.Set(w.key, []byte(w.value)))
		}
	}
	// A deadline that is shorter than the client's retries ends them at any stage.
	ctx, cancel := context.WithTimeout(context.Background(), pick(g.random, 3*time.Millisecond, 300*time.Millisecond, requestTimeout, requestTimeout))
	defer cancel()
	if t.hasGeneratedID = len(t.attempts) == 0 && g.isDrawn(0.5); !t.hasGeneratedID {
		operations = append(operations, freshpath.RequestID(t.marker))
	}
	start := readClock()
	index, err := g.session.Commit(ctx, operations...)
	result := outcomeUnknown
	switch {
	case err == nil:
		result = outcomeCommitted
	case errors.Is(err, freshpath.ErrConflict):
		result = outcomeConflict
	case errors.Is(err, freshpath.ErrUnavailable):
		result = outcomeUnavailable
	case !errors.Is(err, freshpath.ErrUnknownOutcome):
		g.reportMalformed("Commit: %v", err)
	}
	g.recordAttempt(t, start, 0, result, index)
}

// delayedSocket sometimes holds a reply that the cache has already sent.
type delayedSocket struct {
	net.Conn
	random *rand.Rand
}

func (s delayedSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if err == nil && s.random.IntN(300) == 0 {
		time.Sleep(pickDuration(s.random, 0, 1500*time.Millisecond))
	}
	return byteCount, err
}

func dialDelayedSocket(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return delayedSocket{socket, rand.New(rand.NewPCG(uint64(lastID.Add(1)), 0))}, nil
}

// dialClients returns a client in the first region, and one with delayed sockets in the last.
func (c *cluster) dialClients(localCacheBytes int64) (clients []*freshpath.Client) {
	for _, options := range []freshpath.Options{
		{Addresses: []string{c.caches[0].RESPAddress}, LocalCacheBytes: localCacheBytes},
		{Addresses: []string{c.caches[len(c.caches)-1].RESPAddress}, LocalCacheBytes: localCacheBytes, DialContext: dialDelayedSocket},
	} {
		waitUntil(c.t, "a Go client connected", func() bool {
			connected, err := freshpath.Dial(c.t.Context(), options)
			if err == nil {
				clients = append(clients, connected)
				c.t.Cleanup(func() { _ = connected.Close() })
			}
			return err == nil
		})
	}
	return clients
}
