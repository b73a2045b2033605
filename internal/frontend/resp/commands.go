package resp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// commandClass says how a command behaves inside MULTI and under CLIENT TRACKING.
type commandClass uint8

const (
	// classOther is not allowed inside MULTI.
	classOther commandClass = iota
	classRead
	classWrite
	// classControl runs at once inside MULTI.
	classControl
)

// commandSpec describes a command, in the terms of COMMAND INFO.
type commandSpec struct {
	name string
	// arity counts the name. A negative one is a minimum.
	arity int
	class commandClass
	keys  keyPositions
	// A write has parseWrite. Any other command has execute, which adds one reply or returns an error.
	execute    func(c *connection, arguments [][]byte) error
	parseWrite func(arguments [][]byte) (*write, error)
}

// keyPositions are argument indexes. A negative last counts from the end.
type keyPositions struct{ first, last, step int }

// commandSpecs is filled in init, because COMMAND refers to it.
var commandSpecs []commandSpec

func init() {
	oneKey, allKeys := keyPositions{1, 1, 1}, keyPositions{1, -1, 1}
	commandSpecs = []commandSpec{
		{name: "get", arity: 2, class: classRead, keys: oneKey, execute: executeGet},
		{name: "mget", arity: -2, class: classRead, keys: allKeys, execute: executeMGet},
		{name: "fget", arity: -2, class: classRead, keys: oneKey, execute: executeFGet},
		// Any cache serves any keys, so the first is enough for a cluster client to route by.
		{name: "fmget", arity: -3, class: classRead, keys: keyPositions{2, 2, 1}, execute: executeFMGet},
		{name: "frange", arity: -2, class: classRead, keys: oneKey, execute: executeFRange},
		{name: "set", arity: -3, class: classWrite, keys: oneKey, parseWrite: parseSet},
		{name: "fcommit", arity: -1, class: classWrite, parseWrite: parseFCommit},
		{name: "mset", arity: -3, class: classWrite, keys: keyPositions{1, -1, 2}, parseWrite: parseMSet},
		{name: "del", arity: -2, class: classWrite, keys: allKeys, parseWrite: parseDel},
		{name: "unlink", arity: -2, class: classWrite, keys: allKeys, parseWrite: parseDel},
		{name: "setnx", arity: 3, class: classWrite, keys: oneKey, parseWrite: parseSetNX},
		{name: "exists", arity: -2, class: classRead, keys: allKeys, execute: executeExists},
		{name: "ttl", arity: 2, class: classRead, keys: oneKey, execute: executeTTL},
		{name: "pttl", arity: 2, class: classRead, keys: oneKey, execute: executeTTL},
		{name: "multi", arity: -1, class: classControl, execute: executeMulti},
		{name: "exec", arity: 1, class: classControl, execute: executeExec},
		{name: "discard", arity: 1, class: classControl, execute: executeDiscard},
		{name: "watch", arity: -1, keys: allKeys, execute: executeWatch},
		{name: "unwatch", arity: 1, execute: executeUnwatch},
		{name: "ping", arity: -1, execute: executePing},
		{name: "echo", arity: 2, execute: executePing},
		{name: "hello", arity: -1, execute: executeHello},
		{name: "auth", arity: -2, execute: executeAuth},
		{name: "select", arity: 2, execute: executeSelect},
		{name: "quit", arity: -1, class: classControl, execute: executeQuit},
		{name: "reset", arity: 1, class: classControl, execute: executeReset},
		{name: "client", arity: -2, execute: executeClient},
		{name: "command", arity: -1, execute: executeCommandQuery},
		{name: "info", arity: -1, execute: executeInfo},
		{name: "fdescribe", arity: 1, execute: executeFDescribe},
		{name: "config", arity: -2, execute: executeConfig},
		{name: "slowlog", arity: -2, execute: executeSlowLog},
		{name: "cluster", arity: -2, execute: executeCluster},
		{name: "readonly", arity: 1, execute: executeNoOperation},
		{name: "readwrite", arity: 1, execute: executeNoOperation},
		{name: "asking", arity: 1, execute: executeNoOperation},
	}
}

// isKeyword compares argument with a keyword of ASCII letters and hyphens, ignoring case.
func isKeyword(argument []byte, keyword string) bool {
	if len(argument) != len(keyword) {
		return false
	}
	for i, character := range argument {
		if character|0x20 != keyword[i]|0x20 || character < '-' {
			return false
		}
	}
	return true
}

// findCommand returns nil for an unknown name. The frequent commands come first.
func findCommand(name []byte) *commandSpec {
	for i := range commandSpecs {
		if isKeyword(name, commandSpecs[i].name) {
			return &commandSpecs[i]
		}
	}
	return nil
}

func (s *commandSpec) acceptsCount(argumentCount int) bool {
	return argumentCount == s.arity || s.arity < 0 && argumentCount >= -s.arity
}

func newArityError(name string) error {
	return fmt.Errorf("wrong number of arguments for '%s' command", name)
}

// executeCommand adds the reply of one command to the current job.
func (c *connection) executeCommand(arguments [][]byte) {
	spec := findCommand(arguments[0])
	trackedKeys, wasCachingRequested := c.listTrackedKeys(spec, arguments), c.isCachingRequested
	c.addInvalidation(trackedKeys)
	if err := c.runCommand(spec, arguments); err != nil {
		if c.transaction != nil {
			c.transaction.failure = cmp.Or(c.transaction.failure, err)
		}
		c.addError(err)
	}
	if c.tracking == trackingOff || c.transaction != nil || spec == nil {
		return
	}
	c.addInvalidation(trackedKeys)
	if wasCachingRequested && spec.name != "client" {
		c.isCachingRequested = false
	}
}

func (c *connection) runCommand(spec *commandSpec, arguments [][]byte) error {
	if c.principal.IsAnonymous() {
		if err := c.admitAnonymousCommand(spec); err != nil {
			return err
		}
	}
	switch {
	case spec == nil:
		return c.rejectUnknownCommand(arguments[0])
	case !spec.acceptsCount(len(arguments)):
		return newArityError(spec.name)
	case c.transaction != nil && spec.class != classControl:
		if err := c.transaction.queueCommand(spec, arguments); err != nil {
			return err
		}
		c.addLiteral("+QUEUED\r\n")
		return nil
	case c.unannounced != nil && c.claimRefreshError(spec.class):
		c.addLiteral(c.refreshError)
		return nil
	case spec.class == classWrite:
		w, err := spec.parseWrite(arguments)
		if err != nil {
			return err
		}
		return c.addWrite(w)
	default:
		return spec.execute(c, arguments)
	}
}

// rejectUnknownCommand also recognizes HTTP by its POST method or its Host header, as Redis does.
func (c *connection) rejectUnknownCommand(name []byte) error {
	if isKeyword(name, "POST") || len(name) >= 5 && strings.EqualFold(string(name[:5]), "host:") {
		c.server.countDrop("http_request")
		c.inputErr = errHTTPRequest
		return errHTTPRequest
	}
	return fmt.Errorf(
		"unknown command %.80q: the data commands are GET, MGET, EXISTS, SET, MSET, DEL, FGET, FMGET, FRANGE and FCOMMIT",
		name)
}

func newSubcommandError(arguments [][]byte) error {
	return fmt.Errorf("unknown subcommand or wrong number of arguments for %.40q of '%s'", arguments[1], strings.ToLower(string(arguments[0])))
}

func executeCommandQuery(c *connection, arguments [][]byte) error {
	descriptions := []any{}
	switch {
	case len(arguments) == 1 || len(arguments) == 2 && isKeyword(arguments[1], "INFO"):
		for i := range commandSpecs {
			descriptions = append(descriptions, commandSpecs[i].describeCommand())
		}
	case isKeyword(arguments[1], "INFO") && len(arguments) <= maxPooledElements:
		for _, name := range arguments[2:] {
			descriptions = append(descriptions, findCommand(name).describeCommand())
		}
	case isKeyword(arguments[1], "LIST") && len(arguments) == 2:
		for i := range commandSpecs {
			descriptions = append(descriptions, commandSpecs[i].name)
		}
	case isKeyword(arguments[1], "COUNT"):
		c.addValue(len(commandSpecs))
		return nil
	case isKeyword(arguments[1], "DOCS"):
		c.addValue(keyValues{})
		return nil
	case isKeyword(arguments[1], "GETKEYS") && len(arguments) > 2:
		return c.addCommandKeys(arguments[2:])
	default:
		return newSubcommandError(arguments)
	}
	c.addValue(descriptions)
	return nil
}

// describeCommand returns the entry of COMMAND INFO, which is null for a nil s.
func (s *commandSpec) describeCommand() any {
	if s == nil {
		return nil
	}
	flags := []any{simpleString("fast")}
	switch s.class {
	case classRead:
		flags = append(flags, simpleString("readonly"))
	case classWrite:
		flags = []any{simpleString("write")}
	}
	if s.name == "fcommit" {
		flags = append(flags, simpleString("movablekeys"))
	}
	return []any{s.name, s.arity, flags, s.keys.first, s.keys.last, s.keys.step, []any{}, []any{}, []any{}, []any{}}
}

// addCommandKeys answers COMMAND GETKEYS. Of FMGET and FCOMMIT it lists one key, because a cluster
// client would reject keys of different slots.
func (c *connection) addCommandKeys(arguments [][]byte) error {
	spec := findCommand(arguments[0])
	if spec == nil || !spec.acceptsCount(len(arguments)) {
		return fmt.Errorf("invalid command or number of arguments for %.40q", arguments[0])
	}
	var keys [][]byte
	if spec.name == "fcommit" {
		w, err := parseFCommit(arguments)
		if err != nil {
			return err
		}
		for _, first := range w.request.Writes[:min(1, len(w.request.Writes))] {
			keys = append(keys, first.Key)
		}
	} else if spec.keys.first > 0 {
		last := (spec.keys.last + len(arguments)) % len(arguments)
		for group := range slices.Chunk(arguments[spec.keys.first:last+1], spec.keys.step) {
			keys = append(keys, group[0])
		}
	}
	if len(keys) == 0 {
		return fmt.Errorf("the command '%s' has no key arguments", spec.name)
	}
	byteCount := 0
	for _, key := range keys {
		byteCount += len(key)
	}
	return c.addEcho(byteCount, func() any {
		names := make([]any, len(keys))
		for i, key := range keys {
			names[i] = string(key)
		}
		return names
	})
}
