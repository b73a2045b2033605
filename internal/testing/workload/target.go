package workload

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
)

// Target locates a cluster of real processes.
type Target struct {
	// Regions has the options of each region's client.
	Regions []freshpath.Options
	// ClientCount clients in each region share its sessions. Zero means one.
	ClientCount int
	// SourceAddresses are the HTTP addresses of all source nodes.
	SourceAddresses []string
}

// NewLocalTarget returns the Target of a local cluster, with a client in every region.
func NewLocalTarget(manifest localcluster.Manifest) Target {
	var target Target
	for _, cache := range manifest.SelectNodes(topology.RoleCache, "") {
		if !slices.ContainsFunc(target.Regions, func(options freshpath.Options) bool { return options.Region == cache.Region }) {
			target.Regions = append(target.Regions, freshpath.Options{Region: cache.Region, Addresses: manifest.ListRESPAddresses(cache.Region)})
		}
	}
	for _, source := range manifest.SelectNodes(topology.RoleSource, "") {
		target.SourceAddresses = append(target.SourceAddresses, source.HTTPAddress)
	}
	return target
}

// SelectRegion returns t with only the clients of region.
func (t Target) SelectRegion(region string) Target {
	t.Regions = slices.DeleteFunc(slices.Clone(t.Regions), func(options freshpath.Options) bool {
		return options.Region != region
	})
	return t
}

// FetchWatermarkAge is an Options.FetchWatermarkAge for the HTTP addresses of a Target.
func FetchWatermarkAge(ctx context.Context, address string) (age time.Duration, isKnown bool) {
	status, err := node.FetchStatus(ctx, address)
	if err != nil || status.AgeMilliseconds == nil {
		return 0, false
	}
	return time.Duration(*status.AgeMilliseconds) * time.Millisecond, true
}

// Connect sets the Store, EscalationCounters, ReadCPUTime and Stalls of options. A commitTimeout of zero is the longest.
func (t Target) Connect(ctx context.Context, options *Options, commitTimeout time.Duration) (disconnect func(), err error) {
	regions := slices.Clone(t.Regions)
	access := security.GetAccess(ctx)
	for i := range regions {
		regions[i].CommitTimeout, regions[i].TLSConfig, regions[i].Token = commitTimeout, access.TLSConfig, access.Token
	}
	clients := slices.Repeat(regions, max(1, t.ClientCount))
	for i := range clients {
		// A load balancer or DNS would spread the first connections too.
		addresses := clients[i].Addresses
		first := i / len(regions) % max(1, len(addresses))
		clients[i].Addresses = slices.Concat(addresses[first:], addresses[:first])
	}
	store, err := DialClients(ctx, clients)
	if err != nil {
		return nil, err
	}
	store.regionCount = len(regions)
	client := &http.Client{Transport: access.WrapTransport(&http.Transport{})}
	options.Store, options.EscalationCounters = store, map[string]Counter{}
	options.ReadCPUTime, options.Stalls = ReadCPUTime, watch.ProcessStalls
	for _, address := range t.SourceAddresses {
		options.EscalationCounters[address] = NewHTTPCounter(client, address)
	}
	return func() {
		client.CloseIdleConnections()
		_ = store.Close() // No request is in flight, so nothing can be lost.
	}, nil
}
