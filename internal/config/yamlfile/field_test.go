package yamlfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// visitFields reads every field below field, and returns how many there were.
func visitFields(field Field, depth int) (fieldCount int) {
	if !field.IsSet() || field.Node.Kind == yaml.ScalarNode || depth > 20 {
		return 1
	}
	list := field.ListEntries
	if field.Node.Kind == yaml.SequenceNode {
		list = field.ListItems
	}
	for _, child := range list() {
		fieldCount += visitFields(child, depth+1)
	}
	return fieldCount + 1
}

func TestAliasExpansionIsBounded(t *testing.T) {
	content := "level0: &level0 [1]\n"
	for level := 1; level <= 12; level++ {
		content += fmt.Sprintf("level%d: &level%[1]d [%s1]\n", level, strings.Repeat(fmt.Sprintf("*level%d, ", level-1), 10))
	}
	document, err := Parse("aliases.yaml", []byte(content))
	require.NoError(t, err)
	require.LessOrEqual(t, visitFields(document.Root, 0), maxFieldCount+1)
	require.ErrorContains(t, document.GetError(), "expands to more than")
}

func TestMergeKeysYieldToOwnEntries(t *testing.T) {
	document, err := Parse("merge.yaml", []byte("base: &base {a: 1, b: 2}\nderived: {<<: *base, b: 3}\n"))
	require.NoError(t, err)
	fields := document.Root.GetMapping("base", "derived")["derived"].GetMapping("a", "b")
	require.Equal(t, []string{"1", "3"}, []string{fields["a"].ParseString(), fields["b"].ParseString()})
	require.NoError(t, document.GetError())
}

func TestSyntaxErrorNamesPastedCharacters(t *testing.T) {
	for content, expected := range map[string]string{
		"a:\n\tb: 1\n": "line 2 has a tab", "```yaml\na: 1\n```\n": "line 1 has a Markdown fence", "a:\u00a01\nb: 2\n": "line 1 has a no-break space",
	} {
		_, err := Parse("input.yaml", []byte(content))
		require.ErrorContains(t, err, expected)
	}
}
