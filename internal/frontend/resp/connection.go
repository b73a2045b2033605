package resp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	inputBufferBytes = delivery.ReadBufferBytes
	// maxPooledElements bounds the length of a slice that a pool keeps for reuse.
	maxPooledElements = 2048
)

var (
	// errFinalReply ends the input of a connection. Its replies are still written.
	errFinalReply = errors.New("the connection ends after its last reply")
	// errHTTPRequest drops a connection on which a browser may have been made to send commands.
	errHTTPRequest = errors.New("an HTTP request arrived on the Redis port")
)

var (
	inputPool = memory.NewBufferPool(inputBufferBytes)
	// argumentsPool holds the memory of parseInput.
	argumentsPool = sync.Pool{New: func() any { return new([][]byte) }}
)

// connection is one Redis client. Its fields belong to serve and the Receiver methods, except for
// queue, which has its own lock, and writer, which belongs to the draining goroutine while one runs.
type connection struct {
	server *Server
	socket *delivery.Conn
	ctx    context.Context
	cancel context.CancelFunc
	id     int64

	input memory.InputBuffer
	// isInputFull says that the input that is being parsed fills its buffer.
	isInputFull bool
	parser      parser
	// inputMemory covers input and the open transaction.
	inputMemory memory.InputReservation
	// inputErr, once set, ends the input after the current command.
	inputErr error
	// turn decides which reads of the current input are refused for overload.
	turn admission.Turn
	// isSingleCommand says that the current command is the whole input.
	isSingleCommand bool
	// isQueueFull stops the parsing of input until WaitForSpace.
	isQueueFull bool
	// closesWhenIdle says that a write was refused, as every later one would be.
	closesWhenIdle bool
	// job collects the commands of the current socket read.
	job *job
	// floorHints are the session's floors as of the start of job. writer has the binding ones.
	floorHints service.Floors
	// optionFloors is reused for the FLOOR arguments of each command.
	optionFloors service.PathFloors
	// turnSequence is nextSequence as of the previous socket read.
	nextSequence, turnSequence uint64
	isNodeRedis, mayBeRedisPy  bool
	hasLibraryName             bool
	hazards                    hazards
	settings
	authentication
	topologyNotification

	sequence   commit.Sequence
	queue      queue
	writer     replyWriter
	goroutines sync.WaitGroup
}

// settings is the state that RESET clears. It leaves the floors, so a session never goes backwards.
type settings struct {
	isRESP3    bool
	clientName string
	tracking   trackingMode
	// isCachingRequested is set by CLIENT CACHING, for the next command or transaction.
	isCachingRequested bool
	transaction        *transaction
	isWatchRejected    bool
}

func newConnection(ctx context.Context, server *Server, socket *delivery.Conn) *connection {
	c := &connection{server: server, socket: socket, id: server.lastConnectionID.Add(1)}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.queue.memory.Budget, c.queue.inputMemory.Budget = &server.env.ReplyMemory, &server.env.InputMemory
	c.inputMemory.Budget, c.inputMemory.OnTimeout = &server.env.InputMemory, func() { c.disconnect("input_timeout") }
	c.writer = replyWriter{server: server, socket: c.socket}
	return c
}

func (c *connection) serve(firstByte byte) {
	defer c.cancel()
	c.setPrincipal(c.server.env.Guard.GetPrincipal(c.ctx))
	defer c.stopWatchingPrincipal()
	stopAborting := context.AfterFunc(c.ctx, c.socket.Abort)
	c.AcquireBuffer()[0] = firstByte
	_, err := c.ConsumeInput(1, 0)
	if err == nil {
		err = c.receiveCommands()
	}
	c.releaseInput()
	c.transaction = nil
	c.inputMemory.Resize(0)
	if !errors.Is(err, io.EOF) && !errors.Is(err, errFinalReply) {
		c.cancel()
	}
	c.goroutines.Wait()
	c.discardReplies()
	if errors.Is(err, errFinalReply) {
		c.socket.Linger()
	}
	if stopAborting() {
		_ = c.socket.Close()
	}
}

// AcquireBuffer implements delivery.Receiver.
func (c *connection) AcquireBuffer() []byte { return c.input.AcquireSpace(inputPool) }

// ConsumeInput implements delivery.Receiver.
func (c *connection) ConsumeInput(byteCount int, queueingDelay time.Duration) (isFull bool, err error) {
	if queueingDelay > 0 {
		c.server.env.Admission.StartTurn(&c.turn, queueingDelay, int(c.nextSequence-c.turnSequence))
	} else {
		c.server.env.Admission.EndTurn(&c.turn)
	}
	c.turnSequence = c.nextSequence
	c.input.Extend(byteCount)
	c.isInputFull = len(c.input.Data) == c.input.GetBufferBytes()
	mayHaveMoreInput := c.isInputFull
	c.parseInput()
	if (c.closesWhenIdle || c.writer.hasInvalidFloor.Load()) && len(c.input.Data) == 0 && !mayHaveMoreInput && c.inputErr == nil {
		reason := "invalid_floor"
		if c.closesWhenIdle {
			reason = "overdue_input"
		}
		c.server.countDrop(reason)
		c.inputErr = errFinalReply
	}
	return c.isQueueFull, c.inputErr
}

// parseInput starts the complete commands, as far as the queue has space.
func (c *connection) parseInput() {
	input, unparsed, pooled := c.input.Data, c.input.Data, argumentsPool.Get().(*[][]byte)
	for len(unparsed) > 0 && c.inputErr == nil && !c.isQueueFull {
		// Runs of GET skip the command table, unless a transaction or tracking changes their replies.
		if c.transaction == nil && c.tracking == trackingOff && !c.principal.IsAnonymous() && c.unannounced == nil {
			var length int
			if *pooled, length = c.parser.parseGets(unparsed, (*pooled)[:0]); length > 0 {
				c.addGets(*pooled)
				unparsed = unparsed[length:]
				c.socket.EndRequest(len(unparsed) > 0)
				continue
			}
		}
		arguments, length, err := c.parser.parseCommand(unparsed, (*pooled)[:0])
		*pooled = arguments
		if err != nil {
			c.failInput("protocol_error", fmt.Errorf("Protocol error: %w", err)) //nolint:staticcheck // Clients match Redis's capitalization.
		} else if length == 0 {
			break
		} else {
			unparsed = unparsed[length:]
			if len(arguments) > 0 {
				c.isSingleCommand = length == len(input)
				c.executeCommand(arguments)
			}
		}
		if c.transaction == nil {
			c.socket.EndRequest(len(unparsed) > 0)
		}
	}
	c.socket.RecordPartialInput(len(unparsed) > 0 && !c.isQueueFull)
	// The job aliases the input until it is dispatched.
	c.dispatchJob()
	if len(unparsed) < len(input) && c.transaction == nil {
		c.inputMemory.RestartTimeout()
	}
	// The arguments would keep a grown buffer alive.
	if cap(*pooled) <= maxPooledElements && c.input.GetBufferBytes() <= inputBufferBytes {
		argumentsPool.Put(pooled)
	}
	if c.inputErr == nil {
		c.retainInput(unparsed)
	}
	if c.isInputFull = false; c.inputErr != nil {
		c.releaseInput()
	}
	c.accountInput()
}

// WaitForSpace implements delivery.Receiver. It also starts the commands that had to wait.
func (c *connection) WaitForSpace() error {
	for c.isQueueFull && c.inputErr == nil {
		c.isQueueFull, c.inputErr = false, c.queue.waitForSpace(c.ctx, c.server.env.Clock.Now().Sub(c.socket.GetArrivalTime()))
		if len(c.input.Data) > 0 {
			c.parseInput()
		}
	}
	return c.inputErr
}

// retainInput keeps the commands that are incomplete or have to wait, with space for more.
func (c *connection) retainInput(unparsed []byte) {
	if c.input.Data = unparsed; len(unparsed) < max(inputBufferBytes, c.input.GetBufferBytes()) {
		c.input.Release()
		return
	}
	bufferBytes := min(2*len(unparsed), maxCommandBytes+inputBufferBytes)
	if err := c.reserveInput(bufferBytes); err != nil {
		c.refuseInput(err)
	} else {
		c.input.Grow(bufferBytes)
	}
}

func (c *connection) refuseInput(err error) {
	reason := "input_memory"
	if !errors.Is(err, memory.ErrInputMemory) {
		reason = "unauthenticated"
	}
	c.failInput(reason, err)
	c.dispatchJob()
	c.releaseInput()
}

func (c *connection) releaseInput() {
	c.input.Data = nil
	c.input.Release()
}

func (c *connection) failInput(reason string, err error) {
	c.server.countDrop(reason)
	c.addFinalReply(formatError(err))
}

func (c *connection) addFinalReply(reply string) {
	c.addLiteral(reply)
	c.inputErr = cmp.Or(c.inputErr, errFinalReply)
}

// openJob returns the job that the next command joins.
func (c *connection) openJob() *job {
	if c.job == nil {
		c.startJob()
	}
	return c.job
}

func (c *connection) startJob() {
	c.job = newJob(c.server.service, c.nextSequence)
	if c.queue.isDraining.Load() {
		c.floorHints.Paths = c.queue.appendFloors(c.floorHints.Paths[:0])
	} else {
		c.floorHints.Paths = append(c.floorHints.Paths[:0], c.writer.floors...)
	}
}

// addLiteral adds a command whose reply is already known.
func (c *connection) addLiteral(reply string) {
	j := c.openJob()
	start := len(j.literals)
	j.literals = append(j.literals, reply...)
	j.commands = append(j.commands, command{kind: kindLiteral, start: int32(start), end: int32(len(j.literals))})
	if len(j.literals) >= flushBytes && !j.isTransaction {
		c.dispatchJob()
	}
}

func (c *connection) addValue(value any) { c.addLiteral(string(appendValue(nil, value, c.isRESP3))) }

func (c *connection) addError(err error) { c.addLiteral(formatError(err)) }

// dispatchJob starts the collected commands and writes the replies that need no waiting.
func (c *connection) dispatchJob() {
	j := c.job
	if j == nil {
		return
	}
	c.job = nil
	if c.inputErr != nil && !errors.Is(c.inputErr, errFinalReply) {
		return
	}
	if j.shedKeyCount > 0 {
		c.server.metrics.shedKeys.Add(float64(j.shedKeyCount))
	}
	if 2*len(j.writes) > len(j.commands) && c.isInputFull {
		c.socket.LimitUnreadInput()
	}
	c.nextSequence += uint64(len(j.commands))
	j.acquireStorage()
	isFirst := !c.queue.isDraining.Load()
	j.Batch.ArrivedAt, j.arrivedAt = c.socket.GetInputTimestamp(), c.socket.GetLastSegmentTime()
	if j.clientName = c.clientName; j.clientName == "" {
		j.clientName = c.principal.GetName()
	}
	j.Batch.Arena.MayDeferValues = len(j.commands) > 1 && !j.isTransaction
	j.Batch.Arena.MayBorrowValues = isFirst && c.socket.CanWriteParts()
	isComplete := c.server.service.ReadResident(&j.Read) || c.server.service.ShedMisses(&c.turn, &j.Read)
	j.Batch.Arena.MayDeferValues = false
	if c.refreshError != "" && len(j.Batch.Items)+len(j.writes) > 0 {
		c.server.recordNotifiedCommand(j.StartedAt)
	}
	if isFirst {
		isFinished, err := c.writer.writeWithoutWaiting(j)
		j.Batch.Arena.ReturnValues(j.encodedCount < len(j.commands))
		c.inputErr = cmp.Or(err, c.inputErr)
		if err != nil || isFinished {
			j.release()
			return
		}
		c.hazards.reset()
	}
	c.enqueueJob(j, isComplete)
	// Only WaitForSpace clears it, because that also parses the input that was left.
	c.isQueueFull = c.isQueueFull || c.queue.isFull(true)
}
