package partition

import "github.com/betterfield/freshpath/internal/protocol/tablestatus"

// Resolve applies status, which may be nil, and reports whether r still exists. The receiver of a Transfer need not
// have that status.
func (r *Row) Resolve(status *tablestatus.Status) (isFound bool) {
	resolved := status.ResolveForCache(tablestatus.Row{Value: r.Value, IsFound: true, Version: r.Version})
	r.Value, r.Version = resolved.Value, resolved.Version
	return resolved.IsFound
}
