//go:build negativecontrol

package negativecontrol

import "os"

var selected = Control(os.Getenv("FRESHPATH_NEGATIVE_CONTROL"))

// IsEnabled reports whether FRESHPATH_NEGATIVE_CONTROL names control.
func IsEnabled(control Control) bool { return control == selected }
