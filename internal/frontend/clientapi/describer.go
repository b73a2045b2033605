package clientapi

import (
	"encoding/json"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// describer encodes the discovery.Description once for each configuration and topology.
type describer struct {
	mutex         sync.Mutex
	configuration *config.Config
	placement     *topology.Map
	configVersion uint64
	hasRanges     bool
	tag           string
	encoded       []byte
}

// encodeDescription returns the current description, or nothing if knownTag is current.
func (d *describer) encodeDescription(settings *environment.Settings, hasRanges bool, knownTag string) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.configuration != settings.Config || d.placement != settings.Topology ||
		d.configVersion != settings.ConfigVersion ||
		d.hasRanges != hasRanges {
		description := buildDescription(settings.Config, settings.Topology)
		for i, table := range settings.Config.Tables {
			description.Tables[i].HasRanges, description.Tables[i].IsOrdered = hasRanges, table.IsOrdered()
		}
		if settings.ConfigVersion > 0 {
			description.ConfigVersion, description.TopologyVersion = settings.ConfigVersion, settings.Topology.Version
		}
		untagged, err := json.Marshal(description)
		if err != nil {
			return nil, err
		}
		description.Tag = strconv.FormatUint(xxh3.Hash(untagged), 16)
		if d.encoded, err = json.Marshal(description); err != nil {
			return nil, err
		}
		d.configuration, d.placement, d.configVersion, d.tag = settings.Config, settings.Topology, settings.ConfigVersion, description.Tag
		d.hasRanges = hasRanges
	}
	if knownTag == d.tag {
		return nil, nil
	}
	return d.encoded, nil
}

func buildDescription(configuration *config.Config, placement *topology.Map) discovery.Description {
	description := discovery.Description{FloorNames: configuration.ListFloorNames()}
	for _, gap := range configuration.Restore.EpochGaps {
		description.EpochGaps = append(description.EpochGaps, [2]freshness.CommitIndex{gap.After, gap.Before})
	}
	for _, node := range placement.Nodes {
		if node.Role == topology.RoleCache {
			node.NodeAddress = ""
			description.Caches = append(description.Caches, node)
		}
	}
	for _, table := range configuration.Tables {
		described := discovery.Table{Name: table.Name, Path: table.Path.Name, Budget: table.Path.Limits.Budget, DefinitionID: table.ComputeDefinitionID()}
		described.ShedRank, described.ValidKeys = table.Path.ShedRank, table.BuildKeyPattern()
		described.MinLocalFloor = configuration.Restore.ComputeLostFloorLimit()
		if table.View != nil {
			described.Definition = table.View.Fingerprint
			for _, path := range table.ExposedPaths {
				described.ExposedPaths = append(described.ExposedPaths, path.Name)
			}
		}
		for _, path := range table.AffectedPaths {
			described.AffectedPaths = append(described.AffectedPaths, path.Name)
		}
		description.Tables = append(description.Tables, described)
	}
	return description
}
