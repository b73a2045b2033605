package postgres

import (
	"context"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/text/encoding/charmap"
)

// partialCharmaps are the single-byte server encodings in which some bytes have no character.
var partialCharmaps = map[string]*charmap.Charmap{
	"WIN874": charmap.Windows874, "WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251, "WIN1252": charmap.Windows1252,
	"WIN1253": charmap.Windows1253, "WIN1254": charmap.Windows1254, "WIN1255": charmap.Windows1255, "WIN1257": charmap.Windows1257,
	"WIN1258": charmap.Windows1258, "LATIN3": charmap.ISO8859_3, "ISO_8859_6": charmap.ISO8859_6, "ISO_8859_7": charmap.ISO8859_7,
	"ISO_8859_8": charmap.ISO8859_8,
}

// textEncoding converts between a connection's text and UTF-8. The zero value changes nothing.
type textEncoding struct{ charmap *charmap.Charmap }

// disableConversion keeps the server from converting text if that can fail. It would end the stream at one byte
// that has no character, even in a column that is not mapped.
func disableConversion(ctx context.Context, conn *pgconn.PgConn) (textEncoding, error) {
	name := conn.ParameterStatus("server_encoding")
	if name != "SQL_ASCII" && partialCharmaps[name] == nil {
		return textEncoding{}, nil
	}
	return textEncoding{charmap: partialCharmaps[name]}, conn.Exec(ctx, "SET client_encoding = '"+name+"'").Close()
}

// decodeText returns invalid UTF-8 for a byte that has no character.
func (e textEncoding) decodeText(text []byte) []byte {
	if e.charmap == nil || text == nil {
		return text
	}
	decoded := make([]byte, 0, len(text))
	for _, code := range text {
		if character := e.charmap.DecodeByte(code); character == utf8.RuneError {
			decoded = append(decoded, 0xff)
		} else {
			decoded = utf8.AppendRune(decoded, character)
		}
	}
	return decoded
}

// encodeText takes text that came from the database.
func (e textEncoding) encodeText(text string) string {
	if e.charmap == nil {
		return text
	}
	var encoded []byte
	for _, character := range text {
		code, _ := e.charmap.EncodeRune(character)
		encoded = append(encoded, code)
	}
	return string(encoded)
}
