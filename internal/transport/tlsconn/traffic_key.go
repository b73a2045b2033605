package tlsconn

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash"
	"slices"
)

// The sizes of RFC 8446, section 5.
const (
	recordHeaderBytes  = 5
	maxPlaintextBytes  = 1 << 14
	maxCiphertextBytes = maxPlaintextBytes + 256
	nonceBytes         = 12
	tagBytes           = 16
)

// contentType is the type of a record.
type contentType byte

const (
	contentAlert     contentType = 21
	contentHandshake contentType = 22
	contentData      contentType = 23
)

type cipherSuite struct {
	newHash  func() hash.Hash
	keyBytes int
}

var cipherSuites = map[uint16]*cipherSuite{
	tls.TLS_AES_128_GCM_SHA256: {sha256.New, 16},
	tls.TLS_AES_256_GCM_SHA384: {sha512.New384, 32},
}

// expandLabel is HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
func (s *cipherSuite) expandLabel(secret []byte, label string, length int) ([]byte, error) {
	label = "tls13 " + label
	info := append(binary.BigEndian.AppendUint16(nil, uint16(length)), byte(len(label)))
	return hkdf.Expand(s.newHash, secret, string(info)+label+"\x00", length)
}

// measureRecord returns the size, with its header, of the record that input starts with.
func measureRecord(input []byte) int {
	return recordHeaderBytes + int(binary.BigEndian.Uint16(input[3:]))
}

// trafficKey protects the records of one direction (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3).
type trafficKey struct {
	aead      cipher.AEAD
	sequence  uint64
	iv, nonce [nonceBytes]byte
	suite     *cipherSuite
	secret    []byte
}

func (k *trafficKey) setSecret(suite *cipherSuite, secret []byte) error {
	if expectedBytes := suite.newHash().Size(); len(secret) != expectedBytes {
		return fmt.Errorf("TLS traffic secret length=%d, expected %d", len(secret), expectedBytes)
	}
	key, err := suite.expandLabel(secret, "key", suite.keyBytes)
	if err != nil {
		return err
	}
	iv, err := suite.expandLabel(secret, "iv", nonceBytes)
	if err != nil {
		return err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return err
	}
	aead, err := cipher.NewGCM(block)
	if err == nil {
		*k = trafficKey{aead: aead, iv: [nonceBytes]byte(iv), suite: suite, secret: secret}
	}
	return err
}

// updateSecret follows a KeyUpdate message.
func (k *trafficKey) updateSecret() error {
	secret, err := k.suite.expandLabel(k.secret, "traffic upd", len(k.secret))
	if err != nil {
		return err
	}
	return k.setSecret(k.suite, secret)
}

func (k *trafficKey) computeNonce() []byte {
	const offset = nonceBytes - 8
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[offset:], binary.BigEndian.Uint64(k.iv[offset:])^k.sequence)
	return k.nonce[:]
}

// appendRecord appends a record of content, which has at most maxPlaintextBytes.
func (k *trafficKey) appendRecord(output []byte, kind contentType, content []byte) []byte {
	start, length := len(output), len(content)+1+tagBytes
	output = slices.Grow(output, recordHeaderBytes+length)
	output = binary.BigEndian.AppendUint16(append(output, byte(contentData), 3, 3), uint16(length))
	output = append(append(output, content...), byte(kind))
	header, inner := output[start:][:recordHeaderBytes], output[start+recordHeaderBytes:]
	k.aead.Seal(inner[:0], k.computeNonce(), inner, header)
	k.sequence++
	return output[:len(output)+tagBytes]
}

// openRecord appends the content, type and padding of record to destination, if it is the next one under k.
func (k *trafficKey) openRecord(destination, record []byte) ([]byte, error) {
	inner, err := k.aead.Open(destination, k.computeNonce(), record[recordHeaderBytes:], record[:recordHeaderBytes])
	if err == nil {
		k.sequence++
	}
	return inner, err
}
