package resp

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	slowThresholdParameter = "slowlog-log-slower-than"
	maxSlowThreshold       = time.Hour
	defaultSlowReadCount   = 10
)

var readCommandNames = [...]string{
	kindFGet: "FGET", kindFMGet: "FMGET", kindFRange: "FRANGE", kindGet: "GET", kindMGet: "MGET", kindExists: "EXISTS",
	kindTTL: "TTL", kindTrackedTTL: "PTTL", kindSnapshot: "EXEC",
}

// recordReads adds the reads of j whose replies were made at now to the histograms and the slow log. They are among its
// commands from firstCommand on. A transaction is one read, which ends with its last command.
func (w *replyWriter) recordReads(j *job, firstCommand int, now clock.Time) {
	commands := j.commands[firstCommand:j.encodedCount]
	if j.isTransaction && len(commands) > 0 {
		if commands = j.commands[:1]; j.encodedCount < len(j.commands) {
			return
		}
	}
	for len(commands) > 0 && !commands[0].kind.isRead() {
		commands = commands[1:]
	}
	for len(commands) > 0 && !commands[len(commands)-1].kind.isRead() {
		commands = commands[:len(commands)-1]
	}
	if len(commands) == 0 {
		return
	}
	requests, conditions := w.server.service, j.GetReplyConditions(now)
	latency := max(0, now.Sub(cmp.Or(j.arrivedAt, j.StartedAt)))
	recorder := requests.BeginRecording(conditions)
	recorder.AddRequests(&j.Batch, int(commands[0].start), int(commands[len(commands)-1].end), latency)
	requests.EndRecording(recorder)
	for i := 0; i < len(commands) && requests.SlowLog.AcceptsRead(latency, now); i++ {
		if c := &commands[i]; c.kind.isRead() {
			requests.SlowLog.AddRead(conditions, service.Caller{
				Command: readCommandNames[c.kind], ClientAddress: w.socket.RemoteAddr().String(), ClientName: j.clientName,
			}, j.getItems(c), latency)
		}
	}
}

// checkAdmin guards the slow log, which holds the keys of every path.
func (c *connection) checkAdmin() error {
	return cmp.Or(c.principal.CheckAdmin(), c.server.env.Guard.CheckAdminIsCurrent(c.principal))
}

func executeSlowLog(c *connection, arguments [][]byte) error {
	if err := c.checkAdmin(); err != nil {
		return err
	}
	switch log := &c.server.service.SlowLog; {
	case isKeyword(arguments[1], "GET") && len(arguments) <= 3:
		return c.addSlowReads(log.ListReads(), arguments[2:])
	case isKeyword(arguments[1], "LEN") && len(arguments) == 2:
		c.addValue(len(log.ListReads()))
	case isKeyword(arguments[1], "RESET") && len(arguments) == 2:
		log.Reset()
		c.addValue(simpleString("OK"))
	default:
		return newSubcommandError(arguments)
	}
	return nil
}

func (c *connection) addSlowReads(entries []*service.SlowRead, arguments [][]byte) error {
	count := uint64(defaultSlowReadCount)
	if len(arguments) > 0 {
		var ok bool
		if count, ok = parseUint(arguments[0]); string(arguments[0]) == "-1" {
			count = service.MaxSlowReads
		} else if !ok {
			return fmt.Errorf("count=%.40q: expected a number of entries, or -1 for all", arguments[0])
		}
	}
	reply := []any{}
	for _, entry := range entries[:min(count, uint64(len(entries)))] {
		reply = append(reply, []any{
			entry.ID, int(entry.Time.Unix()), int(entry.LatencyMicroseconds), listSlowArguments(entry),
			entry.ClientAddress, entry.ClientName,
		})
	}
	c.addValue(reply)
	return nil
}

// listSlowArguments ends with the outcome, because client libraries expect Redis's six elements in an entry.
func listSlowArguments(entry *service.SlowRead) []any {
	arguments := []any{entry.Command}
	for _, key := range entry.Keys {
		arguments = append(arguments, key)
	}
	if omittedCount := entry.KeyCount - len(entry.Keys); omittedCount > 0 {
		arguments = append(arguments, fmt.Sprintf("... (%d more keys)", omittedCount))
	}
	outcome := fmt.Sprintf("paths=%s status=%s age_ms=%d",
		strings.Join(entry.Paths, ","), entry.Status, entry.AgeMilliseconds)
	if entry.RefusalCode != "" {
		outcome += " refusal_code=" + entry.RefusalCode
	}
	return append(arguments, "("+outcome+")")
}

// setSlowThreshold is CONFIG SET of slowThresholdParameter.
func (c *connection) setSlowThreshold(argument []byte) error {
	if err := c.checkAdmin(); err != nil {
		return err
	}
	microseconds, err := strconv.ParseInt(string(argument), 10, 64)
	if err != nil || microseconds < -1 || microseconds > maxSlowThreshold.Microseconds() {
		return fmt.Errorf("%s=%.40q: expected 0 to %d microseconds, or -1 to disable the log",
			slowThresholdParameter, argument, maxSlowThreshold.Microseconds())
	}
	c.server.service.SlowLog.SetThreshold(time.Duration(microseconds) * time.Microsecond)
	c.addValue(simpleString("OK"))
	return nil
}
