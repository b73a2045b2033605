package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

func TestAddressesOfOneRegionShareItsClients(t *testing.T) {
	addresses := []string{"a:1", "b:1"}
	expected := []freshpath.Options{{Addresses: addresses, Region: "r1"}}
	require.Equal(t, expected, (&loadCommand{Region: "r1"}).listRegionOptions(addresses))
	require.Len(t, new(loadCommand).listRegionOptions(addresses), 2)
}
