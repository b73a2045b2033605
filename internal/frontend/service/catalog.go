package service

import (
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// maxScannedTables is the number of tables that findTable tests without a map lookup.
const maxScannedTables = 8

// PathID identifies a path name for the life of a Service, across configurations.
type PathID int32

// Catalog is what requests need of one configuration. It is immutable.
type Catalog struct {
	env    *environment.Environment
	config *config.Config
	// tables is indexed by config.Table.Index.
	tables []tableEntry
	// PathNames is indexed by PathID. A later Catalog only appends to it.
	PathNames []string
	// Revision counts the catalogs of the Service.
	Revision int
	// inputRevisions holds, for each path, the last Revision at which it gained a table, or the writes of one more
	// table began to affect it.
	inputRevisions map[PathID]int
}

// Route is what a reply needs to know of a key's table.
type Route struct {
	Path PathID
	// Group is equal for the keys of a request that have one as-of.
	Group  uint16
	IsView bool
}

type tableEntry struct {
	keyPrefix     keyspace.TablePrefix
	route         Route
	affectedPaths []PathID
	definition    *config.Table
	definitionID  lookup.DefinitionID
}

// LoadCatalog returns the Catalog of the current configuration.
func (s *Service) LoadCatalog() *Catalog {
	for {
		previous := s.catalog.Load()
		cfg := s.Env.Config.Load()
		if previous.config == cfg {
			return previous
		}
		s.catalog.CompareAndSwap(previous, newCatalog(cfg, previous))
	}
}

func newCatalog(cfg *config.Config, previous *Catalog) *Catalog {
	c := &Catalog{env: previous.env, config: cfg, PathNames: slices.Clone(previous.PathNames)}
	c.Revision, c.inputRevisions = previous.Revision+1, map[PathID]int{}
	maps.Copy(c.inputRevisions, previous.inputRevisions)
	for _, path := range cfg.Paths {
		if !slices.Contains(c.PathNames, path.Name) {
			c.PathNames = append(c.PathNames, path.Name)
		}
	}
	previousTables := map[string]tableEntry{}
	for _, table := range previous.tables {
		previousTables[table.definition.Name] = table
	}
	for _, table := range cfg.Tables {
		entry := tableEntry{
			keyPrefix:  keyspace.NewTablePrefix(table.Name + ":"),
			route:      Route{Path: c.getPathID(table.Path), IsView: table.View != nil},
			definition: table, definitionID: table.ComputeDefinitionID(),
		}
		earlier, isKnown := previousTables[table.Name]
		if !isKnown || earlier.route.Path != entry.route.Path {
			c.inputRevisions[entry.route.Path] = c.Revision
		}
		for _, path := range table.AffectedPaths {
			id := c.getPathID(path)
			entry.affectedPaths = append(entry.affectedPaths, id)
			if !slices.Contains(earlier.affectedPaths, id) {
				c.inputRevisions[id] = c.Revision
			}
		}
		c.tables = append(c.tables, entry)
	}
	return c
}

func (c *Catalog) getPathID(path *config.Path) PathID {
	return PathID(slices.Index(c.PathNames, path.Name))
}

func (c *Catalog) findTable(key []byte) (*tableEntry, error) {
	for i := range min(len(c.tables), maxScannedTables) {
		if c.tables[i].keyPrefix.HasKey(key) {
			return &c.tables[i], nil
		}
	}
	table, err := c.config.ResolveKey(key)
	if err != nil {
		return nil, err
	}
	return &c.tables[table.Index], nil
}

// findReadTable is findTable, but returns a refusal while the cluster can have tables that c lacks.
func (c *Catalog) findReadTable(key []byte) (*tableEntry, error) {
	table, err := c.findTable(key)
	switch reason := c.env.DescribeUnconfirmedTable(err); {
	case err == nil:
	case reason != "":
		err = NewRefusal(lookup.CodeUnavailable, reason)
	case c.config.Restore.IsRunning || c.env.Config.Load().Restore.IsRunning:
		err = NewRefusal(lookup.CodeUnavailable, config.RestoringReason)
	}
	return table, err
}

// findPathTable returns a table of item's path, or nil for an invalid key. Comparing IDs is faster than findTable.
func (c *Catalog) findPathTable(item *lookup.Item) *tableEntry {
	for i := range c.tables {
		if c.tables[i].definitionID == item.DefinitionID {
			return &c.tables[i]
		}
	}
	table, _ := c.findTable(item.Key)
	return table
}
