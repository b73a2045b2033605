package keyspace

import "bytes"

// GetHashTag returns the non-empty text between the key's first { and the next }, or nil.
func GetHashTag(key []byte) []byte {
	if openIndex := bytes.IndexByte(key, '{'); openIndex >= 0 {
		if tagLength := bytes.IndexByte(key[openIndex+1:], '}'); tagLength > 0 {
			return key[openIndex+1 : openIndex+1+tagLength]
		}
	}
	return nil
}

// GetPartitionPrefix returns the start of key through its hash tag, or nil if it has none. The keys that start with it
// form a partition: they have one table and one slot, and are adjacent in key order.
func GetPartitionPrefix(key []byte) []byte {
	if tag := GetHashTag(key); tag != nil {
		return key[:bytes.IndexByte(key, '{')+len(tag)+len("{}")]
	}
	return nil
}

// IsPartitionPrefix reports whether prefix is a result of GetPartitionPrefix that includes a table's name.
func IsPartitionPrefix(prefix []byte) bool {
	return len(GetTable(prefix)) > 0 && len(GetPartitionPrefix(prefix)) == len(prefix) && !IsPrivate(prefix)
}
