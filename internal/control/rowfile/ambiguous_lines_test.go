package rowfile

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

var priceOptions = Options{KeyTemplate: "price:{$store}:$sku", ValueColumn: "cents"}

func TestRowAboveTheHeaderIsReported(t *testing.T) {
	for _, line := range []string{"s1,a,1", `"s1","a","1"`, "s1,a,1,99", "s1,a,\"two\nlines\"", "s1,caf\xe9,1"} {
		rows, err := describeRows(line+"\nstore,sku,cents\ns2,b,2\n", priceOptions)
		require.NoError(t, err, line)
		require.Regexp(t, `^line 1: .* is above the header`, rows[0], line)
	}
	rows, err := describeRows("price:a,\nkey,value\n", Options{})
	require.NoError(t, err)
	require.Regexp(t, `^line 1: .* is above the header`, rows[0])
}

func TestTitlesAreListedAndSkipped(t *testing.T) {
	options, titleLines := priceOptions, []int(nil)
	options.OnTitle = func(line int, _ string) { titleLines = append(titleLines, line) }
	rows, err := describeRows("Prices,,\nMay 5, 2030\n\nExported,today,\nstore,sku,cents\ns2,b,2\n", options)
	require.NoError(t, err)
	require.Equal(t, []string{"price:{s2}:b=2"}, rows)
	require.Equal(t, []int{1, 2, 4}, titleLines)

	const dated = "Sunday, January 10, 2030\n"
	rows, err = describeRows(dated+"store,sku,cents,name\ns2,b,2,x\n", priceOptions)
	require.NoError(t, err)
	require.Equal(t, []string{"price:{s2}:b=2"}, rows)
	options.TitleLineCount = 1
	rows, err = describeRows(dated+"store,sku,cents\ns2,b,2\n", options)
	require.NoError(t, err)
	require.Equal(t, []string{"price:{s2}:b=2"}, rows)

	isPrice := func(key []byte) bool { return bytes.HasPrefix(key, []byte("price:")) }
	rows, err = describeRows("Exported: today,by Anna\nkey,value\nprice:a,1\n", Options{IsValidKey: isPrice})
	require.NoError(t, err)
	require.Equal(t, []string{"price:a=1"}, rows)
}

func TestLaterHeaderWithOtherNamesIsReported(t *testing.T) {
	const firstPart = "store,sku,cents,note\ns1,a,1,store\n"
	for _, header := range []string{"store,sku,quantity,price", "shop,item,price,Note", "price,shop,SKU,comment"} {
		rows, err := describeRows(firstPart+header+"\n", priceOptions)
		require.NoError(t, err)
		require.Equal(t, "price:{s1}:a=1", rows[0])
		require.Regexp(t, `^line 3: .*--one-header`, rows[1], header)
	}
	options := priceOptions
	options.HasOneHeader = true
	rows, err := describeRows(firstPart+"store,b,2,\n", options)
	require.NoError(t, err)
	require.Equal(t, []string{"price:{s1}:a=1", "price:{store}:b=2"}, rows)
}
