package manual

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const journalIndexPath = "journal/README.md"

// listUnindexedEntries returns the files and directories at the top of the journal that its index does not link to.
func listUnindexedEntries(t *testing.T, repository fs.FS) []string {
	index, err := fs.ReadFile(repository, journalIndexPath)
	require.NoError(t, err)
	targets := listTargets(journalIndexPath, string(index))
	entries, err := fs.Glob(repository, path.Join(path.Dir(journalIndexPath), "*"))
	require.NoError(t, err)
	return slices.DeleteFunc(entries, func(entry string) bool {
		return entry == journalIndexPath || slices.Contains(targets, entry)
	})
}

func TestJournalIsIndexed(t *testing.T) {
	require.Empty(t, listUnindexedEntries(t, os.DirFS(*rootDirectory)), "add a line for each to %s", journalIndexPath)
}

func TestUnindexedEntriesAreFound(t *testing.T) {
	unindexedPath := path.Join("journal", "b.md")
	repository := fstest.MapFS{
		journalIndexPath:                     {Data: []byte("- [a](a.md): indexed\n- [bugs](bugs): indexed\n- b.md")},
		path.Join("journal", "a.md"):         {},
		path.Join("journal", "bugs", "c.md"): {},
		unindexedPath:                        {},
	}
	require.Equal(t, []string{unindexedPath}, listUnindexedEntries(t, repository))
}
