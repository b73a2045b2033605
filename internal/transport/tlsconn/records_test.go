package tlsconn

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newConfigs returns those of a server and of a client that accepts it.
func newConfigs() (server, client *tls.Config) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	return &tls.Config{Certificates: certified.TLS.Certificates}, &tls.Config{InsecureSkipVerify: true}
}

// connectToStandard returns a Conn and its peer from crypto/tls.
func connectToStandard(t *testing.T, isServer bool, serverConfig, clientConfig *tls.Config) (*Conn, *tls.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	peerSocket, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = listener.Close(), socket.Close(), peerSocket.Close() })
	var c *Conn
	peer := tls.Server(peerSocket, serverConfig)
	if isServer {
		peer = tls.Client(peerSocket, clientConfig)
	}
	go func() { assert.NoError(t, peer.Handshake()) }()
	if isServer {
		c, err = Accept(t.Context(), socket, nil, serverConfig)
	} else {
		c, err = Connect(t.Context(), socket, "", clientConfig)
	}
	require.NoError(t, err)
	require.NoError(t, peer.Handshake())
	return c, peer
}

func requireTransfer(t *testing.T, writer io.Writer, reader io.Reader, byteCount int) {
	expected, actual, isWritten := make([]byte, byteCount), make([]byte, byteCount), make(chan struct{})
	// The zeros at the end must not be taken for padding.
	_, _ = rand.Read(expected[:byteCount/2])
	go func() {
		defer close(isWritten)
		_, err := writer.Write(expected)
		assert.NoError(t, err)
	}()
	_, err := io.ReadFull(reader, actual)
	require.NoError(t, err)
	<-isWritten
	require.True(t, bytes.Equal(expected, actual))
}

func TestRecordsAgreeWithStandardLibrary(t *testing.T) {
	for _, isServer := range []bool{false, true} {
		for _, maxVersion := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			for _, clientAuth := range []tls.ClientAuthType{tls.NoClientCert, tls.RequestClientCert} {
				serverConfig, clientConfig := newConfigs()
				serverConfig.MaxVersion, serverConfig.ClientAuth = maxVersion, clientAuth
				c, peer := connectToStandard(t, isServer, serverConfig, clientConfig)
				require.Equal(t, cipherSuites[c.GetState().CipherSuite] != nil, c.session == nil)
				for _, byteCount := range []int{1, 1000, maxPlaintextBytes, maxPlaintextBytes + 1, 1 << 20} {
					requireTransfer(t, peer, c, byteCount)
					requireTransfer(t, c, peer, byteCount)
					require.Zero(t, c.GetBufferBytes())
				}
				record, err := c.AppendCloseNotify(nil)
				require.NoError(t, err)
				_, _ = c.Conn.Write(record)
				require.NoError(t, peer.CloseWrite())
				for _, reader := range []io.Reader{c, peer} {
					_, err = reader.Read(make([]byte, 1))
					require.Equal(t, io.EOF, err)
				}
			}
		}
	}
}

// A server seals its ticket with the key of the data, so the sequence must continue after it.
func TestSessionResumes(t *testing.T) {
	for _, isServer := range []bool{false, true} {
		serverConfig, clientConfig := newConfigs()
		clientConfig.ClientSessionCache, clientConfig.ServerName = tls.NewLRUClientSessionCache(1), "node"
		for _, isResumed := range []bool{false, true} {
			c, peer := connectToStandard(t, isServer, serverConfig, clientConfig)
			requireTransfer(t, c, peer, 10)
			requireTransfer(t, peer, c, 10)
			require.Equal(t, isResumed, c.GetState().DidResume)
		}
	}
}

func TestTicketWithoutCacheIsSkipped(t *testing.T) {
	c, peer := newRecordPair(t)
	c.reader.acceptsTickets = true
	ticket := []byte{messageSessionTicket, 0, 0, 3, 1, 2, 3}
	input := peer.appendRecord(peer.appendRecord(nil, contentHandshake, ticket[:2]), contentHandshake, ticket[2:])
	requireRecords(t, c, peer.appendRecord(input, contentData, []byte("data")), "data", "")
}

func TestKeyUpdate(t *testing.T) {
	serverConfig, clientConfig := newConfigs()
	c, peer := connectToStandard(t, true, serverConfig, clientConfig)
	if c.session != nil {
		t.Skip("crypto/tls prefers ChaCha20 on this processor")
	}
	// crypto/tls starts no update, but answers one.
	_, _ = c.Conn.Write(c.writer.appendRecord(nil, contentHandshake, []byte{messageKeyUpdate, 0, 0, 1, updateRequested}))
	require.NoError(t, c.writer.updateSecret())
	readSecret, writeSecret := c.reader.secret, c.writer.secret
	c.writer.isUpdateRequested.Store(true)
	requireTransfer(t, c, peer, 10)
	requireTransfer(t, peer, c, 10)
	require.NotEqual(t, readSecret, c.reader.secret)
	require.NotEqual(t, writeSecret, c.writer.secret)

	c, sender := newRecordPair(t)
	request := sender.appendRecord(nil, contentHandshake, []byte{messageKeyUpdate, 0, 0, 1, updateRequested})
	requireRecords(t, c, request, "", "")
	require.True(t, c.writer.isUpdateRequested.Load())
}

func TestKeyChangesAtItsUsageLimit(t *testing.T) {
	c, peer := newRecordPair(t)
	writer := &recordWriter{trafficKey: *peer}
	writer.sequence, c.reader.sequence = maxKeyRecords-1, maxKeyRecords-1
	for _, expectedSequence := range []uint64{maxKeyRecords, 1, 2} {
		input, err := writer.appendData(nil, []byte("a"))
		require.NoError(t, err)
		requireRecords(t, c, input, "a", "")
		require.Equal(t, expectedSequence, writer.sequence)
	}
	require.NotEqual(t, peer.secret, writer.secret)
}

// newRecordPair returns a Conn without a socket, and the key of its peer's output.
func newRecordPair(t *testing.T) (*Conn, *trafficKey) {
	c, peer, suite, secret := new(Conn), new(trafficKey), cipherSuites[tls.TLS_AES_256_GCM_SHA384], make([]byte, 48)
	require.NoError(t, c.reader.setSecret(suite, secret))
	require.NoError(t, peer.setSecret(suite, secret))
	return c, peer
}

func requireRecords(t *testing.T, c *Conn, input []byte, expected, expectedError string) {
	c.Feed(copy(c.AcquireSpace(), input))
	plaintext := make([]byte, maxReadBytes)
	byteCount, err := c.ReadFed(plaintext)
	require.Equal(t, expected, string(plaintext[:byteCount]))
	if expectedError == "" {
		require.NoError(t, err)
		return
	}
	require.ErrorContains(t, err, expectedError)
	_, laterErr := c.ReadFed(plaintext)
	require.Equal(t, err, laterErr)
}

func TestIrregularRecords(t *testing.T) {
	type record struct {
		kind    contentType
		content string
	}
	var emptyRecords []record
	for range maxRecordsWithoutData + 1 {
		emptyRecords = append(emptyRecords, record{contentData, ""})
	}
	for name, test := range map[string]struct {
		records                 []record
		expected, expectedError string
	}{
		"padding":               {[]record{{0, "a\x00\x17\x00"}}, "a\x00", ""},
		"only padding":          {[]record{{0, "\x00"}}, "", "without padding 0"},
		"empty":                 {append(emptyRecords[1:], record{contentData, "a"}), "a", ""},
		"too many empty":        {emptyRecords, "", "exceed the limit of 16"},
		"long plaintext":        {[]record{{contentData, string(make([]byte, maxPlaintextBytes+1))}}, "", "length=16386"},
		"long ciphertext":       {[]record{{contentData, string(make([]byte, maxCiphertextBytes))}}, "", "length=16657"},
		"unknown type":          {[]record{{20, "\x01"}}, "", "type=20"},
		"fatal alert":           {[]record{{contentData, "a"}, {contentAlert, "\x02\x2a"}}, "a", "bad certificate"},
		"user canceled":         {[]record{{contentAlert, "\x01\x5a"}, {contentData, "a"}}, "a", ""},
		"data after close":      {[]record{{contentAlert, "\x01\x00"}, {contentData, "a"}}, "", "EOF"},
		"ticket from a client":  {[]record{{contentHandshake, "\x04\x00\x00\x00"}}, "", "message: type=4"},
		"data within a message": {[]record{{contentHandshake, "\x18\x00"}, {contentData, "a"}}, "", "record: type=23"},
		"update within record":  {[]record{{contentHandshake, "\x18\x00\x00\x01\x00\x18"}}, "", "message: type=24"},
		"long message":          {[]record{{contentHandshake, "\x18\xff\x00\x00"}}, "", "length=16711680"},
	} {
		t.Run(name, func(t *testing.T) {
			c, peer := newRecordPair(t)
			var input []byte
			for _, next := range test.records {
				input = peer.appendRecord(input, next.kind, []byte(next.content))
			}
			requireRecords(t, c, input, test.expected, test.expectedError)
		})
	}
}

func TestReplayedRecordFails(t *testing.T) {
	c, peer := newRecordPair(t)
	requireRecords(t, c, bytes.Repeat(peer.appendRecord(nil, contentData, []byte("a")), 2), "a", "fails authentication")
}
