package resp

import (
	"errors"
	"fmt"
	"math"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
	"github.com/betterfield/freshpath/internal/security"
)

// maxBatchedKeys ends a job, so that its items stay in the processor's cache and in the pools.
const maxBatchedKeys = 1024

// readOptions are the trailing arguments of FGET, FMGET and FRANGE.
type readOptions struct {
	// query is nil except in FRANGE.
	query            *paging.Query
	floors           service.Floors
	includesMaxStale bool
	hasTextIndexes   bool
	isPacked         bool
	includesClock    bool
	batchOptions
}

func executeGet(c *connection, arguments [][]byte) error {
	return c.addSessionRead(kindGet, arguments[1:])
}
func executeMGet(c *connection, arguments [][]byte) error {
	return c.addSessionRead(kindMGet, arguments[1:])
}
func executeExists(c *connection, arguments [][]byte) error {
	return c.addSessionRead(kindExists, arguments[1:])
}

// executeTTL says that keys do not expire, except to a client-side cache: rueidis takes the lifetime of an entry
// from a PTTL in the transaction that it opts in for.
func executeTTL(c *connection, arguments [][]byte) error {
	if c.tracking == trackingOptIn && c.isTracked() && c.openJob().isTransaction && isKeyword(arguments[0], "PTTL") {
		return c.addSessionRead(kindTrackedTTL, arguments[1:])
	}
	return c.addSessionRead(kindTTL, arguments[1:])
}

func executeFGet(c *connection, arguments [][]byte) error {
	return c.addLabeledRead(kindFGet, arguments[1:2], arguments[2:])
}

func executeFMGet(c *connection, arguments [][]byte) error {
	keyCount, ok := parseUint(arguments[1])
	if !ok || keyCount == 0 || keyCount > uint64(len(arguments)-2) {
		return fmt.Errorf("numkeys=%.40q: expected 1 to %d, the number of arguments that follow", arguments[1], len(arguments)-2)
	}
	return c.addLabeledRead(kindFMGet, arguments[2:2+keyCount], arguments[2+keyCount:])
}

func (c *connection) addSessionRead(kind commandKind, keys [][]byte) error {
	if !c.server.service.AdmitRead(&c.turn, keys) {
		c.shedRead(kind, len(keys))
		return nil
	}
	j := c.openReadJob(len(keys), sessionOptions)
	return j.addRead(command{kind: kind, isRESP3: c.isRESP3}, c.principal, keys, &c.floorHints)
}

func (c *connection) addLabeledRead(kind commandKind, keys, arguments [][]byte) error {
	if !c.server.service.AdmitRead(&c.turn, keys) {
		c.shedRead(kind, len(keys))
		return nil
	}
	var options readOptions
	if len(arguments) > 0 {
		options.floors.Paths = c.optionFloors[:0]
		if err := options.parseArguments(c.openJob().Catalog, arguments); err != nil {
			return err
		}
		c.optionFloors = options.floors.Paths
	}
	j := c.openReadJob(len(keys), options.batchOptions)
	return j.addRead(options.newCommand(kind, c.isRESP3), c.principal, keys, &options.floors)
}

func (o *readOptions) newCommand(kind commandKind, isRESP3 bool) command {
	return command{
		kind: kind, isRESP3: isRESP3, isPacked: o.isPacked, includesClock: o.includesClock,
		includesMaxStale: o.includesMaxStale, hasTextIndexes: o.hasTextIndexes,
	}
}

// shedRead refuses a read without a lookup.
func (c *connection) shedRead(kind commandKind, keyCount int) {
	j := c.openJob()
	j.shedKeyCount += keyCount
	if kind.isSessionRead() {
		c.addLiteral(shedError)
		return
	}
	if kind == kindFMGet {
		var header [maxNumberBytes]byte
		c.addLiteral(string(header[:writeNumber(header[:], '*', uint64(keyCount))]))
	}
	j = c.openJob()
	j.commands = append(j.commands, command{kind: kindShedResults, end: int32(keyCount)})
}

// openReadJob returns a job whose batch has options and space for keyCount keys.
func (c *connection) openReadJob(keyCount int, options batchOptions) *job {
	j := c.openJob()
	batch := &j.Batch
	if j.isTransaction {
		options = options.mergeWith(getBatchOptions(batch))
	} else if len(batch.Items) > 0 && (getBatchOptions(batch) != options || len(batch.Items)+keyCount > maxBatchedKeys) {
		c.dispatchJob()
		j = c.openJob()
	}
	options.applyTo(&j.Batch)
	return j
}

// addRead adds one command with all of keys, or nothing if a key is invalid.
func (j *job) addRead(added command, principal *security.Principal, keys [][]byte, floors *service.Floors) error {
	added.start = int32(len(j.Batch.Items))
	if err := j.AddKeys(principal, keys, floors); err != nil {
		return err
	}
	added.end = int32(len(j.Batch.Items))
	j.commands = append(j.commands, added)
	if !j.isTransaction {
		j.Batch.EndRequest()
	}
	return nil
}

// addGets adds a GET command for each of keys.
func (c *connection) addGets(keys [][]byte) {
	j := c.openReadJob(len(keys), sessionOptions)
	start := int32(len(j.Batch.Items))
	if !c.turn.IsMeasured() && j.AddKeys(c.principal, keys, &c.floorHints) == nil {
		for i := range int32(len(keys)) {
			j.commands = append(j.commands, command{kind: kindGet, isRESP3: c.isRESP3, start: start + i, end: start + i + 1})
			j.Batch.RequestEnds = append(j.Batch.RequestEnds, int(start+i+1))
		}
		return
	}
	for i := range keys {
		if err := c.addSessionRead(kindGet, keys[i:i+1]); err != nil {
			c.addError(err)
		}
	}
}

func (o *readOptions) parseArguments(catalog *service.Catalog, arguments [][]byte) (err error) {
	for len(arguments) > 0 {
		switch name := arguments[0]; {
		case isKeyword(name, "AFTER") && len(arguments) >= 2:
			after, err := parseIndex("AFTER", arguments[1])
			if err != nil {
				return err
			}
			o.floors.After, arguments = max(o.floors.After, after), arguments[2:]
		case isKeyword(name, "PATHS") && len(arguments) >= 2:
			version, err := parseIndex("PATHS", arguments[1])
			if err != nil {
				return err
			}
			o.floors.SetPathsVersion(catalog, uint64(version))
			arguments = arguments[2:]
		case isKeyword(name, "FLOOR") && len(arguments) >= 3:
			if err := o.parseFloor(catalog, arguments[1], arguments[2]); err != nil {
				return err
			}
			arguments = arguments[3:]
		case isKeyword(name, "WROTE") && len(arguments) >= 3:
			floor, err := parseIndex("WROTE", arguments[2])
			if err != nil {
				return err
			}
			o.floors.AddWriteFloor(catalog, arguments[1], floor)
			arguments = arguments[3:]
		case isKeyword(name, "BUDGET") && len(arguments) >= 2:
			if err := o.parseBudget(arguments[1]); err != nil {
				return err
			}
			arguments = arguments[2:]
		case isKeyword(name, "SNAPSHOT") && o.query == nil:
			o.scope, arguments = lookup.ScopeBatch, arguments[1:]
		case isKeyword(name, "TEXTINDEXES"):
			o.hasTextIndexes, arguments = true, arguments[1:]
		case isKeyword(name, "WITHMAXSTALE"):
			o.includesMaxStale, arguments = true, arguments[1:]
		case isKeyword(name, "PACKED"):
			o.isPacked, arguments = true, arguments[1:]
		case isKeyword(name, "WITHCLOCK"):
			o.includesClock, arguments = true, arguments[1:]
		case o.query != nil:
			if arguments, err = parseRangeOption(o.query, arguments); err != nil {
				return err
			}
		default:
			return fmt.Errorf("syntax error at %.40q: expected AFTER as_of, PATHS version, FLOOR path as_of, "+
				"WROTE table index, BUDGET ms, SNAPSHOT, TEXTINDEXES, WITHMAXSTALE or PACKED", name)
		}
	}
	return nil
}

func (o *readOptions) parseFloor(catalog *service.Catalog, pathName, argument []byte) error {
	floor, err := parseIndex("FLOOR", argument)
	if pathErr := o.floors.AddPathFloor(catalog, pathName, floor); pathErr != nil {
		return fmt.Errorf("FLOOR names the %w", pathErr)
	}
	return err
}

func (o *readOptions) parseBudget(argument []byte) error {
	milliseconds, ok := parseUint(argument)
	if !ok || milliseconds == 0 {
		return fmt.Errorf("BUDGET=%.40q: expected a positive integer of milliseconds", argument)
	}
	if o.budget != 0 {
		return errors.New("syntax error: BUDGET is given twice")
	}
	o.budget = service.ConvertBudget(milliseconds)
	return nil
}

func parseIndex(name string, argument []byte) (freshness.CommitIndex, error) {
	index, ok := parseUint(argument)
	if !ok {
		return 0, fmt.Errorf("%s=%.40q: expected an integer from 0 to %d", name, argument, freshness.MaxCommitIndex)
	}
	return freshness.CommitIndex(index), nil
}

// parseUint accepts the decimal integers from 0 to math.MaxInt64.
func parseUint(argument []byte) (value uint64, ok bool) {
	for _, character := range argument {
		if character-'0' > 9 || value > math.MaxInt64/10 {
			return 0, false
		}
		value = value*10 + uint64(character-'0')
	}
	return value, len(argument) > 0 && value <= math.MaxInt64
}
