package resp

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/betterfield/freshpath/internal/security"
)

// redisVersion is the Redis release whose replies these commands follow. Clients select features by it.
const redisVersion = "7.2.0"

const maxClientNameBytes = 256

// trackingMode says which reads a client may put in a cache of its own.
type trackingMode uint8

const (
	trackingOff trackingMode = iota
	trackingAll
	trackingOptIn
	trackingOptOut
)

// isTracked reports whether the client may cache the next read. Such a cache waits for invalidations
// that a partition would withhold, so it cannot keep a budget: each tracked reply comes with its own.
func (s *settings) isTracked() bool {
	return s.tracking == trackingAll || s.tracking == trackingOptIn && s.isCachingRequested || s.tracking == trackingOptOut && !s.isCachingRequested
}

func executeNoOperation(c *connection, _ [][]byte) error {
	c.addLiteral(replyOK)
	return nil
}

func executePing(c *connection, arguments [][]byte) error {
	switch len(arguments) {
	case 1:
		c.addLiteral("+PONG\r\n")
	case 2:
		return c.addEcho(len(arguments[1]), func() any { return string(arguments[1]) })
	default:
		return newArityError("ping")
	}
	return nil
}

func executeQuit(c *connection, _ [][]byte) error {
	c.addFinalReply(replyOK)
	return nil
}

func executeReset(c *connection, _ [][]byte) error {
	c.settings = settings{}
	c.setPrincipal(c.server.env.Guard.GetPrincipal(c.ctx))
	c.addLiteral("+RESET\r\n")
	return nil
}

func executeSelect(c *connection, arguments [][]byte) error {
	if string(arguments[1]) != "0" {
		return fmt.Errorf("DB index=%.20q is out of range: only database 0 exists", arguments[1])
	}
	c.addLiteral(replyOK)
	return nil
}

func executeHello(c *connection, arguments [][]byte) error {
	updated := c.settings
	if len(arguments) > 1 {
		if version := string(arguments[1]); version != "2" && version != "3" {
			c.addLiteral(string(appendError(nil, "NOPROTO", fmt.Sprintf("unsupported protocol version %.20q: expected 2 or 3", version))))
			return nil
		}
		if updated.isRESP3 = arguments[1][0] == '3'; !updated.isRESP3 && updated.tracking != trackingOff {
			return errTrackingNeedsRESP3
		}
	}
	for options := arguments[min(2, len(arguments)):]; len(options) > 0; {
		switch {
		case isKeyword(options[0], "AUTH") && len(options) >= 3:
			if err := c.authenticate(options[1], options[2]); err != nil {
				return err
			}
			options = options[3:]
		case isKeyword(options[0], "SETNAME") && len(options) >= 2:
			if err := updated.setClientName(options[1]); err != nil {
				return err
			}
			options = options[2:]
		default:
			return fmt.Errorf("syntax error in HELLO option %.40q", options[0])
		}
	}
	if c.principal.IsAnonymous() {
		return security.ErrUnauthenticated
	}
	c.settings = updated
	c.addValue(keyValues{
		"server", "freshpath", "version", redisVersion, "proto", c.getProtocolVersion(), "id", int(c.id),
		"mode", "cluster", "role", "master", "modules", []any{},
	})
	return nil
}

func (s *settings) getProtocolVersion() int {
	if s.isRESP3 {
		return 3
	}
	return 2
}

func (s *settings) setClientName(name []byte) error {
	if len(name) > maxClientNameBytes || bytes.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("client name=%.40q: expected at most %d printable ASCII characters without spaces", name, maxClientNameBytes)
	}
	s.clientName = string(name)
	return nil
}

func executeClient(c *connection, arguments [][]byte) error {
	var reply any = simpleString("OK")
	var err error
	switch name, options := arguments[1], arguments[2:]; {
	case isKeyword(name, "CACHING") && len(options) == 1:
		err = c.requestCaching(options[0])
	case isKeyword(name, "TRACKING") && len(options) >= 1:
		err = c.setTracking(options)
	case isKeyword(name, "SETNAME") && len(options) == 1:
		err = c.setClientName(options[0])
	case isKeyword(name, "GETNAME") && len(options) == 0:
		reply = nil
		if c.clientName != "" {
			reply = c.clientName
		}
	case isKeyword(name, "ID") && len(options) == 0:
		reply = int(c.id)
	case isKeyword(name, "INFO") && len(options) == 0:
		reply = fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 resp=%d\n", c.id, c.socket.RemoteAddr(), c.socket.LocalAddr(), c.clientName, c.getProtocolVersion())
	case isKeyword(name, "SETINFO") && len(options) == 2:
		if isKeyword(options[0], "LIB-NAME") {
			c.setLibrary(string(options[1]))
		} else if !c.hasLibraryName {
			c.mayBeRedisPy = true
		}
	case strings.EqualFold(string(name), "MAINT_NOTIFICATIONS") && len(options) >= 1:
		c.acceptsPush = isKeyword(options[0], "ON")
		c.watchSlotMigration()
	case isKeyword(name, "NO-EVICT"), isKeyword(name, "NO-TOUCH"), isKeyword(name, "CAPA"):
	case isKeyword(name, "REPLY") && len(options) == 1 && isKeyword(options[0], "ON"):
	default:
		err = newSubcommandError(arguments)
	}
	if err == nil {
		c.addValue(reply)
	}
	return err
}

var errTrackingNeedsRESP3 = errors.New("CLIENT TRACKING needs RESP3: invalidations must travel with the replies")

func (s *settings) setTracking(options [][]byte) error {
	mode := trackingAll
	switch {
	case isKeyword(options[0], "OFF"):
		s.tracking, s.isCachingRequested = trackingOff, false
		return nil
	case !isKeyword(options[0], "ON"):
		return fmt.Errorf("syntax error at %.40q: expected ON or OFF", options[0])
	case !s.isRESP3:
		return errTrackingNeedsRESP3
	}
	for _, option := range options[1:] {
		switch {
		case isKeyword(option, "OPTIN"):
			mode = trackingOptIn
		case isKeyword(option, "OPTOUT"):
			mode = trackingOptOut
		case !isKeyword(option, "NOLOOP"):
			return fmt.Errorf("CLIENT TRACKING option %.40q is not supported: such a client-side cache could outlive a budget", option)
		}
	}
	s.tracking, s.isCachingRequested = mode, false
	return nil
}

func (s *settings) requestCaching(answer []byte) error {
	s.isCachingRequested = s.tracking == trackingOptIn && isKeyword(answer, "YES") || s.tracking == trackingOptOut && isKeyword(answer, "NO")
	if !s.isCachingRequested {
		return errors.New("CLIENT CACHING expects YES when tracking is OPTIN, or NO when it is OPTOUT")
	}
	return nil
}
