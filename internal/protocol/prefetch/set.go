package prefetch

import (
	"reflect"
	"unsafe"
)

// Set holds objects that are used together, such as those of one connection. Loading them at once overlaps the
// cache misses that following their pointers would take in turn. Its zero value is empty.
type Set struct {
	count      int
	byteCounts [maxSetCount]uint16
	addresses  [maxSetCount]unsafe.Pointer
}

const maxSetCount = 12

// Add includes the target of each of objects that is a pointer, as far as s has space.
func (s *Set) Add(objects ...any) {
	for _, object := range objects {
		if value := reflect.ValueOf(object); value.Kind() == reflect.Pointer && !value.IsNil() && s.count < maxSetCount {
			s.addresses[s.count] = value.UnsafePointer()
			s.byteCounts[s.count] = uint16(min(value.Type().Elem().Size(), maxBytes))
			s.count++
		}
	}
}

// Load starts to load the objects.
func (s *Set) Load() {
	for i, address := range s.addresses[:s.count] {
		loadRange(address, int(s.byteCounts[i]))
	}
}
