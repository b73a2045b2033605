package viewlang

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCompileRecordsComparisonsOfARealThatDifferInSQL(t *testing.T) {
	inputs := map[string]*Schema{"t": buildSchema("t:<integer>",
		"share real", "other real", "shares real[]", "wide double precision", "exact numeric", "n integer")}
	for source, isRecorded := range map[string]bool{
		"row.share > 0.1": true, "-0.1 != row.share": true, "row.share == 16777217": true, "row.share < 1e39": true,
		"row.share == row.wide": true, "row.exact <= row.share": true, "row.share == row.n": true,
		"row.share in [0.5, 0.1]": true, "0.1 in row.shares": true, "row.shares[0] > 0.1": true,
		"0.1 in [row.n, row.share]": true, "(row.share ?? 0) > 0.1": true, "row.share == '0.100000001'": true,
		// This is the binary value of the real whose text is 0.1.
		"row.share == 0.100000001490116119384765625": true,

		"row.share > 0": false, "row.share <= -0.5": false, "row.share in [1, 2.25]": false, "row.share == nil": false,
		"row.share > '0.1'": false, "row.share == 'NaN'": false, "row.share < row.other": false,
		"row.share in row.shares": false, "float(row.share) > 0.1": false, "row.wide > 0.1": false,
	} {
		definition, _, mistake := compileView(t, fmt.Sprintf("from: t:<id>\nkey: v:<id>\nselect: %q", source), inputs)
		require.Empty(t, mistake, source)
		assert.Equal(t, isRecorded, len(definition.RealComparisons) > 0, source)
	}
}
