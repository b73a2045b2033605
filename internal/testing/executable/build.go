// Package executable builds freshpath for tests, scenarios and benchmarks.
package executable

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// Build compiles the module of the working directory into outputDirectory, and returns the executable's path.
func Build(ctx context.Context, outputDirectory string) (string, error) {
	path := filepath.Join(outputDirectory, "freshpath")
	output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/betterfield/freshpath/cmd/freshpath").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build freshpath, or pass --executable: %w: %s", err, output)
	}
	return path, nil
}
