package settings

import (
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

// watchRequest is that of methodWatch. It describes the caller's Document.
type watchRequest struct {
	known  Versions
	digest uint64
	waits  bool
	// pendingHashes are those of pendingFileName.
	pendingHashes []string
}

func (r watchRequest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.known.Config), r.known.Topology), r.known.Credentials)
	buffer = codec.AppendUint(buffer, r.known.Cluster)
	return appendHashes(codec.AppendBool(codec.AppendUint(buffer, r.digest), r.waits), r.pendingHashes)
}

func decodeWatchRequest(payload []byte) (watchRequest, error) {
	decoder := codec.NewDecoder(payload)
	request := watchRequest{
		known: Versions{
			Config: decoder.ReadUint(), Topology: decoder.ReadUint(), Credentials: decoder.ReadUint(),
			Cluster: version.Cluster(decoder.ReadUint()),
		},
		digest: decoder.ReadUint(), waits: decoder.ReadBool(), pendingHashes: readHashes(&decoder),
	}
	return request, decoder.Finish()
}

// watchReply is that of methodWatch.
type watchReply struct {
	// isCurrent says that the node is worth following.
	isCurrent, awaitsSettings bool
	// The node's Document has every change from before age, which it measured after holding the request for held.
	age, held     time.Duration
	pendingHashes []string
	// compressed is that Document, unless the caller has no use for it.
	compressed []byte
}

func (r watchReply) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, r.isCurrent), r.awaitsSettings)
	return append(appendHashes(codec.AppendUint(codec.AppendUint(buffer, r.age), r.held), r.pendingHashes), r.compressed...)
}

func decodeWatchReply(payload []byte) (reply watchReply, isValid bool) {
	decoder := codec.NewDecoder(payload)
	reply = watchReply{
		isCurrent: decoder.ReadBool(), awaitsSettings: decoder.ReadBool(), age: decoder.ReadDuration(), held: decoder.ReadDuration(),
		pendingHashes: readHashes(&decoder), compressed: decoder.ReadRemaining(),
	}
	return reply, !decoder.IsMalformed()
}

// appendHashes also appends the codec.Fields of the message.
func appendHashes(buffer []byte, hashes []string) []byte {
	return codec.EndFields(codec.AppendBytes(buffer, strings.Join(hashes, " ")))
}

func readHashes(decoder *codec.Decoder) []string {
	hashes := strings.Fields(decoder.ReadString())
	decoder.SkipFields()
	return hashes
}
