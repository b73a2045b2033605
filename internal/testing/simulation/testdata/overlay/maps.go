package maps

import (
	"internal/abi"
	"unsafe"
)

// pointerNumbers has one element for each word of a 4 GiB heap. Only the pages in use take memory.
var (
	pointerNumbers    [1 << 29]uint16
	lastPointerNumber uint16
)

// hashSimulatedKey hashes a pointer by the order in which it first became a key, not by its address.
func hashSimulatedKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	var address uintptr
	switch typ.Key.Kind() {
	case abi.Pointer, abi.Chan:
		address = *(*uintptr)(key)
	case abi.Interface:
		words := (*[2]unsafe.Pointer)(key)
		dynamicType := (*abi.Type)(words[0])
		if dynamicType != nil && len(typ.Key.InterfaceType().Methods) > 0 {
			dynamicType = (*abi.ITab)(words[0]).Type
		}
		if dynamicType != nil && dynamicType.Kind() == abi.Pointer {
			address = uintptr(words[1])
		}
	}
	if address == 0 {
		return typ.Hasher(key, seed)
	}
	number := &pointerNumbers[address>>3%uintptr(len(pointerNumbers))]
	for *number == 0 {
		lastPointerNumber++
		*number = lastPointerNumber
	}
	hash := (uint64(*number) ^ uint64(seed)) * 0x9e3779b97f4a7c15
	return uintptr(hash ^ hash>>32)
}
