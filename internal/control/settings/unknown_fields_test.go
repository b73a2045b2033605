package settings

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func encodeDocument(t *testing.T, document *Document) string {
	content, err := json.Marshal(document)
	require.NoError(t, err)
	return string(content)
}

// addUnknownFields returns document as a later release would write it. Each added value is "PART of " and suffix.
func addUnknownFields(t *testing.T, document *Document, suffix string) *Document {
	document.CredentialsVersion, document.Credentials = 1, []security.Credential{{Name: "shop"}}
	content := strings.NewReplacer(
		`"format_version":`, fmt.Sprintf(`"added":["config of %s",18446744073709551615],"format_version":`, suffix),
		`"topology":{`, fmt.Sprintf(`"topology_added":"topology of %[1]s","topology":{"added":"map of %[1]s",`, suffix),
		`"name":"cache-0"`, fmt.Sprintf(`"added":{"zone":"node of %s"},"name":"cache-0"`, suffix),
		`"name":"shop"`, fmt.Sprintf(`"added":"credential of %s","name":"shop"`, suffix),
	).Replace(encodeDocument(t, document))
	decoded, err := ReadDocument(strings.NewReader(content))
	require.NoError(t, err)
	require.JSONEq(t, content, encodeDocument(t, decoded))
	return decoded
}

func TestRewriteKeepsUnknownFields(t *testing.T) {
	stored := addUnknownFields(t, newVersionedDocument(1, 1, ""), "a")
	next, err := (&Change{ConfigText: new("# edited"), Drain: []string{"cache-0"}, IsForced: true}).applyTo(stored, nil)
	require.NoError(t, err)
	for _, expected := range []string{
		`"config of a",18446744073709551615`, "topology of a", "map of a", "node of a", "credential of a",
	} {
		require.Equal(t, 1, strings.Count(encodeDocument(t, next), expected), expected)
	}
	next.HideCredentials()
	require.NotContains(t, encodeDocument(t, next), "credential of a")
}

func TestUnknownFieldsAreMergedWithTheirPart(t *testing.T) {
	own := addUnknownFields(t, newVersionedDocument(2, 1, ""), "own")
	merged := encodeDocument(t, own.mergeNewer(addUnknownFields(t, newVersionedDocument(1, 2, ""), "peer")))
	for _, expected := range []string{"config of own", "topology of peer", "node of peer", "credential of own"} {
		require.Contains(t, merged, expected)
	}
}

func TestChangeWithUnknownFieldIsRefused(t *testing.T) {
	env := testenv.New(t, simnet.New(), newDocument().Topology, "cache-0", config.Default())
	service := &Service{Store: NewStore(env, nil)}
	_, err := service.serveChange(t.Context(), 0, []byte(`{"add_credential": {"name": "shop", "expires": 1}}`))
	require.ErrorContains(t, err, `too old for this change: json: unknown field "expires"`)
}
