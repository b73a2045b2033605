package config

import "regexp"

// BuildKeyPattern returns nil if CheckKey accepts every key, and otherwise a pattern of some keys that it accepts.
func (t *Table) BuildKeyPattern() *regexp.Regexp {
	if !t.hasMappedKeys || t.Schema == nil {
		return nil
	}
	return t.Schema.BuildKeyPattern()
}
