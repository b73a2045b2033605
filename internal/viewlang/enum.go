package viewlang

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// canHaveLabel is false only if t is an enum without the label text.
func (t *valueType) canHaveLabel(text string) bool {
	return t.enumLabels == nil || slices.Contains(t.enumLabels, text)
}

// checkEnumLabels fails if other is a literal that no value of t equals, because t is an enum without that label.
func (t *valueType) checkEnumLabels(other *valueType) error {
	for _, text := range other.literals {
		if other.kind == kindLiteral && !t.canHaveLabel(text) {
			return fmt.Errorf("%.70q is not a label of the enum; %s", text, yamlfile.SuggestName(text, t.enumLabels))
		}
	}
	return nil
}

// mergeEnumLabels returns the enumLabels of a value that has the type enum or other.
func mergeEnumLabels(enum, other *valueType) []string {
	if enum.enumLabels == nil || other.kind != kindNull && other.kind != kindLiteral && other.enumLabels == nil {
		return nil
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(enum.enumLabels, other.enumLabels, other.literals))))
}
