package simulation

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// runtimeEdits replace text in the toolchain's src/runtime, for one build only (go build -overlay).
// They assume GOMAXPROCS=1. journal/simulation.md has the alternatives.
var runtimeEdits = []struct{ fileName, original, replacement string }{
	// A goroutine that waits for a mutex lets virtual time advance, so its holder may sleep or be paused.
	{"runtime2.go", "\twaitReasonSyncCondWait:          true,\n",
		"waitReasonSyncCondWait: true, waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,\n"},
	// A goroutine inherits its process, and is not made runnable while that is paused.
	{"runtime2.go", "\tbubble  *synctestBubble\n", "bubble *synctestBubble; simulatedProcess int\n"},
	{"proc.go", "\tnewg.parentGoid = callergp.goid\n", "newg.parentGoid = callergp.goid; newg.simulatedProcess = callergp.simulatedProcess\n"},
	{"proc.go", "func ready(gp *g, traceskip int, next bool) {\n", "func ready(gp *g, traceskip int, next bool) { if holdIfPaused(gp) { return }\n"},
	// Every random choice in a bubble follows the seed, and so does the order of runnable goroutines.
	{"rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"rand.go", "func rand() uint64 {\n", "func rand() uint64 { if gp := getg().m.curg; gp != nil && gp.bubble != nil { return drawSimulatedRandom() }\n"},
	{"select.go", "cheaprandn(", "randn("},
	{"time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulatedRandom())"},
	{"proc.go", "cheaprandn(i + 1)", "i"},
	{"proc.go", "const randomizeScheduler = raceenabled", "const randomizeScheduler = true"},
	{"proc.go", "next && randn(2) == 0", "next && (gp.bubble == nil || drawSimulatedRandom()&1 == 0)"},
	{"proc.go", "func execute(gp *g, inheritTime bool) {\n", "func execute(gp *g, inheritTime bool) { if gp.bubble != nil { simulation.switchCount++ }\n"},
	{"proc.go", "pp.schedtick%61 == 0", "simulation.switchCount%61 == 0"},
	// Real time decides neither preemption nor the starvation mode of a mutex.
	{"proc.go", "func retake(now int64) uint32 {\n", "func retake(now int64) uint32 { if gomaxprocs == 1 { return 0 }\n"},
	{"sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn 1"},
}

const runtimeAdditions = `package runtime

var simulation struct {
	randomState uint64
	switchCount uint64
	isPaused    [1 << 12]bool
	held        [1 << 12]gQueue
}

func SeedSimulation(seed uint64) { simulation.randomState, simulation.switchCount = seed, 0 }

// drawSimulatedRandom is SplitMix64.
//
//go:nosplit
func drawSimulatedRandom() uint64 {
	simulation.randomState += 0x9e3779b97f4a7c15
	z := simulation.randomState
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func JoinSimulatedProcess(id int) { getg().simulatedProcess = id }

func PauseSimulatedProcess(id int, isPaused bool) {
	simulation.isPaused[id] = isPaused
	for !isPaused && !simulation.held[id].empty() {
		goready(simulation.held[id].pop(), 0)
	}
}

func holdIfPaused(gp *g) bool {
	if gp.bubble == nil || !simulation.isPaused[gp.simulatedProcess] || !gp.waitreason.isIdleInSynctest() {
		return false
	}
	simulation.held[gp.simulatedProcess].pushBack(gp)
	return true
}
`

// writeOverlay returns the path of a file for go build -overlay.
func writeOverlay(t *testing.T) string {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	runtimeDirectory, outputDirectory := filepath.Join(strings.TrimSpace(string(output)), "src", "runtime"), t.TempDir()
	contents := map[string]string{"simulation.go": runtimeAdditions}
	for _, edit := range runtimeEdits {
		if contents[edit.fileName] == "" {
			content, err := os.ReadFile(filepath.Join(runtimeDirectory, edit.fileName))
			require.NoError(t, err)
			contents[edit.fileName] = string(content)
		}
		if !strings.Contains(contents[edit.fileName], edit.original) {
			t.Fatalf("runtime/%s of this Go version lacks text=%q: update runtimeEdits", edit.fileName, edit.original)
		}
		contents[edit.fileName] = strings.ReplaceAll(contents[edit.fileName], edit.original, edit.replacement)
	}
	replacements := map[string]string{}
	for fileName, content := range contents {
		replacements[filepath.Join(runtimeDirectory, fileName)] = filepath.Join(outputDirectory, fileName)
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, fileName), []byte(content), 0o600))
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
