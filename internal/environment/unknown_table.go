package environment

import (
	"errors"

	"github.com/betterfield/freshpath/internal/config"
)

// DescribeUnconfirmedTable returns the reason for a refusal that replaces err, if that is a config.ErrUnknownTable and
// the node may lack the settings that have added the table. Otherwise it returns "".
func (e *Environment) DescribeUnconfirmedTable(err error) string {
	if errors.Is(err, config.ErrUnknownTable) && (e.AwaitsSettings.Load() || e.IsCutOff.Load() || e.HasExpiredSettings(0)) {
		return "settings not confirmed, and under the cache's own: " + err.Error()
	}
	return ""
}
