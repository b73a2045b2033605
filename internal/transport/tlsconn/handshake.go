package tlsconn

import (
	"context"
	"crypto/fips140"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"
)

// HandshakeTimeout bounds a handshake.
const HandshakeTimeout = 10 * time.Second

// Accept performs the server's handshake. prefix holds bytes that were already read from socket.
func Accept(ctx context.Context, socket net.Conn, prefix []byte, config *tls.Config) (*Conn, error) {
	c, secrets := newConn(socket, config)
	// A clone would encrypt its session tickets with a key of its own.
	secrets.config.WrapSession, secrets.config.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	c.input.Data, c.session.tls = slices.Clone(prefix), tls.Server(c.session, secrets.config)
	if err := c.runHandshake(ctx); err != nil {
		return nil, err
	}
	c.takeOverRecords(secrets.client, secrets.server)
	return c, nil
}

// Connect performs the client's handshake. The host of address stands in for an empty config.ServerName.
func Connect(ctx context.Context, socket net.Conn, address string, config *tls.Config) (*Conn, error) {
	c, secrets := newConn(socket, config)
	if config.ServerName == "" {
		secrets.config.ServerName, _, _ = net.SplitHostPort(address)
	}
	c.session.tls = tls.Client(c.session, secrets.config)
	// The key exchange needs a large stack, which the caller would keep with the connection until several collections
	// have shrunk it.
	handshakeErrors := make(chan error)
	go func() { handshakeErrors <- c.runHandshake(ctx) }()
	if err := <-handshakeErrors; err != nil {
		return nil, err
	}
	// Session tickets follow the handshake, and only crypto/tls can store them.
	if c.reader.acceptsTickets = true; config.ClientSessionCache == nil {
		c.takeOverRecords(secrets.server, secrets.client)
	}
	return c, nil
}

func newConn(socket net.Conn, config *tls.Config) (*Conn, *trafficSecrets) {
	c, secrets := &Conn{Conn: socket}, &trafficSecrets{config: config.Clone(), keyLog: config.KeyLogWriter}
	c.session, secrets.config.KeyLogWriter = &session{Conn: socket, input: &c.input}, secrets
	return c, secrets
}

// runHandshake closes the socket if the handshake fails.
func (c *Conn) runHandshake(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	if err := c.session.tls.HandshakeContext(ctx); err != nil {
		_ = c.Close()
		if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
			err = fmt.Errorf("the peer does not use TLS, or is at its connection limit: %w", err)
		}
		return fmt.Errorf("TLS handshake: %w", err)
	}
	c.session.isEstablished, c.state = true, new(c.session.tls.ConnectionState())
	// The input moves to a buffer of the pool, as AcquireSpace expects.
	following := c.input.Data
	c.input.Data = nil
	c.Feed(copy(c.input.AcquireSpace(inputPool), following))
	c.input.Release()
	return nil
}

// takeOverRecords discards the session if reader and writer support its cipher suite.
func (c *Conn) takeOverRecords(readSecret, writeSecret []byte) {
	written := c.session.handshakeOutput
	c.session.handshakeOutput = nil
	suite, isSupported := cipherSuites[c.state.CipherSuite]
	if !isSupported || fips140.Enabled() ||
		c.reader.setSecret(suite, readSecret) != nil || c.writer.setSecret(suite, writeSecret) != nil {
		return
	}
	// A server has already sealed its session tickets with this key, and their nonces must not be used again.
	for len(written) > 0 {
		record := written[:measureRecord(written)]
		_, _ = c.writer.openRecord(nil, record)
		written = written[len(record):]
	}
	c.session = nil
}

// trafficSecrets receives the first application traffic secrets of TLS 1.3 as the KeyLogWriter of config.
type trafficSecrets struct {
	config         *tls.Config
	client, server []byte
	// keyLog is the caller's own KeyLogWriter, or nil.
	keyLog io.Writer
}

// Write takes one line of RFC 9850: a label, the client's random value and a secret.
func (s *trafficSecrets) Write(line []byte) (_ int, err error) {
	switch fields := strings.Fields(string(line)); fields[0] {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.DecodeString(fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.DecodeString(fields[2])
	}
	if s.keyLog != nil && err == nil {
		return s.keyLog.Write(line)
	}
	return len(line), err
}
