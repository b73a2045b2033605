package client

import (
	"encoding/base64"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	tokenVersion  = 1
	maxTokenBytes = 32 << 10
)

// MergeToken raises the floors to those of token, which may be empty. No other goroutine may use them yet.
func (f *Floors) MergeToken(token string) error {
	if token == "" {
		return nil
	}
	clusterID, err := f.decodeToken(token)
	if err != nil {
		return fmt.Errorf("%w: session token: %w", ErrInvalid, err)
	}
	if expected := f.Router.endpoint.GetClusterID(); clusterID != expected {
		return fmt.Errorf("%w: cluster_id=%.80q, expected %q", ErrForeignSession, clusterID, expected)
	}
	return nil
}

// EncodeToken returns the floors and the cluster ID as unsigned text that is valid in a header or a URL.
func (f *Floors) EncodeToken() string {
	encoded := codec.AppendBytes(codec.AppendUint(nil, tokenVersion), f.Router.endpoint.GetClusterID())
	return base64.RawURLEncoding.EncodeToString(f.appendFloors(encoded))
}

func (f *Floors) appendFloors(encoded []byte) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	encoded = codec.AppendUint(encoded, len(f.floors))
	for _, floor := range f.floors {
		encoded = codec.AppendUint(codec.AppendBytes(encoded, floor.path), floor.index)
	}
	return encoded
}

func (f *Floors) decodeToken(token string) (clusterID string, err error) {
	if len(token) > maxTokenBytes {
		return "", fmt.Errorf("length=%d exceeds the limit of %d bytes", len(token), maxTokenBytes)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return "", err
	}
	decoder := codec.NewDecoder(encoded)
	if version := decoder.ReadUint(); version != tokenVersion {
		return "", fmt.Errorf("version=%d, expected %d", version, tokenVersion)
	}
	clusterID = decoder.ReadString()
	f.readFloors(&decoder)
	return clusterID, decoder.Finish()
}

// readFloors is for a session that no other goroutine has yet.
func (f *Floors) readFloors(decoder *codec.Decoder) {
	f.checkedRoutes = nil
	for range decoder.ReadBoundedUint(lookup.MaxWriteFloors) {
		f.raiseFloorLocked(decoder.ReadString(),
			freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex))))
	}
}
