package memory

// GrowByDoubling makes room for count more elements. append and slices.Grow enlarge a large slice by only a
// quarter, and so allocate five times its final size.
func GrowByDoubling[S ~[]E, E any](slice S, count int) S {
	if count <= cap(slice)-len(slice) {
		return slice
	}
	return append(make(S, 0, 2*len(slice)+count), slice...)
}
