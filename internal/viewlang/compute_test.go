package viewlang

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const cardView = minimalView + "join: {stock: 'u:<id>'}\nselect: {price: row, price_version: row_version, stock: stock, stock_version: stock_version}"

func newCardReader(definition *Definition) func() []byte {
	key, buffer := []byte("v:{s12}:sku881"), make([]byte, 0, 1024)
	inputs := []Input{
		{Value: []byte(`{"cents":1299,"currency":"USD","unit":"each","promotion":null}`), Version: 12345678},
		{Value: []byte(`{"quantity":17,"aisle":12}`), Version: 12345679},
	}
	return func() []byte {
		for i := range inputs {
			buffer, _ = definition.AppendInputKey(buffer[:0], key, i)
		}
		buffer, _ = definition.AppendRow(buffer, key, inputs)
		return buffer
	}
}

func TestComputingRowDoesNotAllocate(t *testing.T) {
	readCard := newCardReader(mustParse(t, cardView))
	require.Equal(t, `u:{s12}:sku881{"price":{"cents":1299,"currency":"USD","unit":"each","promotion":null},"price_version":12345678,`+
		`"stock":{"quantity":17,"aisle":12},"stock_version":12345679}`, string(readCard()))
	require.Zero(t, testing.AllocsPerRun(100, func() { readCard() }))
}

func TestListFieldsNamesTopLevelFieldsByTable(t *testing.T) {
	definition := mustParse(t, "from: t:<id>\nkey: v:<row.k>\njoin: {j: 'u:<row.fk>'}\nwhere: j.a.b > row['x.y']\nselect: {k: row.k, j: j}\ntop: {limit: 1, by: 'j?.rank'}")
	require.Equal(t, []string{"fk", "k", "x.y"}, definition.ListFields("t"))
	require.Equal(t, []string{"a", "rank"}, definition.ListFields("u"))
}

func BenchmarkComputeCard(b *testing.B) {
	definition, err := parseDefinition(cardView)
	require.NoError(b, err)
	readCard := newCardReader(definition)
	for b.Loop() {
		readCard()
	}
}
