package cache

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectAction(t *testing.T) {
	for script, expected := range map[string]action{
		"complete fill escalate current usable":     actionFinish,
		"fill escalate current usable budgets":      actionFill,
		"escalate current usable budgets":           actionEscalate, // the fill has failed
		"terminated fill escalate current usable":   actionFinish,
		"ahead fill escalate waited current usable": actionWait,
		"ahead escalate waited current":             actionWait, // a tightened budget must not let an impossible floor escalate
		"ahead escalate usable":                     actionWait,
		"ahead escalate usable waited":              actionEscalate,
		"ahead far escalate usable":                 actionEscalate,
		"ahead far escalate current usable":         actionWait,
		"ahead far usable no-token":                 actionFinish,
		"ahead usable waited budgets":               actionWait, // a change of leader
		"ahead usable waited budgets no-token":      actionFinish,
		"ahead current usable budgets cut-off":      actionFinish,
		"ahead escalate current usable cut-off":     actionEscalate, // a view, whose inputs decide
		"ahead usable waited":                       actionFinish,
		"fill usable":                               actionFill,   // a degrade path in an outage
		"fill":                                      actionFinish, // any other path in an outage
		"fill escalate":                             actionEscalate,
	} {
		has := func(word string) bool { return slices.Contains(strings.Fields(script), word) }
		require.Equal(t, expected, selectAction(readConditions{
			isComplete: has("complete"), isTerminated: has("terminated"), isAhead: has("ahead"), needsFill: has("fill"), hasWaited: has("waited"),
			isFarAhead: has("far"), mayEscalate: has("escalate"), lacksToken: has("no-token"),
			isStreamUsable: has("usable"), isStreamCurrent: has("current"), isStreamWithinBudgets: has("budgets"),
			isCutOff: has("cut-off"),
		}), script)
	}
}
