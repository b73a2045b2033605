//go:build !negativecontrol

package negativecontrol

// IsEnabled reports false: this build has no deliberate defects.
func IsEnabled(Control) bool { return false }
