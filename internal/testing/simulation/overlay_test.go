package simulation

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sourceEdit replaces each occurrence of original in the files that match pattern, which is relative
// to the toolchain's src directory or, if it starts with "..", to this package.
type sourceEdit struct{ pattern, original, replacement string }

// sourceEdits apply to one build only (go build -overlay), and assume GOMAXPROCS=1. They call the
// functions in testdata/overlay. journal/simulation.md has the alternatives.
var sourceEdits = []sourceEdit{
	// A goroutine that waits for a mutex lets virtual time advance, so its holder may sleep or be paused.
	{"runtime/runtime2.go", "\twaitReasonSyncCondWait:          true,\n",
		"waitReasonSyncCondWait: true, waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,\n"},
	// A goroutine inherits its process, and is not made runnable while that is paused.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble\n", "bubble *synctestBubble; simulatedProcess int\n"},
	{"runtime/proc.go", "\tnewg.parentGoid = callergp.goid\n", "newg.parentGoid = callergp.goid; newg.simulatedProcess = callergp.simulatedProcess\n"},
	{"runtime/proc.go", "func ready(gp *g, traceskip int, next bool) {\n", "func ready(gp *g, traceskip int, next bool) { if holdIfPaused(gp) { return }\n"},
	// Every random choice in a bubble follows the seed, and so does the order of runnable goroutines.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "func rand() uint64 {\n", "func rand() uint64 { if gp := getg().m.curg; gp != nil && gp.bubble != nil { return drawSimulatedRandom() }\n"},
	{"runtime/select.go", "cheaprandn(", "randn("},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulatedRandom())"},
	{"runtime/proc.go", "cheaprandn(i + 1)", "i"},
	{"runtime/proc.go", "const randomizeScheduler = raceenabled", "const randomizeScheduler = true"},
	{"runtime/proc.go", "next && randn(2) == 0", "next && (gp.bubble == nil || drawSimulatedRandom()&1 == 0)"},
	{"runtime/proc.go", "func execute(gp *g, inheritTime bool) {\n", "func execute(gp *g, inheritTime bool) { if gp.bubble != nil { simulation.switchCount++; simulation.wakeupCounts[gp.simulatedProcess]++ }\n"},
	{"runtime/proc.go", "pp.schedtick%61 == 0", "simulation.switchCount%61 == 0"},
	// Real time decides neither preemption nor the starvation mode of a mutex.
	{"runtime/proc.go", "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 { if gomaxprocs == 1 { return 0 }\n"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
	// The order of a map with pointer keys, such as the children of a context, does not follow heap addresses.
	{"internal/runtime/maps/map.go", "typ.Hasher(", "hashSimulatedKey(typ, "},
	{"internal/runtime/maps/runtime*.go", "typ.Hasher(", "hashSimulatedKey(typ, "},
	{"internal/runtime/maps/table.go", "typ.Hasher(", "hashSimulatedKey(typ, "},
	// A goroutine can be preempted whenever it releases a lock.
	{"sync/mutex.go", "\tm.mu.Unlock()\n", "m.mu.Unlock(); preemptSimulated()\n"},
	{"sync/rwmutex.go", "\t\trw.rUnlockSlow(r)\n\t}\n", "rw.rUnlockSlow(r)\n}; preemptSimulated()\n"},
	// Without garbage collection every allocation touches new memory, so huge pages save most page faults.
	{"runtime/mem_linux.go", "\tif debug.disablethp != 0 {\n", "sysHugePageOS(v, n); if debug.disablethp != 0 {\n"},
	// The simulated load is too small to fill the batches after which a role releases its lock.
	{"../../role/view/dataset.go", "\tmaxLockedChangeCount = ", "maxLockedChangeCount = 2 + 0*"},
	// Pebble retries after an error in a busy loop until it is closed, which would stop virtual time while
	// the goroutine that closes it is stalled.
	{"../../store/storage/engine.go", "import (\n", "import (simulatedtime \"time\"\n"},
	{"../../store/storage/engine.go", "BackgroundError: func(err error) {", "BackgroundError: func(err error) { defer simulatedtime.Sleep(simulatedtime.Millisecond)"},
	// No goroutine may be preempted in the network's locks, or park on them: a pause would hold it there,
	// and with it every other process.
	{"../simnet/conn.go", "sync.Mutex", "spinLock"},
	{"../simnet/network.go", "sync.Mutex", "spinLock"},
	{"../simnet/network.go", "\t\"sync\"\n", "\"runtime\"\n"},
	{"../simnet/network.go", "type address string\n", `type address string
type spinLock struct{ isLocked atomic.Bool }
func (l *spinLock) Lock() { for l.isLocked.Swap(true) { runtime.Gosched() } }
func (l *spinLock) Unlock() { l.isLocked.Store(false) }
`},
}

// addedFiles maps each file in testdata/overlay to the package of the toolchain that receives it.
var addedFiles = map[string]string{"runtime.go": "runtime", "maps.go": "internal/runtime/maps", "sync.go": "sync"}

// editSources returns the content of each edited or added file, by absolute path.
func editSources(t *testing.T) map[string]string {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	toolchainDirectory := filepath.Join(strings.TrimSpace(string(output)), "src")
	packageDirectory, err := os.Getwd()
	require.NoError(t, err)
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}
	contents := map[string]string{}
	for fileName, packagePath := range addedFiles {
		contents[filepath.Join(toolchainDirectory, packagePath, "simulation.go")] = readFile(filepath.Join("testdata", "overlay", fileName))
	}
	for _, edit := range sourceEdits {
		directory := toolchainDirectory
		if strings.HasPrefix(edit.pattern, "..") {
			directory = packageDirectory
		}
		paths, _ := filepath.Glob(filepath.Join(directory, edit.pattern))
		require.NotEmpty(t, paths, "no file matches pattern=%s: update sourceEdits", edit.pattern)
		for _, path := range paths {
			content := cmp.Or(contents[path], readFile(path))
			if !strings.Contains(content, edit.original) {
				t.Fatalf("file=%s lacks text=%q: update sourceEdits", path, edit.original)
			}
			contents[path] = strings.ReplaceAll(content, edit.original, edit.replacement)
		}
	}
	return contents
}

// writeOverlay returns the path of a file for go build -overlay.
func writeOverlay(t *testing.T) string {
	outputDirectory, replacements := t.TempDir(), map[string]string{}
	for path, content := range editSources(t) {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprint(len(replacements), ".go"))
		require.NoError(t, os.WriteFile(replacements[path], []byte(content), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// buildPatchedBinary compiles this package's tests on the patched runtime.
func buildPatchedBinary(t *testing.T, tags ...string) string {
	binary := filepath.Join(cmp.Or(*logsFlag, t.TempDir()), "simulation.test")
	output, err := exec.Command("go", "test", "-c", "-vet=off", "-o", binary, "-overlay", writeOverlay(t), "-tags", strings.Join(append(tags, "patchedruntime"), ",")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}
