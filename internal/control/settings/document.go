package settings

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	formatVersion = 2
	// untypedFormatVersion is that of the releases whose views had no types.
	untypedFormatVersion = 1
)

// Document is the settings of a cluster. Its four parts have separate versions. It is immutable.
type Document struct {
	FormatVersion int `json:"format_version"`
	// ConfigVersion is zero in a provisional Document, which a node has built from its own files.
	ConfigVersion uint64 `json:"config_version"`
	// ConfigText is the content of a configuration file.
	ConfigText string `json:"config_text"`
	// Typing shares ConfigVersion.
	Typing config.Typing `json:"typing,omitzero"`
	// PathsVersion is config.Config.PathsVersion. It and Restore share ConfigVersion.
	PathsVersion uint64         `json:"paths_version,omitempty"`
	Restore      config.Restore `json:"restore,omitzero"`
	// EarlierLimit shares ConfigVersion too. It is the largest age at which any earlier configuration allows an answer,
	// less the time for which that one had been replaced when this one was stored.
	EarlierLimit time.Duration `json:"earlier_limit_ns,omitempty"`
	Topology     *topology.Map `json:"topology"`
	// RemovedNodes share the version of Topology.
	RemovedNodes []topology.Node `json:"removed_nodes,omitempty"`
	// CredentialsVersion is zero until a credential is added or revoked; see GetCredentials.
	CredentialsVersion uint64                `json:"credentials_version,omitempty"`
	Credentials        []security.Credential `json:"credentials,omitempty"`
	// RevokedNames and RevokedHashes, which are of tokens, share CredentialsVersion.
	RevokedNames  []string `json:"revoked_names,omitempty"`
	RevokedHashes []string `json:"revoked_hashes,omitempty"`
	// ClusterVersion is the version of its own part. It is zero for version.Initial.
	ClusterVersion version.Cluster `json:"cluster_version,omitempty"`
	// ClusterVersionIndex is a commit index from just before the commit that has stored ClusterVersion.
	ClusterVersionIndex freshness.CommitIndex `json:"cluster_version_index,omitempty"`

	unknownFields []unknownField
}

// Versions identify the parts of a Document.
type Versions struct {
	Config      uint64          `json:"config_version"`
	Topology    uint64          `json:"topology_version"`
	Credentials uint64          `json:"credentials_version"`
	Cluster     version.Cluster `json:"stored_cluster_version,omitempty"`
}

// Covers reports whether no part of v is older than that of other.
func (v Versions) Covers(other Versions) bool {
	return v.Config >= other.Config && v.Topology >= other.Topology && v.Credentials >= other.Credentials &&
		v.Cluster >= other.Cluster
}

// Describe omits the version of credentials that have never changed.
func (v Versions) Describe() string {
	if v.Credentials > 0 {
		return fmt.Sprintf("configuration version %d, topology version %d and credentials version %d", v.Config, v.Topology, v.Credentials)
	}
	return fmt.Sprintf("configuration version %d and topology version %d", v.Config, v.Topology)
}

// NewProvisional returns the Document of a node's own files.
func NewProvisional(configText string, placement *topology.Map) *Document {
	return &Document{FormatVersion: formatVersion, ConfigText: configText, Topology: placement}
}

// IsProvisional reports whether d has never been stored by the source.
func (d *Document) IsProvisional() bool { return d.ConfigVersion == 0 }

// GetVersions returns zeros for a provisional Document.
func (d *Document) GetVersions() Versions {
	if d.IsProvisional() {
		return Versions{}
	}
	return Versions{
		Config: d.ConfigVersion, Topology: d.Topology.Version, Credentials: d.CredentialsVersion, Cluster: d.ClusterVersion,
	}
}

// mergeNewer returns d with each part that is newer in other, or d itself if there is none.
func (d *Document) mergeNewer(other *Document) *Document {
	own, offered := d.GetVersions(), other.GetVersions()
	if own.Covers(offered) {
		return d
	}
	merged := *d
	if offered.Config > own.Config {
		merged.ConfigVersion, merged.ConfigText, merged.Restore = other.ConfigVersion, other.ConfigText, other.Restore
		merged.Typing = other.Typing
		merged.PathsVersion, merged.EarlierLimit = other.PathsVersion, other.EarlierLimit
	}
	if offered.Topology > own.Topology {
		merged.Topology, merged.RemovedNodes = other.Topology, other.RemovedNodes
	}
	if offered.Credentials > own.Credentials {
		merged.CredentialsVersion, merged.Credentials, merged.RevokedNames = other.CredentialsVersion, other.Credentials, other.RevokedNames
		merged.RevokedHashes = other.RevokedHashes
	}
	if offered.Cluster > own.Cluster {
		merged.ClusterVersion, merged.ClusterVersionIndex = other.ClusterVersion, other.ClusterVersionIndex
	}
	merged.unknownFields = d.mergeUnknownFields(other)
	return &merged
}

// ReadDocument decodes the JSON of a Document.
func ReadDocument(input io.Reader) (*Document, error) {
	content, err := io.ReadAll(io.LimitReader(input, MaxDocumentBytes))
	document := &Document{}
	if err == nil {
		err = json.Unmarshal(content, document)
	}
	// A later format can have caused err, and ClusterVersion is decoded nonetheless.
	versionErr := version.CheckCluster(version.Supported, "the cluster", document.ClusterVersion)
	if document.FormatVersion == untypedFormatVersion {
		document.FormatVersion, document.Typing.UntypedViews = formatVersion, []string{config.AllViews}
	}
	switch {
	case document.FormatVersion > formatVersion && versionErr != nil:
		return nil, versionErr
	case err != nil:
		return nil, fmt.Errorf("decode settings: %w", err)
	case document.FormatVersion != formatVersion:
		return nil, fmt.Errorf("the settings have format_version=%d, expected %d", document.FormatVersion, formatVersion)
	case document.Topology == nil || len(document.Topology.Nodes) == 0 || !document.IsProvisional() && document.Topology.Version == 0:
		return nil, errors.New("the settings have no topology")
	}
	return document, nil
}

// compress returns the form of d in the source's row, between nodes and on disk.
func (d *Document) compress() []byte {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	// Strings and numbers cannot fail to be written to memory.
	_ = errors.Join(json.NewEncoder(writer).Encode(d), writer.Close())
	return output.Bytes()
}

// computeDigest tells apart two Documents with equal Versions, which a source that has lost its row can issue.
func (d *Document) computeDigest() uint64 {
	hasher := xxh3.New()
	_ = json.NewEncoder(hasher).Encode(d) // Strings and numbers cannot fail to be hashed.
	return hasher.Sum64()
}

func decompressDocument(compressed io.Reader) (*Document, error) {
	reader, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, fmt.Errorf("decode settings: %w", err)
	}
	return ReadDocument(reader)
}
