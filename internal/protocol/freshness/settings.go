package freshness

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// SettingsGrace is how long after a change of the settings a watermark may still carry the earlier version. A healthy
// node has the change by then, so it never waits for one.
const SettingsGrace = 2 * time.Second

// SettingsVersion identifies the parts of the cluster's settings that decide whether a read may be answered.
type SettingsVersion struct {
	Config, Credentials uint64
}

// Covers reports whether no part of v is older than that of other.
func (v SettingsVersion) Covers(other SettingsVersion) bool {
	return v.Config >= other.Config && v.Credentials >= other.Credentials
}

// Intersect returns the older version of each part.
func (v SettingsVersion) Intersect(other SettingsVersion) SettingsVersion {
	return SettingsVersion{Config: min(v.Config, other.Config), Credentials: min(v.Credentials, other.Credentials)}
}

// Merge returns the newer version of each part.
func (v SettingsVersion) Merge(other SettingsVersion) SettingsVersion {
	return SettingsVersion{Config: max(v.Config, other.Config), Credentials: max(v.Credentials, other.Credentials)}
}

// AppendTo appends the encoding of v.
func (v SettingsVersion) AppendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, v.Config), v.Credentials)
}

// ReadSettingsVersion decodes a SettingsVersion.
func ReadSettingsVersion(decoder *codec.Decoder) SettingsVersion {
	return SettingsVersion{Config: decoder.ReadUint(), Credentials: decoder.ReadUint()}
}
