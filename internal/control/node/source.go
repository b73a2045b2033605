package node

import (
	"errors"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/role/source"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
)

// newSource returns the source role, whose watermarks carry its wall time and the version of the stored settings.
func (n *node) newSource() (*source.Source, error) {
	member, err := n.openSource()
	if err == nil {
		member.GetDatabase().GetTracker().IssuerClock = n.env.Clock
		settings.StampWatermarks(member.GetDatabase())
	}
	return member, err
}

// openSource returns a PostgreSQL connector if the configuration has a postgres section, and otherwise a
// member of the embedded database.
func (n *node) openSource() (*source.Source, error) {
	stored := n.env.Config.Load().Postgres
	if stored == nil && (n.options.PostgresURL != "" || n.options.Config.Postgres != nil) {
		return nil, errors.New("the node has a PostgreSQL URL (--postgres or FRESHPATH_POSTGRES_URL) or mapping, " +
			"but the cluster's configuration has no postgres section")
	} else if stored == nil {
		return source.New(n.env)
	}
	connector, err := postgres.Open(n.env, n.settings, n.options.PostgresURL)
	if err != nil {
		return nil, err
	}
	return source.NewWithDatabase(n.env, connector), nil
}
