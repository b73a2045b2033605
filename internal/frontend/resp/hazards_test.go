package resp

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
)

func TestEveryReadHoldsLaterWriteOfItsRows(t *testing.T) {
	for _, test := range []struct {
		read, write string
		isHeld      bool
	}{
		{"FGET price:miss", "DEL price:miss", true},
		{"FMGET 2 price:hit price:miss", "SET price:miss 1", true},
		{"FGET card:miss", "SET stock:other 1", true},
		{"FRANGE order:{miss}:2027", "SET order:{miss}:2027-01 1", true},
		{"FGET price:miss", "SET price:other 1", false},
		{"FRANGE order:{miss}:", "SET order:{other}:1 1", false},
	} {
		runSimulated(t, func(t *testing.T, f *fixture, c *client) {
			index := f.cache.SetRows("price:miss", "old")
			f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(100*time.Millisecond, "miss")})
			c.sendCommands(test.read, test.write)
			synctest.Wait()
			require.Equal(t, test.isHeld, f.cache.GetIndex() == index, "%+v", test)
			c.readReplies(2)
			require.Equal(t, index+1, f.cache.GetIndex(), "%+v", test)
		})
	}
}

func TestLabeledReadsDoNotSerializeCommits(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		const commitDelay, readDelay, roundCount = 100 * time.Millisecond, time.Millisecond, 50
		f.cache.SetBehavior(fakecache.Behavior{
			GetReadDelay: delayKeys(readDelay, "miss"), GetCommitDelay: delayCommits(commitDelay),
		})
		start := time.Now()
		for range roundCount {
			c.sendCommands("FGET card:hit", "FGET card:miss", "SET stock:a 1")
			synctest.Wait()
		}
		for replies := range slices.Chunk(c.readReplies(3*roundCount), 3) {
			require.Equal(t, "OK", replies[2])
		}
		require.Equal(t, readDelay+commitDelay, time.Since(start))
	})
}

func TestRepeatOfAgedReadDoesNotSeeLaterWrite(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("order:a", "placed", "order:b", "placed")
		f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(time.Second), Age: time.Second})
		c.sendCommands("SET rec:a 1", "FGET order:c", "FGET order:a", "FGET order:b", "SET order:a paid")
		synctest.Wait()
		f.cache.SetRows("order:c", "shipped")
		// The repeat ends after the second write has committed.
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(time.Millisecond, "order")})
		replies := c.readReplies(5)
		require.Regexp(t, `^\[fresh shipped `, replies[1], "the connection does not write this key")
		require.Regexp(t, `^\[refused .*a later write of the connection`, replies[2])
		require.Regexp(t, `^\[fresh placed `, replies[3], "the repeat renews an unchanged row")
		require.Equal(t, "OK", replies[4])
	})
}

func TestRepeatOfAgedAbsenceDoesNotSeeLaterDelete(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(time.Second), Age: time.Second})
		c.sendCommands("SET rec:a 1", "FGET order:a", "DEL order:a")
		synctest.Wait()
		f.cache.SetRows("order:a", "placed")
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(time.Millisecond, "order")})
		require.Regexp(t, `^\[refused .*a later write of the connection`, c.readReplies(3)[1])
	})
}

func TestQueuedReadFollowsALaterConfiguration(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		applyConfig := func(budget, field string) {
			cfg, err := config.Parse("test.yaml", []byte("paths: {all: {tables: [order, rec, copy], budget: "+budget+"}}\n"+
				`views: {copy: {from: "order:<id>", key: "copy:<id>", select: {`+field+": row}}}"))
			require.NoError(t, err)
			f.env.Config.Store(cfg)
		}
		for _, next := range []struct{ budget, field, key, expected string }{
			{"1s", "a", "order:a", `^\[fresh new `}, {"10m", "b", "copy:a", `^\[fresh new `},
			{"5s", "a", "order:a", `^\[fresh old .* 3\d{3}\]$`},
		} {
			applyConfig("10m", "a")
			f.cache.SetRows(next.key, "old")
			f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(time.Second)})
			c.sendCommands("SET rec:a 1", "FGET "+next.key)
			synctest.Wait()
			applyConfig(next.budget, next.field)
			f.cache.SetRows(next.key, "new")
			require.Regexp(t, next.expected, c.readReplies(2)[1], "%+v", next)
		}
	})
}
