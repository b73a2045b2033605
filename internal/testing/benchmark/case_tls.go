package benchmark

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func init() {
	registerCase("tls", "Keys per server CPU second with TLS and a credential for one path, against a cluster without security.", &tlsCase{})
}

type tlsCase struct {
	datasetFlags
	Baseline    []string `help:"Other freshpath binaries to compare with, without security." type:"existingfile"`
	Connections int      `default:"64" help:"Connections, each with one batch in flight."`
	BatchKeys   int      `default:"32" help:"Keys of one batch or pipeline."`
}

// Run implements Case.
func (c *tlsCase) Run(ctx context.Context, h *Harness) error {
	d, err := newDataset(c.Keys, c.ValueBytes, c.ValueBytes)
	if err != nil {
		return err
	}
	servers, err := h.startServers(ctx, peerFlags{Baseline: c.Baseline})
	if err != nil {
		return err
	}
	secured, err := h.startSecuredCache(ctx)
	if err != nil {
		return err
	}
	servers = append(servers, secured)
	if err := loadServers(ctx, servers, d); err != nil {
		return err
	}
	columns := []string{"read", "plaintext"}
	for _, s := range servers[1:] {
		columns = append(columns, s.name, "ratio")
	}
	h.printHeader(fmt.Sprintf("Thousand keys per server CPU second, median (range): %d keys of %d B, %d writes/s", c.Keys, c.ValueBytes, c.WriteRate), columns...)
	keyTrace := newTrace("zipf", c.Keys)
	for _, load := range []readLoad{{mode: modeMGet, batchKeys: c.BatchKeys}, {mode: modeGet, batchKeys: c.BatchKeys}, {mode: modeFMGet, batchKeys: c.BatchKeys}, {mode: modeGet, batchKeys: 1}} {
		load.connectionCount, load.trace, load.writeRate = c.Connections, keyTrace, c.WriteRate
		results, err := h.runAlternately(len(servers), func(i int) (float64, error) {
			result, err := h.measureReads(ctx, servers[i], load)
			return result.perCPUSecond, err
		})
		if err != nil {
			return err
		}
		cells := []string{load.describe(), results[0].format(1000, 0)}
		for _, result := range results[1:] {
			cells = append(cells, result.format(1000, 0), result.divideBy(results[0]).format(1, 2))
		}
		h.printRow(cells...)
	}
	return nil
}

// startSecuredCache is startFreshpath with security, on the cores that startServers has planned.
func (h *Harness) startSecuredCache(ctx context.Context) (*server, error) {
	plan, err := h.planCores(1)
	if err != nil {
		return nil, err
	}
	h.isSecure = true
	defer func() { h.isSecure = false }()
	configuration := fmt.Sprintf("paths:\n  prices: {tables: [price], budget: %v}\ncache:\n  max_memory: %d\n", budget, ampleMemoryBytes)
	cluster, err := h.startCluster(ctx, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Caches: 2}, configuration, plan)
	if err != nil {
		return nil, err
	}
	manifest := cluster.GetManifest()
	caches := manifest.SelectNodes(topology.RoleCache, "")
	s := &server{name: "TLS", pid: caches[0].PID, address: caches[0].RESPAddress, writeAddress: caches[1].RESPAddress, httpAddress: caches[0].HTTPAddress}
	credential := security.Credential{Name: "benchmark", Read: []string{"prices"}, Write: []string{"prices"}}
	if s.access, err = security.LoadAccess(filepath.Join(manifest.IdentityDirectory, security.AuthorityFileName), credential.GenerateToken()); err != nil {
		return nil, err
	}
	identity, err := security.LoadIdentity(manifest.IdentityDirectory)
	if err != nil {
		return nil, err
	}
	ctx = security.WithAccess(ctx, identity.GetAccess())
	document, err := fleet.FetchDocument(ctx, []string{s.httpAddress})
	if err == nil {
		document, err = settings.SubmitChange(ctx, wire.TCP{}, document.Topology, settings.Change{AddCredential: &credential})
	}
	if err != nil {
		return nil, err
	}
	if pendingNodes := fleet.WaitForConfirmation(ctx, document, startTimeout); len(pendingNodes) > 0 {
		return nil, fmt.Errorf("node %s: %s", pendingNodes[0].Name, pendingNodes[0].Reason)
	}
	return s, nil
}

// authenticate moves c, which has sent nothing, to TLS and presents the token.
func (c *connection) authenticate(ctx context.Context, access security.Access) error {
	encrypted, err := tlsconn.Connect(ctx, c.Conn, "", access.TLSConfig)
	if err != nil {
		return err
	}
	c.Conn = encrypted
	c.reader.Reset(encrypted)
	if _, err := fmt.Fprintf(c, "AUTH %s\r\n", access.Token); err != nil {
		return err
	}
	return c.expectLine("+OK")
}
