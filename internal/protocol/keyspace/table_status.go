package keyspace

// tableStatusPrefix starts no key of a client, because no table name starts with "_".
const tableStatusPrefix = "_table:"

// AppendTableStatusKey appends the key of the row in which a PostgreSQL source states whether a base table
// may be read. The table, and every view over it, is valid at an index only if that row then exists
// and is empty. Any other value is the cause of the refusal. The row belongs to every slot.
func AppendTableStatusKey(buffer []byte, table string) []byte {
	return append(append(buffer, tableStatusPrefix...), table...)
}

// CutTableStatusKey returns the table of a key from AppendTableStatusKey.
func CutTableStatusKey(key []byte) (table []byte, isStatus bool) {
	if len(key) < len(tableStatusPrefix) || string(key[:len(tableStatusPrefix)]) != tableStatusPrefix {
		return nil, false
	}
	return key[len(tableStatusPrefix):], true
}
