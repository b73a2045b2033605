package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// regionMovePeriod is the mean number of reads between two moves of a session.
const regionMovePeriod = 10

// dialClients connects one Go client in each region. They share the clock of the first one's host.
func (c *cluster) dialClients(ctx context.Context) (*workload.ClientStore, error) {
	var regions []freshpath.Options
	for _, region := range c.regions {
		options := freshpath.Options{Region: region, CommitTimeout: c.plan.commitTimeout, DialContext: c.network.NewHost(clientPrefix + region).Dial}
		for _, m := range c.listRole(topology.RoleCache) {
			if m.node.Region == region {
				options.Addresses = append(options.Addresses, m.node.RESPAddress)
			}
		}
		if len(regions) == 1 {
			// Sessions move between clients with and without a local cache.
			options.LocalCacheBytes = 1 << 20
		}
		regions = append(regions, options)
	}
	return workload.DialClients(clock.WithClock(ctx, fault.NewInjector(clientPrefix+c.regions[0], c.faults, clock.NewRuntime())), regions)
}

// regionSwitchingStore moves sessions between regions far more often than the workload does. If it has
// redisClients, half of its sessions read through them.
type regionSwitchingStore struct {
	workload.Store
	config       *config.Config
	redisClients []*redis.Client
}

func (s regionSwitchingStore) NewSession(regionIndex int) workload.Session {
	if len(s.redisClients) > 0 && rand.IntN(2) == 0 {
		return &redisSession{Session: s.Store.NewSession(regionIndex), config: s.config, clients: s.redisClients, floors: map[*config.Path]uint64{}}
	}
	return regionSwitchingSession{Session: s.Store.NewSession(regionIndex), regionCount: s.CountRegions()}
}

type regionSwitchingSession struct {
	workload.Session
	regionCount int
}

func (s regionSwitchingSession) moveSometimes() error {
	if rand.IntN(regionMovePeriod) == 0 {
		return s.MoveTo(rand.IntN(s.regionCount))
	}
	return nil
}

func (s regionSwitchingSession) Read(ctx context.Context, answers []history.Answer) (time.Time, error) {
	if err := s.moveSometimes(); err != nil {
		return time.Time{}, err
	}
	return s.Session.Read(ctx, answers)
}

func (s regionSwitchingSession) ReadSnapshot(ctx context.Context, answers []history.Answer) (history.Scope, time.Time, error) {
	return s.Session.(workload.SnapshotReader).ReadSnapshot(ctx, answers)
}

// ReadPage moves the session between two pages too.
func (s regionSwitchingSession) ReadPage(ctx context.Context, query *history.Page, cursor string) (freshpath.Page, error) {
	if err := s.moveSometimes(); err != nil {
		return freshpath.Page{}, err
	}
	return s.Session.(workload.PageReader).ReadPage(ctx, query, cursor)
}
