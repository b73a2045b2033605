package resp

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// fixture is a group of servers over one fake cache. env and server are those of the first.
type fixture struct {
	t       testing.TB
	network wire.Network
	env     *environment.Environment
	server  *Server
	cache   *fakecache.Cache
}

func newFixture(t testing.TB, network wire.Network, nodeCount int, configure func(*Server)) *fixture {
	f := &fixture{t: t, network: network}
	placement := &topology.Map{Version: 1}
	var listeners []net.Listener
	for i := range nodeCount {
		node := testenv.NewNode(fmt.Sprint("cache-", i), topology.RoleCache)
		if network == (wire.TCP{}) {
			node.RESPAddress = "127.0.0.1:0"
		}
		listener, err := network.Listen(t.Context(), node.RESPAddress)
		require.NoError(t, err)
		node.RESPAddress = listener.Addr().String()
		placement.Nodes, listeners = append(placement.Nodes, node), append(listeners, listener)
	}
	echoWire := func(_ context.Context, socket net.Conn) {
		_, _ = io.Copy(socket, socket)
		_ = socket.Close()
	}
	for i, listener := range listeners {
		env := testenv.New(t, network, placement, placement.Nodes[i].Name, config.Default())
		if i == 0 {
			f.env, f.cache = env, fakecache.New(env)
		}
		assignments := watch.NewValue(placement.ListAssignments(env.Self.Region))
		server := NewServer(service.New(env, f.cache, f.cache), assignments, echoWire)
		if i == 0 {
			f.server = server
		}
		if configure != nil {
			configure(server)
		}
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			server.Serve(t.Context(), listener)
		}()
		t.Cleanup(func() { <-stopped })
	}
	return f
}

func newTCPFixture(t testing.TB) *fixture { return newFixture(t, wire.TCP{}, 2, nil) }

// runSimulated runs test with one client, on virtual time.
func runSimulated(t *testing.T, test func(t *testing.T, f *fixture, c *client)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, simnet.New(), 2, nil)
		test(t, f, f.dialClient())
	})
}

func delayKeys(delay time.Duration, substring string) func(string) time.Duration {
	return func(key string) time.Duration {
		if strings.Contains(key, substring) {
			return delay
		}
		return 0
	}
}

func delayCommits(delay time.Duration) func(*commit.Request) time.Duration {
	return func(*commit.Request) time.Duration { return delay }
}

// client renders replies as text: "-" starts an error, and brackets enclose an aggregate.
type client struct {
	t      testing.TB
	socket net.Conn
	reader *bufio.Reader
}

func (f *fixture) dialClient() *client {
	socket, err := f.network.Dial(f.t.Context(), f.env.Self.RESPAddress)
	require.NoError(f.t, err)
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(time.Minute)))
	f.t.Cleanup(func() { _ = socket.Close() })
	return &client{t: f.t, socket: socket, reader: bufio.NewReader(socket)}
}

func encodeCommand(arguments ...string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		fmt.Fprintf(&text, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return text.String()
}

func (c *client) sendRaw(text string) {
	c.t.Helper()
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
}

// sendCommands sends commands, whose arguments are separated by single spaces, in one write.
func (c *client) sendCommands(commands ...string) {
	c.t.Helper()
	var text strings.Builder
	for _, command := range commands {
		text.WriteString(encodeCommand(strings.Split(command, " ")...))
	}
	c.sendRaw(text.String())
}

func (c *client) runCommands(commands ...string) []string {
	c.t.Helper()
	c.sendCommands(commands...)
	return c.readReplies(len(commands))
}

func (c *client) runCommand(command string) string {
	c.t.Helper()
	return c.runCommands(command)[0]
}

func (c *client) readReplies(count int) (replies []string) {
	c.t.Helper()
	for range count {
		reply, err := readReply(c.reader)
		require.NoError(c.t, err, "after %d replies", len(replies))
		replies = append(replies, reply)
	}
	return replies
}

func (c *client) requireClosed() {
	c.t.Helper()
	reply, err := readReply(c.reader)
	require.Error(c.t, err, "unexpected reply=%q", reply)
	timeout, isNetError := err.(net.Error) //nolint:errorlint // The socket's error is not wrapped.
	require.False(c.t, isNetError && timeout.Timeout(), "the connection stayed open")
}

func readReply(reader *bufio.Reader) (string, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return "", err
	}
	marker, text := line[0], strings.TrimSuffix(line[1:], "\r\n")
	length, _ := strconv.Atoi(text)
	switch {
	case marker == '_' || line == "$-1\r\n":
		return "nil", nil
	case marker == '+' || marker == ':':
		return text, nil
	case marker == '-':
		return "-" + text, nil
	case marker == '$' || marker == '=':
		data := make([]byte, length+2)
		_, err := io.ReadFull(reader, data)
		return string(data[:length]), err
	case marker == '%':
		length *= 2
	case marker != '*' && marker != '>':
		return "", fmt.Errorf("malformed reply line=%q", line)
	}
	elements := make([]string, length)
	for i := range elements {
		if elements[i], err = readReply(reader); err != nil {
			return "", err
		}
	}
	return "[" + strings.Join(elements, " ") + "]", nil
}

// constantListener accepts one socket.
type constantListener struct {
	net.Listener
	socket net.Conn
}

func (l constantListener) Accept() (net.Conn, error) { return l.socket, nil }

// newConnection returns a connection to which the test passes input itself.
func (f *fixture) newConnection(socket net.Conn) *connection {
	accepted, err := delivery.NewListener(constantListener{socket: socket}, f.env.Clock, 0, nil, f.server.countDrop).Accept()
	require.NoError(f.t, err)
	return newConnection(f.t.Context(), f.server, accepted.(*delivery.Conn))
}
