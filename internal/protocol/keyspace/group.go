package keyspace

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"sync"
)

// A row of an ordered view is stored at GROUP|RANK|INPUT. RANK is the text of its sort fields, and INPUT is the key of
// its input row. GROUP has the table and the slot of the group's key, and always a hash tag:
//
//	aisle:{1}:7   aisle:{1}:7             a key with a hash tag; what follows that tag is escaped
//	history:42    history:{history:42}%=  a key without one becomes the tag
//	history:a}b   history:{N}%+a}b        a key that cannot be a tag follows the number N of its slot, and is escaped
const (
	groupSeparator  = '|'
	wholeKeyMarker  = "%="
	slotTagMarker   = "%+"
	escapedPercent  = "%25"
	escapedGroupEnd = "%7C"
)

// rankEncoding has its alphabet in byte order.
var rankEncoding = base64.NewEncoding("-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz").
	WithPadding(base64.NoPadding)

// getSlotTags returns, for each slot, the lowest positive number whose text has that slot.
var getSlotTags = sync.OnceValue(func() *[SlotCount]int32 {
	tags := new([SlotCount]int32)
	for number, missingCount := int32(1), SlotCount; missingCount > 0; number++ {
		if slot := ComputeSlot([]byte(strconv.Itoa(int(number)))); tags[slot] == 0 {
			tags[slot] = number
			missingCount--
		}
	}
	return tags
})

// AppendGroupPrefix appends the prefix of the stored keys of exactly one group of an ordered view. The prefix has a
// whole hash tag, and the table and the slot of groupKey, which must start with a table's name and a colon.
func AppendGroupPrefix(buffer, groupKey []byte) []byte {
	copiedLength := len(GetPartitionPrefix(groupKey))
	if copiedLength > 0 {
		buffer = append(buffer, groupKey[:copiedLength]...)
	} else {
		copiedLength = bytes.IndexByte(groupKey, ':') + 1
		buffer = append(append(buffer, groupKey[:copiedLength]...), '{')
		if bytes.IndexByte(groupKey, '}') < 0 {
			buffer, copiedLength = append(append(buffer, groupKey...), "}"+wholeKeyMarker...), len(groupKey)
		} else {
			buffer = strconv.AppendInt(buffer, int64(getSlotTags()[ComputeSlot(groupKey)]), 10)
			buffer = append(buffer, "}"+slotTagMarker...)
		}
	}
	for _, character := range groupKey[copiedLength:] {
		switch character {
		case '%':
			buffer = append(buffer, escapedPercent...)
		case groupSeparator:
			buffer = append(buffer, escapedGroupEnd...)
		default:
			buffer = append(buffer, character)
		}
	}
	return append(buffer, groupSeparator)
}

// AppendOrderedKey appends the stored key of a row of an ordered view. Within a group, keys are in the order of rank
// and then of inputKey, provided that no rank is a prefix of another.
func AppendOrderedKey(buffer, groupKey, rank, inputKey []byte) []byte {
	buffer = rankEncoding.AppendEncode(AppendGroupPrefix(buffer, groupKey), rank)
	return append(append(buffer, groupSeparator), inputKey...)
}

// GetGroupPrefix returns the result of AppendGroupPrefix with which storedKey starts, or nil if there is none.
func GetGroupPrefix(storedKey []byte) []byte {
	partitionLength := len(GetPartitionPrefix(storedKey))
	separatorIndex := bytes.IndexByte(storedKey[partitionLength:], groupSeparator)
	if partitionLength == 0 || separatorIndex < 0 {
		return nil
	}
	return storedKey[:partitionLength+separatorIndex+1]
}

// AppendPrintableKey appends the key that a reply shows for a stored key of an ordered view: the key of its group as
// the user spells it, and then |RANK|INPUT. Within a group, these keys have the order of the stored ones.
func AppendPrintableKey(buffer, storedKey []byte) []byte {
	prefixLength, partition := len(GetGroupPrefix(storedKey)), GetPartitionPrefix(storedKey)
	if prefixLength == 0 {
		return append(buffer, storedKey...)
	}
	escaped := storedKey[len(partition):prefixLength]
	if remaining, isWholeKey := bytes.CutPrefix(escaped, []byte(wholeKeyMarker)); isWholeKey {
		buffer, escaped = append(buffer, GetHashTag(partition)...), remaining
	} else if remaining, hasSlotTag := bytes.CutPrefix(escaped, []byte(slotTagMarker)); hasSlotTag {
		buffer, escaped = append(buffer, partition[:bytes.IndexByte(partition, '{')]...), remaining
	} else {
		buffer = append(buffer, partition...)
	}
	if bytes.IndexByte(escaped, '%') >= 0 {
		escaped = bytes.ReplaceAll(escaped, []byte(escapedGroupEnd), []byte{groupSeparator})
		escaped = bytes.ReplaceAll(escaped, []byte(escapedPercent), []byte("%"))
	}
	return append(append(buffer, escaped...), storedKey[prefixLength:]...)
}
