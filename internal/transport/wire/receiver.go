package wire

import (
	"net"

	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// ReceiveStep is what follows the handling of a read.
type ReceiveStep uint8

const (
	// StepRead reads until the socket is found empty.
	StepRead ReceiveStep = iota
	// StepWait omits the read that would find the socket empty. A reset that has arrived together with the last input
	// can then stay unnoticed until the next write.
	StepWait
	// StepStop ends ReceiveInput.
	StepStop
)

// Receiver consumes the input of a socket.
type Receiver interface {
	// AcquireBuffer returns non-empty memory for the next read.
	AcquireBuffer() []byte
	// ConsumeInput follows each AcquireBuffer, and takes the first byteCount bytes, possibly none, of that memory.
	ConsumeInput(byteCount int) ReceiveStep
}

// EventSocket is a socket that waits for input without a buffer.
type EventSocket interface {
	// ReceiveInput implements the function of that name. The socket's Close waits for a running method of receiver.
	ReceiveInput(receiver Receiver, turns *memory.Turns) error
}

// ReceiveInput passes the input of socket to receiver until that returns StepStop, or a read fails. On an EventSocket,
// each read and its handling take one of turns, which may be nil.
func ReceiveInput(socket net.Conn, receiver Receiver, turns *memory.Turns) error {
	if events, hasEvents := socket.(EventSocket); hasEvents {
		return events.ReceiveInput(receiver, turns)
	}
	for {
		byteCount, err := socket.Read(receiver.AcquireBuffer())
		if step := receiver.ConsumeInput(byteCount); step == StepStop || err != nil {
			return err
		}
	}
}
