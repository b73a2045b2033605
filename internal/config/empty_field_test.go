package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyFieldIsAcceptedOnlyInStoredSettings(t *testing.T) {
	var texts []string
	for _, field := range []string{"columns: []", "columns: ", "value: ", `value: ""`} {
		texts = append(texts, "paths: {p: {tables: [user], budget: 5s}}\n"+
			`postgres: {tables: [{from: users, key: "user:id", `+field+"}]}")
	}
	for _, name := range []string{"where", "select", "aggregate", "top", "order_by"} {
		texts = append(texts, "paths: {p: {tables: [user, copy], budget: 5s}}\n"+
			`views: {copy: {from: "user:<id>", key: "copy:<id>", `+name+": }}")
	}
	for _, text := range texts {
		stored, err := Parse("test.yaml", []byte(text))
		require.NoError(t, err, text)
		require.ErrorContains(t, stored.GetStrictError(), "the field is empty; give it a value, or remove it to", text)
	}
}
