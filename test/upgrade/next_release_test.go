package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const (
	// gatedEntryMessage is logged by a source member of the next release when it first applies the gated format.
	gatedEntryMessage = "applied a log entry with a checksum"
	// addedSettingsField is written by a leader of the next release, without a gate.
	addedSettingsField = "config_author"
)

// nextReleaseEdits turn this source tree into a next release, in the ways that docs/internals/versions.md allows.
// Each is a file below internal, a regular expression and its replacement.
var nextReleaseEdits = [][3]string{
	// Every message gets a new field, and every service a new version.
	{"protocol/codec/fields.go", `append\(buffer, endTag\)`, `append(AppendBytesField(buffer, 999, "next"), endTag)`},
	{"transport/wire/versions.go", `(Max: \d+)`, `$1 + 1`},
	{"transport/wire/endpoint.go", `type Hello struct \{`, "$0\nNextField int"},
	{"transport/discovery/description.go", `type (Description|Table) struct \{`, "$0\nNextField int"},
	{"control/node/status.go", `type Status struct \{`, "$0\nNextField int"},

	// The settings get a new field, which earlier leaders must keep.
	{"control/settings/document.go", `type Document struct \{`,
		"$0\nAuthor string `json:\"" + addedSettingsField + ",omitempty\"`"},
	{"control/settings/document.go", `if offered\.Config > own\.Config \{`, "$0\nmerged.Author = other.Author"},
	{"control/settings/change.go", `next\.ConfigVersion, next\.ConfigText = `, "next.Author = \"next\"\n$0"},

	// A new cluster version gates a checksum in each Raft entry, and a new format of the settings.
	{"protocol/version/version.go", `// end follows`, "Next\n$0"},
	{"role/source/embedded/proposer.go", `d\.node\.Propose\(term, (encodedEntry)\);`,
		`d.node.Propose(term, d.addChecksum($1));`},
	{"role/source/embedded/entry.go", `import \(`, `$0
		"hash/crc32"
		"log/slog"
		"sync"
		clusterversion "github.com/betterfield/freshpath/internal/protocol/version"`},
	{"role/source/embedded/entry.go", `func decodeEntry\(`, `
		const checksumFormat = entryVersion + 1
		var logChecksum = sync.OnceFunc(func() { slog.Info("` + gatedEntryMessage + `") })
		func (d *Database) addChecksum(data []byte) []byte {
			if !d.env.Endpoint.ClusterVersion.IsActive(clusterversion.Next) {
				return data
			}
			return append(codec.AppendUint([]byte{checksumFormat}, crc32.ChecksumIEEE(data)), data...)
		}
		func decodeEntry(data []byte) (entry, error) {
			if decoder := codec.NewDecoder(data); decoder.ReadUint() == checksumFormat {
				checksum := decoder.ReadUint()
				if data = decoder.ReadRemaining(); checksum != uint64(crc32.ChecksumIEEE(data)) {
					return entry{}, codec.ErrMalformed
				}
				logChecksum()
			}
			return decodeEarlierEntry(data)
		}
		func decodeEarlierEntry(`},
	{"control/settings/unknown_fields.go", `MarshalJSON\(\) \(\[\]byte, error\) \{`, `$0
		d.FormatVersion += d.getFormatOffset()`},
	{"control/settings/unknown_fields.go", `\*d = Document\{\}`, `$0
		defer func() { d.FormatVersion -= d.getFormatOffset() }()`},
	{"control/settings/cluster_version.go", `// GetClusterVersion `, `
		func (d *Document) getFormatOffset() int {
			if d.ClusterVersion >= version.Next {
				return 100
			}
			return 0
		}
		$0`},
}

// writeOverlay returns a file for `go build -overlay` that applies nextReleaseEdits.
func writeOverlay(t *testing.T) string {
	contents := map[string]string{}
	for _, edit := range nextReleaseEdits {
		path, err := filepath.Abs(filepath.Join("..", "..", "internal", edit[0]))
		require.NoError(t, err)
		if contents[path] == "" {
			original, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(original)
		}
		pattern := regexp.MustCompile(edit[1])
		require.True(t, pattern.MatchString(contents[path]), "update nextReleaseEdits: %s lacks %s", edit[0], pattern)
		contents[path] = pattern.ReplaceAllString(contents[path], edit[2])
	}
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = testcluster.WriteFile(t, filepath.Base(path), content)
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	return testcluster.WriteFile(t, "overlay.json", string(overlay))
}

func buildNextRelease(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "freshpath")
	output, exitCode := testcluster.RunProgram(t,
		"go", "build", "-overlay", writeOverlay(t), "-o", path, "github.com/betterfield/freshpath/cmd/freshpath")
	require.Zero(t, exitCode, output)
	return path
}

func TestNextReleaseEditsMatchTheSource(t *testing.T) { require.FileExists(t, writeOverlay(t)) }
