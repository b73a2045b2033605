package config

// IsComputedOnRead reports whether a cache computes each row of the view from its own entries, and needs no
// builder. The input keys must follow from the row's key, and share its hash tag (docs/build/views.md#who-computes-a-view).
// It is also true for a view with a Refusal, which the cache gives by itself.
// journal/computed-views.md compares this with streaming the view from builders.
func (v *View) IsComputedOnRead() bool { return v.isComputedOnRead }
