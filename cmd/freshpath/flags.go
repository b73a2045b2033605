package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/betterfield/freshpath/internal/control/localcluster"
)

// defaultCacheAddress is that of the first cache of `cluster up` with the default base port.
const defaultCacheAddress = "127.0.0.1:7001"

// clusterFlags find the caches of a cluster.
type clusterFlags struct {
	Dir     string   `help:"Directory of a local cluster." placeholder:"D" xor:"cluster"`
	Address []string `help:"resp_address of one or more caches (default: 127.0.0.1:7001)." placeholder:"HOST:PORT" xor:"cluster"`
}

// findClusterID leaves --address to the client, which keeps the ID of the first cache that answers.
func (f clusterFlags) findClusterID(context.Context) (string, error) {
	if f.Dir == "" {
		return "", nil
	}
	return readClusterID(f.Dir)
}

func readClusterID(directory string) (clusterID string, err error) {
	manifest, err := localcluster.ReadWaitingManifest(directory)
	if err != nil {
		return "", err
	}
	if clusterID, err = manifest.ReadClusterID(); err != nil {
		err = fmt.Errorf("%w; select one with --address", err)
	}
	return clusterID, err
}

func (f clusterFlags) listCacheAddresses() ([]string, error) {
	switch {
	case f.Dir != "":
		manifest, err := localcluster.ReadManifest(f.Dir)
		addresses := manifest.ListRESPAddresses("")
		if err == nil && len(addresses) == 0 {
			err = fmt.Errorf("the supervisor of %s runs no cache; pass --address with the resp_address of a joined one", f.Dir)
		}
		return addresses, err
	case len(f.Address) > 0:
		return f.Address, nil
	default:
		return []string{defaultCacheAddress}, nil
	}
}

// countFlags count the nodes of a cluster.
type countFlags struct {
	Sources  int `default:"3" help:"Source members, assigned to the regions in turn."`
	Shards   int `default:"1" help:"Slot ranges."`
	Replicas int `default:"2" help:"Replicas per shard per region."`
	Views    int `default:"1" help:"View builders per region."`
	Caches   int `default:"2" help:"Caches per shard per region."`

	Gateways      *int `help:"Gateways per region (default: none up to 12 replicas, builders and caches a region, and otherwise 2 or more)." placeholder:"N"`
	ExtraReplicas int  `help:"Further replicas, assigned to the regions and their shards in turn."`
}

func (f countFlags) buildShape(regionCount int) localcluster.Shape {
	shape := localcluster.Shape{Sources: f.Sources, Regions: regionCount, Shards: f.Shards, Replicas: f.Replicas, Views: f.Views, Caches: f.Caches, ExtraReplicas: f.ExtraReplicas}
	shape.Gateways = shape.CountNeededGateways()
	if f.Gateways != nil {
		shape.Gateways = *f.Gateways
	}
	return shape
}

// shapeFlags count the nodes of a local cluster.
type shapeFlags struct {
	Regions int `default:"3" help:"Regions, named r1, r2, ..."`
	countFlags
}

func (f shapeFlags) getShape() localcluster.Shape { return f.buildShape(f.Regions) }

func printJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}
