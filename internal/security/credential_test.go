package security

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
)

func TestCredentialListsEachPathOnce(t *testing.T) {
	added := Credential{Name: "shop", Read: slices.Repeat([]string{"prices", "order_status"}, 1000), Write: []string{AllPaths, AllPaths}}
	added.GenerateToken()
	var credentials []Credential
	for range 2 {
		var err error
		credentials, err = AddCredential(credentials, added, config.Default())
		require.NoError(t, err)
		require.Equal(t, []Credential{{Name: "shop", TokenHash: added.TokenHash, Read: []string{"prices", "order_status"}, Write: []string{AllPaths}}}, credentials)
	}
}
