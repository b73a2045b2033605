package commit

import (
	"bytes"
	"fmt"
	"regexp"
)

// MarkerTable holds the rows that chain the transactions of an import or a restore. They are empty, and no client can
// read them.
const MarkerTable = "_import"

var markerPattern = regexp.MustCompile(`^[^:]+:[A-Z2-7]{1,64}:[0-9]{1,19}$`)

// FormatMarkerKey takes a chainID from rand.Text. Writing or guarding the key needs write access to table.
func FormatMarkerKey(table, chainID string, sequence uint64) string {
	return fmt.Sprintf("%s:%s:%s:%d", MarkerTable, table, chainID, sequence)
}

// CutMarkerKey returns a key of the table that FormatMarkerKey was given, or any other key unchanged.
func CutMarkerKey(key []byte) (tableKey []byte, isMarker bool) {
	if rest, hasPrefix := bytes.CutPrefix(key, []byte(MarkerTable+":")); hasPrefix && markerPattern.Match(rest) {
		return rest, true
	}
	return key, false
}
