package tablestatus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestStatusKeepsTheInitialFormatUnlessItNeedsTheLaterOne(t *testing.T) {
	plain := Status{Cause: "loading", BlockedViews: keyspace.NewViewSet("ab")}
	require.Equal(t, keyspace.FormatTableStatus("loading", []string{"ab"}), string(plain.Encode()))
	require.Equal(t, plain, Decode(plain.Encode()))
	for _, extended := range []Status{
		{Cause: "loading", LastValid: Interval{From: 1, Through: 2, IsIntact: true}},
		{IsStaging: true},
		{SwitchIndex: 3, BlockedViews: plain.BlockedViews},
		{AddedFields: []AddedField{{Index: 4, Name: "a", Member: `"a":1`}}},
	} {
		encoded := extended.Encode()
		require.Equal(t, extended, Decode(encoded))
		initialCause, _ := keyspace.ParseTableStatus(string(encoded))
		require.NotEmpty(t, initialCause)
		truncated := Decode(encoded[:3])
		require.True(t, truncated.IsRefused())
	}
}

func TestStagedRowHasItsNextValueFromTheSwitchOn(t *testing.T) {
	for _, next := range [][]byte{nil, {}, []byte("next"), []byte("previous"), []byte("previous previous"),
		[]byte("pres")} {
		staged := StagedRow{Previous: Row{Value: []byte("previous"), IsFound: true, Version: 2}, Next: next}
		stored := Row{Value: staged.AppendTo(nil), IsFound: true, Version: 5}
		_, isFailure := lookup.DecodeRowFailure(stored.Value)
		require.True(t, isFailure)
		require.Equal(t, staged.Previous, (&Status{SwitchIndex: 4}).ResolveRow(stored))
		require.Equal(t, Row{Value: next, IsFound: next != nil, Version: 7},
			(&Status{SwitchIndex: 7}).ResolveRow(stored))
	}
	large := bytes.Repeat([]byte("x"), keyspace.MaxValueBytes/2)
	decoded, _ := DecodeStagedRow((&StagedRow{Previous: Row{Value: large, IsFound: true}, Next: large}).AppendTo(nil))
	require.Equal(t, [][]byte{unknownPrevious, large}, [][]byte{decoded.Previous.Value, decoded.Next})
}

func TestRowOfAnEarlierSwitchGetsAddedFields(t *testing.T) {
	status := Status{SwitchIndex: 9, AddedFields: []AddedField{{5, "a", `"a":7`}}}
	stored := Row{Value: (&StagedRow{Next: []byte(`{"id":1}`)}).AppendTo(nil), IsFound: true, Version: 3}
	require.Equal(t, Row{[]byte(`{"id":1,"a":7}`), true, 9}, status.ResolveRow(stored))
}

func TestEarlierRowsGetAddedFields(t *testing.T) {
	status := Status{AddedFields: []AddedField{{5, "a", `"a":null`}, {5, "b.c", `"b.c":7`}, {8, "d", `"d":""`}}}
	failure := string(lookup.EncodeRowFailure("too large"))
	for _, test := range []struct{ stored, expected Row }{
		{Row{[]byte(`{"id":{"a":1}}`), true, 1}, Row{[]byte(`{"id":{"a":1},"a":null,"b.c":7,"d":""}`), true, 8}},
		{Row{[]byte(`{"id":1,"a":2,"b.c":null}`), true, 4}, Row{[]byte(`{"id":1,"a":2,"b.c":null,"d":""}`), true, 8}},
		{Row{[]byte(`{"id":1}`), true, 8}, Row{[]byte(`{"id":1}`), true, 8}},
		{Row{[]byte(failure), true, 1}, Row{[]byte(failure), true, 1}},
	} {
		actual := status.ResolveRow(test.stored)
		require.Equal(t, test.expected, actual)
		require.Equal(t, actual, status.ResolveRow(actual))
	}
}
