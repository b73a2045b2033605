package postgres

import (
	"context"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/text/encoding/charmap"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// partialCharmaps are the single-byte server encodings in which some bytes have no character.
var partialCharmaps = map[string]*charmap.Charmap{
	"WIN874": charmap.Windows874, "WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251, "WIN1252": charmap.Windows1252,
	"WIN1253": charmap.Windows1253, "WIN1254": charmap.Windows1254, "WIN1255": charmap.Windows1255, "WIN1257": charmap.Windows1257,
	"WIN1258": charmap.Windows1258, "LATIN3": charmap.ISO8859_3, "ISO_8859_6": charmap.ISO8859_6, "ISO_8859_7": charmap.ISO8859_7,
	"ISO_8859_8": charmap.ISO8859_8,
}

// textEncoding converts between a connection's text and UTF-8. The zero value changes nothing.
type textEncoding struct {
	charmap *charmap.Charmap
	// keepsUndefinedBytes says that each undefinedByteMarker is followed by its byte, so that keys stay distinct.
	keepsUndefinedBytes bool
}

// undefinedByteMarker stands for a byte without a character. It is never part of valid UTF-8.
const undefinedByteMarker = 0xff

// selectRules returns the encoding for the rows of table.
func (e textEncoding) selectRules(table *record) textEncoding {
	e.keepsUndefinedBytes = table.KeepsUndefinedBytes
	return e
}

func (e textEncoding) decodeField(text []byte) catalog.Field {
	text = e.decodeText(text)
	return catalog.Field{Text: text, IsInvalid: e.keepsUndefinedBytes && e.charmap != nil && !utf8.Valid(text)}
}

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
		if character := e.charmap.DecodeByte(code); character != utf8.RuneError {
			decoded = utf8.AppendRune(decoded, character)
		} else if decoded = append(decoded, undefinedByteMarker); e.keepsUndefinedBytes {
			decoded = append(decoded, code)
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
	for len(text) > 0 {
		character, length := utf8.DecodeRuneInString(text)
		code, _ := e.charmap.EncodeRune(character)
		if e.keepsUndefinedBytes && text[0] == undefinedByteMarker && len(text) > 1 {
			code, length = text[1], 2
		}
		text = text[length:]
		encoded = append(encoded, code)
	}
	return string(encoded)
}
