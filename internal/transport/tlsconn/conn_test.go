package tlsconn_test

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// FuzzFeed checks that records decrypt however they are cut, and that a changed byte yields an error or nothing.
func FuzzFeed(f *testing.F) {
	guard, access := testenv.NewGuard(f)
	f.Add(uint16(40_000), uint16(0), uint16(6), int32(-1))
	f.Add(uint16(40_000), uint16(20_000), uint16(50_000), int32(-1))
	f.Add(uint16(100), uint16(9), uint16(9), int32(30))
	f.Add(uint16(40_023), uint16(39), uint16(93), int32(54))
	f.Fuzz(func(t *testing.T, length, fragmentBytes, bufferBytes uint16, changedOffset int32) {
		clientSocket, serverSocket := net.Pipe()
		defer func() { _, _ = clientSocket.Close(), serverSocket.Close() }()
		accepted := make(chan *tlsconn.Conn)
		go func() {
			_, server, err := guard.AcceptTLS(t.Context(), serverSocket, nil)
			assert.NoError(t, err)
			accepted <- server
		}()
		client, err := tlsconn.Connect(t.Context(), clientSocket, "", access.TLSConfig)
		require.NoError(t, err)
		server := <-accepted

		expected := bytes.Repeat([]byte("0123456"), 10_000)[:length]
		ciphertext, err := client.AppendEncrypted(nil, expected)
		require.NoError(t, err)
		isChanged := changedOffset >= 0 && int(changedOffset) < len(ciphertext)
		if isChanged {
			ciphertext[changedOffset]++
		}
		var actual []byte
		buffer := make([]byte, 1+int(bufferBytes))
		for fragment := range slices.Chunk(ciphertext, 1+int(fragmentBytes)%(32<<10)) {
			server.Feed(copy(server.AcquireSpace(), fragment))
			for byteCount := len(buffer); byteCount == len(buffer) && err == nil; {
				byteCount, err = server.ReadFed(buffer)
				actual = append(actual, buffer[:byteCount]...)
			}
			if err != nil {
				// AcquireSpace requires that ReadFed has consumed the earlier input.
				break
			}
		}
		require.True(t, bytes.HasPrefix(expected, actual))
		require.Equal(t, isChanged, len(actual) < len(expected), "error=%v", err)
	})
}
