package manual

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var rootDirectory = flag.String("root", "../..", "directory whose links are checked, such as an unpacked release")

var (
	codeBlockPattern = regexp.MustCompile("(?s)```.*?```")
	linkPattern      = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)`)
	// referencePattern matches a page's path from the repository's root, as comments and alerts give it.
	referencePattern = regexp.MustCompile(`\b((?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?)`)
	// punctuationPattern matches what GitHub omits from a heading's anchor.
	punctuationPattern = regexp.MustCompile(`[^\w -]`)

	skippedDirectories = []string{".git", "bin", "dist", "node_modules", "testdata"}
)

// hasTarget reports whether fileName exists and, unless anchor is empty, has a heading with that anchor.
func hasTarget(repository fs.FS, fileName, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(repository, fileName)
		return err == nil
	}
	content, _ := fs.ReadFile(repository, fileName)
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(content), ""), -1)
	return slices.ContainsFunc(headings, func(match []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

// listTargets returns the links of a Markdown file, or the references of any other, from the repository's root.
func listTargets(fileName, content string) (targets []string) {
	if path.Ext(fileName) != ".md" {
		return referencePattern.FindAllString(content, -1)
	}
	for _, match := range linkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(content, ""), -1) {
		if strings.HasPrefix(match[1], "#") {
			targets = append(targets, fileName+match[1])
		} else {
			targets = append(targets, path.Join(path.Dir(fileName), match[1]))
		}
	}
	return targets
}

func listBrokenLinks(t *testing.T, repository fs.FS) (brokenLinks []string) {
	require.NoError(t, fs.WalkDir(repository, ".", func(fileName string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedDirectories, entry.Name()):
			return fs.SkipDir
		case !entry.Type().IsRegular():
			return nil
		}
		content, err := fs.ReadFile(repository, fileName)
		for _, target := range listTargets(fileName, string(content)) {
			if targetFile, anchor, _ := strings.Cut(target, "#"); !hasTarget(repository, targetFile, anchor) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s -> %s", fileName, target))
			}
		}
		return err
	}))
	return brokenLinks
}

func TestLinksResolve(t *testing.T) {
	require.Empty(t, listBrokenLinks(t, os.DirFS(*rootDirectory)))
}

func TestBrokenLinksAreFound(t *testing.T) {
	page := path.Join("docs", "a.md")
	repository := fstest.MapFS{
		page:      {Data: []byte("# The `max_rate`, again\n```\n# comment\n```\n[1](#the-max_rate-again) [2](#comment) [3](../main.go) [4](b) [5](https://example.com)")},
		"main.go": {Data: []byte("// See " + page + " and " + page + "#other.")},
	}
	expected := []string{page + " -> " + page + "#comment", page + " -> docs/b", "main.go -> " + page + "#other"}
	require.Equal(t, expected, listBrokenLinks(t, repository))
}
