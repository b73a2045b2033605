package catalog

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/require"
)

// Beside char(n), SQL ignores the trailing spaces of varchar, but not those of text.
func TestDescribeTypeDistinguishesVarcharFromText(t *testing.T) {
	varchar := dataType{OID: pgtype.VarcharOID, SQLName: "character varying(8)"}
	require.Equal(t, "character varying", describeType([]dataType{varchar}))
	require.Equal(t, "character varying[]", describeType([]dataType{{Output: "array_out"}, {Kind: "d"}, varchar}))
	require.Equal(t, "text", describeType([]dataType{{OID: pgtype.TextOID, SQLName: "text"}}))
}
