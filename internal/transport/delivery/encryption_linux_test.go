package delivery

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func newEncryptedPair(t *testing.T) (*connPair, *tls.Conn) {
	guard, access := testenv.NewGuard(t)
	p := newConnPair(t)
	client := tls.Client(p.client, access.TLSConfig)
	go func() { assert.NoError(t, client.Handshake()) }()
	_, session, err := guard.AcceptTLS(t.Context(), p.server, nil)
	require.NoError(t, err)
	require.NoError(t, client.Handshake())
	p.server.EnableEncryption(session)
	return p, client
}

func TestEncryptedOffsetsMatchTheKernel(t *testing.T) {
	p, client := newEncryptedPair(t)
	expected := make([]byte, 8<<20)
	_, _ = rand.Read(expected)
	p.setLifetime(time.Minute)
	writtenCount, err := p.server.TryWrite(expected)
	require.NoError(t, err)
	require.Less(t, writtenCount, len(expected))
	// The client does not read, so the kernel reports its own counts.
	require.Eventually(t, func() bool {
		var unacknowledgedBytes int
		_, acknowledgedBytes := p.server.socket.readProgress(0)
		require.NoError(t, p.server.socket.raw.Control(func(fd uintptr) { unacknowledgedBytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }))
		return acknowledgedBytes+uint64(unacknowledgedBytes) == p.server.writtenBytes.Load()
	}, 10*time.Second, 10*time.Millisecond)

	go func() {
		_, err := p.server.Write(expected[writtenCount:])
		assert.NoError(t, err)
		p.server.Linger()
	}()
	actual, err := io.ReadAll(client)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.Zero(t, p.expiredCount.Load())
}

func TestExpiredEncryptedReplyIsNotWritten(t *testing.T) {
	p, client := newEncryptedPair(t)
	p.setLifetime(-time.Millisecond)
	_, err := p.server.TryWrite([]byte("late"))
	require.ErrorIs(t, err, ErrExpired)
	received, err := io.ReadAll(client)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Empty(t, received)
}

func TestUnreadEncryptedReplyIsDiscarded(t *testing.T) {
	p, _ := newEncryptedPair(t)
	handshakeBytes := p.server.writtenBytes.Load()
	p.setLifetime(time.Second)
	_, err := p.server.TryWrite(make([]byte, 8<<20))
	require.NoError(t, err)
	p.server.socket.setUserTimeout(0) // The guard must act without the kernel's timeout.
	require.Eventually(t, func() bool { return p.server.SetDeadline(time.Time{}) != nil }, 10*time.Second, 10*time.Millisecond)
	time.Sleep(20 * time.Millisecond)
	receivedCount, err := io.Copy(io.Discard, p.client)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Less(t, uint64(receivedCount), p.server.writtenBytes.Load()-handshakeBytes)
	require.EqualValues(t, 1, p.expiredCount.Load())
}

func TestReceiveDecrypts(t *testing.T) {
	p, client := newEncryptedPair(t)
	expected := make([]byte, 1<<20)
	_, _ = rand.Read(expected)
	go func() {
		_, err := client.Write(expected)
		assert.NoError(t, err)
		assert.NoError(t, client.CloseWrite())
	}()
	receiver := &collectingReceiver{data: make([]byte, 0, len(expected)+1)}
	require.ErrorIs(t, p.server.Receive(receiver, nil), io.EOF)
	require.True(t, bytes.Equal(expected, receiver.data))
}
