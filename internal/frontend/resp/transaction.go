package resp

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// transaction collects the commands between MULTI and EXEC: either writes, which commit as one
// request, or reads, which are one snapshot. A mix could not be isolated.
type transaction struct {
	// merged is nil before the first write.
	merged *write
	reads  []queuedRead
	// isDeleted holds each written key.
	isDeleted                map[string]bool
	argumentCount, byteCount int
	// memoryBytes estimates the size of the fields above.
	memoryBytes int
	// failure, once set, makes EXEC discard the transaction.
	failure error
}

type queuedRead struct {
	spec      *commandSpec
	arguments [][]byte
}

func executeMulti(c *connection, _ [][]byte) error {
	if c.transaction != nil {
		return errors.New("MULTI calls can not be nested")
	}
	c.transaction = &transaction{isDeleted: map[string]bool{}}
	if c.isWatchRejected {
		c.transaction.failure, c.isWatchRejected = errWatchUnsupported, false
	}
	c.addLiteral(replyOK)
	return nil
}

var errWatchUnsupported = errors.New("WATCH is not supported: use FCOMMIT with IFVERSION")

// executeWatch also fails the next transaction, which a pipelining client has already sent.
func executeWatch(c *connection, _ [][]byte) error {
	c.isWatchRejected = true
	return errWatchUnsupported
}

func executeUnwatch(c *connection, _ [][]byte) error {
	c.isWatchRejected = false
	c.addLiteral(replyOK)
	return nil
}

func executeDiscard(c *connection, _ [][]byte) error {
	if c.transaction == nil {
		return errors.New("DISCARD without MULTI")
	}
	c.transaction = nil
	c.addLiteral(replyOK)
	return nil
}

func executeExec(c *connection, _ [][]byte) error {
	t := c.transaction
	c.transaction = nil
	switch {
	case t == nil:
		return errors.New("EXEC without MULTI")
	case t.failure != nil:
		c.addLiteral(string(appendError(nil, "EXECABORT", "Transaction discarded because of previous errors: "+t.failure.Error())))
	case t.merged != nil:
		return c.addWrite(t.merged)
	default:
		return c.addSnapshot(t.reads)
	}
	return nil
}

// addSnapshot makes reads one request in a job of their own, so that their base-table keys have one as-of.
// It adds nothing if one of them is invalid or forbidden.
func (c *connection) addSnapshot(reads []queuedRead) error {
	c.dispatchJob()
	j := c.openJob()
	sessionOptions.applyTo(&j.Batch)
	j.isTransaction, j.commands = true, append(j.commands, command{kind: kindSnapshot})
	c.addLiteral(string(appendNumber(nil, '*', uint64(len(reads)))))
	for _, read := range reads {
		if err := read.spec.execute(c, read.arguments); err != nil {
			c.job = nil
			j.release()
			return err
		}
	}
	j.commands[0].end = int32(len(j.Batch.Items))
	for i := range j.Routes {
		j.Routes[i].Group = 0 // A later command can have widened the scope.
	}
	c.dispatchJob()
	return nil
}

func (t *transaction) queueCommand(spec *commandSpec, arguments [][]byte) error {
	if t.failure != nil {
		return nil
	}
	t.argumentCount += len(arguments)
	for _, argument := range arguments {
		t.byteCount, t.memoryBytes = t.byteCount+len(argument), t.memoryBytes+keyCost+len(argument)
	}
	switch {
	case t.argumentCount > maxArgumentCount || t.byteCount > maxCommandBytes:
		return fmt.Errorf("the transaction exceeds the limit of %d arguments or %d bytes", maxArgumentCount, maxCommandBytes)
	case spec.class == classWrite && len(t.reads) == 0:
		w, err := spec.parseWrite(arguments)
		if err != nil {
			return err
		}
		return t.mergeWrite(w)
	case spec.name == "frange":
		return errors.New("FRANGE is not allowed inside MULTI: a page is a snapshot of its own")
	case spec.class == classRead && t.merged == nil:
		read := queuedRead{spec: spec}
		for _, argument := range arguments {
			read.arguments = append(read.arguments, bytes.Clone(argument))
		}
		t.reads = append(t.reads, read)
		return nil
	case spec.class == classRead || spec.class == classWrite:
		return errors.New("a transaction cannot mix reads and writes: read with FGET, then use FCOMMIT with IFVERSION")
	default:
		return fmt.Errorf("'%s' is not allowed inside MULTI", spec.name)
	}
}

// mergeWrite rejects the commands whose own reply cannot be derived from one commit.Result.
func (t *transaction) mergeWrite(w *write) error {
	if t.merged == nil {
		t.merged = &write{reply: writeReplyArray}
	}
	switch {
	case w.reply != writeReplyOK && w.reply != writeReplyDeletedCount:
		return errors.New("FCOMMIT and NX are not allowed inside MULTI: use one FCOMMIT with IFVERSION")
	case w.reply == writeReplyDeletedCount && slices.Contains(t.merged.elementReplies, writeReplyDeletedCount):
		return errors.New("a transaction can hold only one DEL: list all keys in it, or use FCOMMIT")
	}
	retainRequest(&w.request)
	for _, added := range w.request.Writes {
		if isDeleted, isWritten := t.isDeleted[string(added.Key)]; isWritten && isDeleted != added.IsDelete {
			return fmt.Errorf("a transaction cannot both set and delete key=%.80q", added.Key)
		}
		t.isDeleted[string(added.Key)], t.memoryBytes = added.IsDelete, t.memoryBytes+len(added.Key)
	}
	t.merged.request = commit.Request{Writes: append(t.merged.request.Writes, w.request.Writes...)}
	t.merged.elementReplies = append(t.merged.elementReplies, w.reply)
	return nil
}
