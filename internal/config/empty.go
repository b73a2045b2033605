package config

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// DefaultsText is a configuration that sets no field, and passes CheckNotEmpty.
const DefaultsText = "{} # Every field has its default.\n"

// CheckNotEmpty refuses a Config.Text that has at most comments, as a failed download or redirection leaves. In place
// of a stored configuration, it would reset every budget.
func CheckNotEmpty(fileName, text string) error {
	document, err := yamlfile.Parse(fileName, []byte(text))
	if err == nil && !document.Root.IsSet() {
		return fmt.Errorf("%s is empty or has only comments; to return every field to its default, write {} in it", fileName)
	}
	return err
}
