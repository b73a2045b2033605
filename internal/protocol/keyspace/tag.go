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
