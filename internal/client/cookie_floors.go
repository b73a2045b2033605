package client

import (
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// maxCookieFloorCount keeps a cookie well below the 4,096 bytes above which a browser drops it.
const maxCookieFloorCount = 100

// encodeCookieFloors returns floors that cover the session's, or nil if it has none: the paths version, the highest
// floor, and for each floor the code of its name and its distance to the highest. They are short, because a
// request carries a cookie from each response that overlapped.
func (f *Floors) encodeCookieFloors() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	names := f.followRoutesLocked().floorNames
	var highest freshness.CommitIndex
	floors := map[uint32]freshness.CommitIndex{}
	for _, floor := range f.floors {
		if floor.index == 0 || isAssignment(floor.path) {
			continue
		}
		code, isKnown := names.Codes[floor.path]
		if isWriteFloor(floor.path) && (!isKnown || len(f.floors) > maxCookieFloorCount) {
			code = names.Codes[writeFloorPrefix+lookup.PathWritePrefix]
		} else if !isKnown {
			code = names.Codes[lookup.AllPaths]
		}
		floors[code], highest = max(floors[code], floor.index), max(highest, floor.index)
	}
	if highest == 0 {
		return nil
	}
	encoded := codec.AppendUint(codec.AppendUint(nil, names.PathsVersion), highest)
	for _, code := range slices.Sorted(maps.Keys(floors)) {
		encoded = codec.AppendUint(codec.AppendUint(encoded, code), highest-floors[code])
	}
	return encoded
}

// readCookieFloors raises the floors of s to those from encodeCookieFloors. One that it cannot name applies to all paths.
func (f *Floors) readCookieFloors(decoder *codec.Decoder) {
	routes := f.Router.routes.Load()
	pathsVersion, highest := decoder.ReadUint(), freshness.ReadIndex(decoder)
	if pathsVersion != routes.floorNames.PathsVersion {
		f.RaiseFloor(lookup.AllPaths, highest)
		return
	}
	for len(decoder.GetRemaining()) > 0 {
		names := routes.namesByCode[uint32(decoder.ReadUint())]
		if len(names) == 0 {
			names = []string{lookup.AllPaths}
		}
		f.RaiseFloors(names, highest-freshness.CommitIndex(decoder.ReadBoundedUint(uint64(highest))))
	}
}
