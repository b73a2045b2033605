package verify

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// startPageServer returns a cache that pages through ascendingKeys at index 10. Its cursor is an offset.
func startPageServer(t *testing.T, ascendingKeys []string) *cacheNode {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		keys := slices.Clone(ascendingKeys)
		if request.FormValue("reverse") == "true" {
			slices.Reverse(keys)
		}
		offset, _ := strconv.Atoi(request.FormValue("cursor"))
		result, end := page{answer: answer{label: label{AsOf: 10}}}, min(offset+pageRowCount, len(keys))
		for _, key := range keys[offset:end] {
			result.Rows = append(result.Rows, answeredRow{Key: key})
		}
		if end < len(keys) {
			result.NextCursor = strconv.Itoa(end)
		}
		_ = json.NewEncoder(response).Encode(result)
	}))
	t.Cleanup(server.Close)
	return &cacheNode{
		Node: topology.Node{HTTPAddress: server.Listener.Addr().String()}, client: server.Client(), clock: clock.NewSystem(),
	}
}

func TestScanFindsRowOmittedFromAnyPage(t *testing.T) {
	const pageCount = 5
	var keys []string
	var rows change.Batch
	for i := range pageCount * pageRowCount {
		keys = append(keys, fmt.Sprintf("price:{s}:%04d", i))
		rows = rows.AppendSet(5, []byte(keys[i]), nil)
	}
	s := loadSample(t, "price", nil)
	s.maxBytes = 1 << 20
	require.NoError(t, s.AddRows(rows))
	for _, omittedKey := range []string{"", keys[0], keys[2*pageRowCount], keys[len(keys)/2], keys[len(keys)-1]} {
		cache := startPageServer(t, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key == omittedKey }))
		var scan rangeScan
		reportedKey := ""
		for range 2 * pageCount {
			result, request, err := scan.readPage(t.Context(), cache, "price:{s}")
			require.NoError(t, err)
			if violation := s.checkPageKeys(&result, request.prefix, request.isReverse); violation != nil {
				require.Equal(t, omittedKey, violation.Key)
				reportedKey = violation.Key
			}
		}
		require.Equal(t, omittedKey, reportedKey)
	}
}
