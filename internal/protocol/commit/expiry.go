package commit

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

const (
	// IDLifetime is how long after the first attempt with a Request.ID another one may be sent.
	IDLifetime = time.Minute
	// MaxRepeatDelay is how long after the first attempt the clients let the last one expire. It adds the longest timeout of a commit.
	MaxRepeatDelay = IDLifetime + 30*time.Second
	// IDRetention is how long the source keeps an ID. An attempt that reached it later would commit again, so this adds
	// MaxOrderingDelay and clock drift.
	IDRetention = MaxRepeatDelay + 10*time.Second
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

func (t CacheTime) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, t.ClockID), t.Milliseconds)
}

func readCacheTime(decoder *codec.Decoder) CacheTime {
	return CacheTime{ClockID: decoder.ReadUint(), Milliseconds: int64(decoder.ReadBoundedUint(math.MaxInt64))}
}
