package cache

import (
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// GetAppliedSettings returns what a read that starts now uses. It trails the environment's values
// while a new layout is built.
func (c *Cache) GetAppliedSettings() (*config.Config, *topology.Map) {
	current := c.layout.Load()
	return current.config, current.placement
}
