package environment

import "github.com/betterfield/freshpath/internal/protocol/lookup"

// FindShedRank is a lookup.RankFinder.FindTableRank for the current configuration.
func (e *Environment) FindShedRank(tableName []byte) lookup.ShedRank {
	if configuration := e.Config.Load(); configuration != nil {
		if table := configuration.FindTable(tableName); table != nil {
			return table.Path.ShedRank
		}
	}
	return 0
}
