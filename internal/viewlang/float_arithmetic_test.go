package viewlang

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCompileRecordsFloatArithmetic(t *testing.T) {
	inputs := map[string]*Schema{"t": buildSchema("t:<integer>",
		"share real", "other real", "shares real[]", "wide double precision", "exact numeric", "n integer", "details jsonb")}
	isRecorded := func(body string) bool {
		definition, _, mistake := compileView(t, "from: t:<id>\nkey: v:<id>\n"+body, inputs)
		require.Empty(t, mistake, body)
		return len(definition.RealComparisons) > 0
	}
	for source, expected := range map[string]bool{
		"row.share * 100 > 10": true, "row.wide + 0.2": true, "1 / row.wide": true, "row.n - row.share": true,
		"row.wide ** 2": true, "round(row.wide)": true, "sum(row.shares)": true, "map(row.shares, # * 2)": true,
		"-row.wide * 3": true, "abs(row.share) > 0.1": true, "(row.n ?? row.wide) * 3": true, "max(row.n, row.wide) * 3": true,
		"(row.details ?? row.wide) * 3": true, "[row.wide][0] * 3": true, "row.details + row.wide": true,
		"row.share ?? row.n": true, "row.n > 0 ? row.wide : row.share": true, "max(row.share, row.exact)": true,
		"min([row.share, 16777217])": true,

		"float(row.share) * 100 > 10": false, "float(row.wide ?? 0) + 0.2": false, "sum(row.shares, float(#))": false,
		"row.exact * row.n": false, "-row.share": false, "abs(row.wide) > 0.1": false, "floor(row.share) == 3": false,
		"row.share ?? 0.1": false, "row.share ?? row.other": false, "row.n > 0 ? row.share : nil": false,
		"row.wide ?? row.n": false, "max(row.shares)": false, "max(row.share, -1)": false, "len(row.shares) * 2": false,
		"max(float(row.share), row.exact)": false,
	} {
		assert.Equal(t, expected, isRecorded(fmt.Sprintf("select: %q", source)), source)
	}
	for call, expected := range map[string]bool{"sum(row.wide)": true, "sum(float(row.wide ?? 0))": false, "max(row.share)": false} {
		assert.Equal(t, expected, isRecorded(fmt.Sprintf("aggregate: {total: %q}", call)), call)
	}
}
