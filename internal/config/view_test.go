package config

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/viewlang"
)

const viewFileStart = "paths: {all: {tables: [t, v], budget: 5s}}\nviews:\n  v:\n    from: t:<id>\n    key: v:<id>\n    "

const viewMembers = "members: {row: {a: any, b: any}}\n    "

func loadText(t *testing.T, content string) error {
	fileName := filepath.Join(t.TempDir(), "views.yaml")
	require.NoError(t, os.WriteFile(fileName, []byte(content), 0o600))
	_, err := Load(fileName)
	return err
}

func TestLeadingNegationIsRefusedInFileAndAppliedInStoredConfiguration(t *testing.T) {
	for _, fields := range []string{
		"where: ! row.a", "where: ! (row.a)", "where: &x ! row.a", "where: ! &x row.a", "where:\r\n      !\r\n      row.a",
		"select: {é: 1, b: &x ! row.a}\n    where: *x",
	} {
		for _, prefix := range []string{"", "\ufeff", "# \u2028# é\n"} {
			content := prefix + viewFileStart + fields
			require.ErrorContains(t, loadText(t, content), "views.v.where: YAML reads a leading ! as a tag", fields)
			stored, err := ParseTyped("stored", []byte(content), Typing{UntypedViews: []string{AllViews}})
			require.NoError(t, err)
			for _, isSet := range []bool{false, true} {
				_, isFound := stored.FindTable([]byte("v")).View.AppendRow(nil, []byte("v:1"),
					[]viewlang.Input{{Value: fmt.Appendf(nil, `{"a":%t}`, isSet), Version: 1}})
				require.Equal(t, !isSet, isFound, fields)
			}
		}
	}
	for _, fields := range []string{"where: '! row.a'", "where: not row.a", "where: >\n      ! row.a", "where: row.b && ! row.a", "where: # ! \n      row.a"} {
		require.NoError(t, loadText(t, viewFileStart+viewMembers+fields), fields)
	}
}

func TestTypeErrorIsRefusedInFileAndLoadsInStoredConfiguration(t *testing.T) {
	for source, expected := range map[string]string{
		"id == 5": "column 4: text cannot be compared with number",
		"id * 2":  "an operand has the type text, expected a number", "upper(1)": "expected a string",
		"id in ['1', 2]": "cannot be compared", "id not in 1..3": "cannot be compared",
		"any([1, 2], (#) == id)": "cannot be compared",
		"len(row.a) && true":     "expected a boolean", "all(row.a, 1)": "expected a boolean", "last()": "does not take 0 arguments", "map(row.a,#x)": "unknown name #x",
	} {
		content := viewFileStart + viewMembers + "select: " + source
		require.ErrorContains(t, loadText(t, content), expected, source)
		_, err := Parse("stored", []byte(content))
		require.NoError(t, err)
	}
}

func TestFieldThatViewBelowLacksIsRefusedInFile(t *testing.T) {
	for _, below := range []string{"select: {total: row}", "aggregate: {total: count()}"} {
		content := []byte(`
paths: {all: {tables: [t, below, v], budget: 2s}}
views:
  below: {from: "t:<id>", key: "below:<id>", ` + below + `}
  v: {from: "below:<id>", key: "v:<id>", select: row.totl}`)
		stored, err := Parse("test.yaml", content)
		require.NoError(t, err)
		require.ErrorContains(t, stored.strictError, `row has no field "totl"; did you mean "total"?`)
	}
}
