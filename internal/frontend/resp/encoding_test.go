package resp

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNumbersMatchStandardLibrary(t *testing.T) {
	values := []uint64{math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64}
	for power := uint64(1); power < 1e19; power *= 10 {
		values = append(values, power-1, power, power+1)
	}
	for i := range uint64(50_000) {
		values = append(values, i, i*10_001, rand.Uint64()>>(i%64))
	}
	for _, value := range values {
		text := strconv.FormatUint(value, 10)
		parsed, ok := parseUint([]byte(text))
		if line := appendNumber([]byte("x"), ':', value); string(line) != "x:"+text+"\r\n" || ok != (value <= math.MaxInt64) || ok && parsed != value {
			t.Fatalf("value=%d line=%q parsed=%d ok=%t", value, line, parsed, ok)
		}
	}
	for _, text := range []string{"", "-1", "+1", "1 ", "1a", "99999999999999999999"} {
		_, ok := parseUint([]byte(text))
		require.False(t, ok, "text=%q", text)
	}
	for _, length := range []int{0, 9, 10, 999, 1000, 100_000} {
		value := make([]byte, length)
		require.Equal(t, fmt.Sprintf("$%d\r\n%s\r\n", length, value), string(appendBulk(nil, value)))
	}
}
