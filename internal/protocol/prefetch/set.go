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

const maxSetCount = 20

// closureBytes covers the code pointer and a few captured variables.
const closureBytes = 32

// Add includes the target of each of objects that is a pointer or a function, as far as s has space.
func (s *Set) Add(objects ...any) {
	for _, object := range objects {
		switch value := reflect.ValueOf(object); value.Kind() {
		case reflect.Pointer:
			s.addRange(value.UnsafePointer(), value.Type().Elem().Size())
		case reflect.Func:
			// The second word of the interface points to the closure. reflect offers only its code.
			s.addRange((*[2]unsafe.Pointer)(unsafe.Pointer(&object))[1], closureBytes)
		default:
		}
	}
}

func (s *Set) addRange(address unsafe.Pointer, byteCount uintptr) {
	if address != nil && s.count < maxSetCount {
		s.addresses[s.count], s.byteCounts[s.count] = address, uint16(min(byteCount, maxBytes))
		s.count++
	}
}

// Load starts to load the objects.
func (s *Set) Load() {
	for i, address := range s.addresses[:s.count] {
		loadRange(address, int(s.byteCounts[i]))
	}
}
