package resp

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// A client that has not authenticated can hold only this much of a node, and one input buffer.
const (
	authenticationTimeout    = 10 * time.Second
	maxAnonymousCommandCount = 100
)

// authentication is the caller of a connection.
type authentication struct {
	// principal is nil on a node without security.
	principal *security.Principal
	// stopDisconnect cancels the timeout of an anonymous principal, or the watch for another's revocation.
	stopDisconnect        func() bool
	anonymousCommandCount int
}

// negotiateProtocol performs the TLS handshake if the node requires one, and returns the connection with
// the first byte of its plaintext.
func (s *Server) negotiateProtocol(ctx context.Context, socket net.Conn) (_ context.Context, _ net.Conn, firstByte byte, err error) {
	guard, rawSocket := s.env.Guard, socket
	closeSocket := func() { _ = rawSocket.Close() }
	if guard != nil {
		guard.ChargeSocket(ctx)
		defer time.AfterFunc(authenticationTimeout, closeSocket).Stop()
	}
	defer context.AfterFunc(ctx, closeSocket)()
	prefix := make([]byte, 1)
	_, err = io.ReadFull(socket, prefix)
	switch {
	case err != nil || prefix[0] == wire.MagicByte:
		// The Go client gets its refusal in its own protocol.
	case prefix[0] == tlsconn.FirstByte && guard == nil:
		// Nothing of a handshake is run as a command: a web page can choose some of its bytes.
		err = errors.New("this address does not use TLS")
		s.refuseSocket(socket, "unexpected_tls", err)
	case prefix[0] == tlsconn.FirstByte:
		if ctx, socket, err = guard.AcceptTLS(ctx, socket, prefix); err == nil {
			_, err = io.ReadFull(socket, prefix)
		}
	case guard != nil:
		err = security.ErrPlaintext
		s.refuseSocket(socket, "unauthenticated", err)
	}
	if err != nil {
		closeSocket()
	}
	return ctx, socket, prefix[0], err
}

func (c *connection) setPrincipal(principal *security.Principal) {
	c.stopWatchingPrincipal()
	if !principal.IsAnonymous() {
		descriptors.GetSlot(c.ctx).MarkAuthenticated()
	}
	c.principal = principal
	switch {
	case principal.IsAnonymous():
		c.stopDisconnect = time.AfterFunc(authenticationTimeout, func() { c.disconnect("unauthenticated") }).Stop
	case principal != nil:
		c.stopDisconnect = principal.AfterRevocation(func() { c.disconnect("revoked") })
	}
}

func (c *connection) stopWatchingPrincipal() {
	if c.stopDisconnect != nil {
		c.stopDisconnect()
	}
}

func (c *connection) disconnect(reason string) {
	c.server.countDrop(reason)
	c.cancel()
}

// admitAnonymousCommand lets a client that has not authenticated run only AUTH, HELLO and QUIT.
func (c *connection) admitAnonymousCommand(spec *commandSpec) error {
	if c.anonymousCommandCount++; c.anonymousCommandCount >= maxAnonymousCommandCount {
		c.server.countDrop("unauthenticated")
		c.inputErr = errFinalReply
	} else if spec != nil && (spec.name == "auth" || spec.name == "hello" || spec.name == "quit") {
		return nil
	}
	return security.ErrUnauthenticated
}

// authenticate accepts any credentials on a node without security, so that a client that still has the
// password of its previous Redis server can connect. A failure leaves the principal unchanged.
func (c *connection) authenticate(name, token []byte) error {
	if c.principal == nil {
		return nil
	}
	principal, err := c.server.env.Guard.Authenticate(string(name), string(token))
	if err == nil {
		c.anonymousCommandCount = 0
		c.setPrincipal(principal)
	}
	return err
}

func executeAuth(c *connection, arguments [][]byte) error {
	if len(arguments) > 3 {
		return newArityError("auth")
	}
	var name []byte
	if len(arguments) == 3 {
		name = arguments[1]
	}
	err := c.authenticate(name, arguments[len(arguments)-1])
	if err == nil {
		c.addLiteral(replyOK)
	}
	return err
}
