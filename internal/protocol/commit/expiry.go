package commit

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// An attempt that reaches the source after its ID is forgotten would commit again. So each hop refuses an
// attempt that may have been delayed past its limit, and the source keeps an ID for longer than their sum.
const (
	// RetryWindow is how long after the first attempt another one may be sent.
	RetryWindow = time.Minute
	// MaxCacheDelay lasts from then until the cache queues the attempt.
	MaxCacheDelay = 20 * time.Second
	// MaxSourceDelay lasts from when the cache sends it until the source reads it.
	MaxSourceDelay = 15 * time.Second
	// IDRetention adds the wait in the cache's queue and clock drift.
	IDRetention = RetryWindow + MaxCacheDelay + MaxSourceDelay + 5*time.Second
)

// CacheTime is a time on the clock of one run of one cache.
type CacheTime struct {
	// ClockID is never zero on a cache.
	ClockID      uint64
	Milliseconds int64
}

// String returns the form that ParseCacheTime reads.
func (t CacheTime) String() string { return fmt.Sprintf("%x:%d", t.ClockID, t.Milliseconds) }

// ParseCacheTime reads clock_id:milliseconds.
func ParseCacheTime(text string) (CacheTime, error) {
	idText, millisecondsText, _ := strings.Cut(text, ":")
	clockID, idErr := strconv.ParseUint(idText, 16, 64)
	milliseconds, err := strconv.ParseUint(millisecondsText, 10, 63)
	if idErr != nil || err != nil {
		return CacheTime{}, fmt.Errorf("invalid expiry=%.60q: expected clock_id:milliseconds, such as 0:0", text)
	}
	return CacheTime{ClockID: clockID, Milliseconds: int64(milliseconds)}, nil
}

// AppendTo appends the encoding of t.
func (t CacheTime) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, t.ClockID), t.Milliseconds)
}

// CutCacheTime decodes the start of payload. rest is empty if that is malformed.
func CutCacheTime(payload []byte) (t CacheTime, rest []byte) {
	decoder := codec.NewDecoder(payload)
	t = readCacheTime(&decoder)
	return t, decoder.GetRemaining()
}

func readCacheTime(decoder *codec.Decoder) CacheTime {
	return CacheTime{ClockID: decoder.ReadUint(), Milliseconds: int64(decoder.ReadBoundedUint(math.MaxInt64))}
}
