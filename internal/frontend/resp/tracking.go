package resp

// listTrackedKeys returns the keys under which the client may cache the reply to the next command.
func (c *connection) listTrackedKeys(spec *commandSpec, arguments [][]byte) (keys [][]byte) {
	switch {
	case !c.isTracked() || spec == nil || !spec.acceptsCount(len(arguments)):
	case c.transaction == nil && spec.class == classRead:
		keys = spec.listReadKeys(arguments)
	case c.transaction != nil && spec.name == "exec":
		for _, read := range c.transaction.reads {
			keys = append(keys, read.spec.listReadKeys(read.arguments)...)
		}
	}
	return keys
}

// listReadKeys includes the options of FMGET, which invalidate nothing.
func (s *commandSpec) listReadKeys(arguments [][]byte) [][]byte {
	if s.name == "fget" || s.name == "frange" {
		return arguments[1:2]
	}
	return arguments[s.keys.first:]
}

// addInvalidation must both precede and follow a tracked reply. The first cancels the entry that a client
// reserves when it sends the read, and the second removes one that it makes from the reply. A null
// invalidation would not do: node-redis before 6.4 then forgets its reserved entries, and stores their replies.
func (c *connection) addInvalidation(keys [][]byte) {
	if len(keys) == 0 {
		return
	}
	push := appendNumber([]byte(">2\r\n$10\r\ninvalidate\r\n"), '*', uint64(len(keys)))
	for _, key := range keys {
		push = appendBulk(push, key)
	}
	c.addLiteral(string(push))
}
