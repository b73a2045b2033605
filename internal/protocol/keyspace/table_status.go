package keyspace

import "strings"

// tableStatusPrefix starts no key of a client, because no table name starts with "_".
const tableStatusPrefix = "_table:"

// AllTables names the status row that exists while a restore is unfinished, and then forbids reads of every table.
const AllTables = "*"

// AppendTableStatusKey appends the key of the row in which a PostgreSQL source states whether a base table
// may be read. The table, and every view over it, is valid at an index only if that row then exists
// and has no cause (see FormatTableStatus). The row belongs to every slot.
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

// blockedViewsSeparator is in no text of PostgreSQL.
const blockedViewsSeparator = "\x00"

// FormatTableStatus returns the value of a status row. cause is empty, or says why the table is refused. blockedViews
// holds the fingerprints of the views that must not be served at the row's index, and is the same for all tables.
func FormatTableStatus(cause string, blockedViews []string) string {
	return strings.Join(append([]string{cause}, blockedViews...), blockedViewsSeparator)
}

// ParseTableStatus splits a result of FormatTableStatus.
func ParseTableStatus(value string) (cause string, blockedViews *ViewSet) {
	cause, encodedViews, _ := strings.Cut(value, blockedViewsSeparator)
	return cause, DecodeViewSet(encodedViews)
}
