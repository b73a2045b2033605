package scalar

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// orderedValues holds values in PostgreSQL's order. Each has its column text, its JSON text, and other spellings.
var orderedValues = map[Type][]string{
	Boolean: {"f|false|FALSE", "t|true"},
	UUID: {
		"00000000-0000-0000-ff00-000000000000",
		"7fffffff-0000-0000-0000-00000000000a|7fffffff-0000-0000-0000-00000000000a|7FFFFFFF00000000000000000000000A",
		"80000000-0000-0000-0000-000000000000",
	},
	Time:   {"00:00:00", "09:00:00|09:00:00|9:00", "09:00:00.000001", "09:00:00.5|09:00:00.5|09:00:00.500", "24:00:00"},
	TimeTZ: {"00:30:00+05:30", "10:00:00+02", "08:00:00+00|08:00:00+00|08:00|08:00Z", "07:00:00-01:00:30", "23:00:00-15"},
	Date:   {"-infinity", "0044-03-15 BC", "0001-02-29 BC", "0999-01-01", "2027-01-09", "5874897-12-31", "infinity"},
	Timestamp: {
		"0044-03-15 12:00:00 BC|0044-03-15T12:00:00 BC", "1969-12-31 23:59:59.9|1969-12-31T23:59:59.9",
		"2027-01-09 00:00:00|2027-01-09T00:00:00|2027-01-09|2027-01-08 24:00", "10000-01-01 00:00:00|10000-01-01T00:00:00",
	},
	TimestampTZ: {
		"2027-01-08 23:30:00+00|2027-01-08T23:30:00+00:00|2027-01-09T05:00+0530|2027-01-08T23:30:00.0000001Z",
		"2027-01-08 23:30:00.25+00|2027-01-08T23:30:00.25+00:00", "infinity",
	},
}

func TestSpellingsParseToOneValue(t *testing.T) {
	for dataType, values := range orderedValues {
		for _, value := range values {
			spellings := strings.Split(value+"|"+value, "|")
			for _, text := range spellings {
				parsed, isValid := dataType.Parse(text)
				require.True(t, isValid, text)
				require.Equal(t, spellings[0], string(parsed.AppendText(nil, true)))
				require.Equal(t, spellings[1], string(parsed.AppendText(nil, false)))
			}
		}
	}
}

func TestSortKeysHaveOrderOfValues(t *testing.T) {
	for dataType, values := range orderedValues {
		var previousKey []byte
		for _, value := range values {
			parsed, _ := dataType.Parse(strings.Split(value, "|")[0])
			require.Positive(t, bytes.Compare(parsed.AppendSortKey(nil), previousKey), value)
			previousKey = parsed.AppendSortKey(nil)
		}
	}
}

func TestParseRejectsTextOfNoValue(t *testing.T) {
	for dataType, texts := range map[Type][]string{
		Boolean: {"", "maybe"}, UUID: {"", "123", strings.Repeat("g", 32)},
		Time: {"9", "24:00:01", "10:60", "10:00+01", "10:00:00."}, TimeTZ: {"10:00+16", "10:00 CET"},
		Date:      {"2027-01", "2027-02-29", "2027-01-00", "2027-00-01", "0000-01-01", "27-01-09", "2027-01-09 10:00"},
		Timestamp: {"2027-01-09T18", "2027-01-09T18:00Z"}, TimestampTZ: {"2027-01-09 18:00 Europe/Berlin"},
	} {
		for _, text := range texts {
			_, isValid := dataType.Parse(text)
			require.False(t, isValid, "type=%s text=%q", dataType, text)
		}
	}
}
