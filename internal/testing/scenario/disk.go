package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/betterfield/freshpath/internal/control/localcluster"
)

const (
	// minDataFileBytes separates data from the small files that identify a node or a generation.
	minDataFileBytes = 4 << 10
	tornBytes        = 7
	flipsPerFile     = 8
)

type dataFile struct {
	fs.FileInfo
	path string
}

// listFiles returns the regular files under directory. It skips those that a running node deletes.
func listFiles(directory string) (files []dataFile) {
	_ = filepath.Walk(directory, func(path string, information fs.FileInfo, err error) error {
		if err == nil && information.Mode().IsRegular() {
			files = append(files, dataFile{information, path})
		}
		return nil
	})
	return files
}

// listDataFiles returns the large files, or for a node without any, all that are not empty.
func listDataFiles(directory string) []dataFile {
	files := slices.DeleteFunc(listFiles(directory), func(file dataFile) bool { return file.Size() == 0 })
	if large := slices.DeleteFunc(slices.Clone(files), func(file dataFile) bool { return file.Size() < minDataFileBytes }); len(large) > 0 {
		return large
	}
	return files
}

// editContent replaces the part of a file that precedes its preallocated zeros.
func editContent(file dataFile, edit func(content []byte) []byte) error {
	content, err := os.ReadFile(file.path)
	if err != nil {
		return err
	}
	if used := bytes.TrimRight(content, "\x00"); len(used) > 0 {
		return os.WriteFile(file.path, edit(used), file.Mode())
	}
	return nil
}

// tearLastRecords cuts the end off the newest file of each directory that has a log.
func tearLastRecords(directory string) (tornCount int, err error) {
	newest := map[string]dataFile{}
	for _, file := range listFiles(directory) {
		parent := filepath.Dir(file.path)
		if previous, isListed := newest[parent]; file.Size() >= minDataFileBytes && filepath.Ext(file.path) != ".sst" && filepath.Base(parent) != "rows" &&
			(!isListed || file.ModTime().After(previous.ModTime())) {
			newest[parent] = file
		}
	}
	for _, file := range newest {
		err = errors.Join(err, editContent(file, func(content []byte) []byte { return content[:max(0, len(content)-tornBytes)] }))
	}
	return len(newest), err
}

// corruptFiles flips bits at random offsets of every data file.
func corruptFiles(directory string, random *rand.Rand) (corruptedCount int, err error) {
	files := listDataFiles(directory)
	for _, file := range files {
		err = errors.Join(err, flipBits(file, random))
	}
	return len(files), err
}

func flipBits(file dataFile, random *rand.Rand) error {
	opened, err := os.OpenFile(file.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	for range flipsPerFile {
		offset, content := random.Int64N(file.Size()), []byte{0}
		_, readErr := opened.ReadAt(content, offset)
		content[0] ^= 1 << random.IntN(8)
		_, writeErr := opened.WriteAt(content, offset)
		err = errors.Join(err, readErr, writeErr)
	}
	return errors.Join(err, opened.Close())
}

func (r *run) getCopyPath(n localcluster.ManifestNode) string { return r.getPath(n.Name + ".copy") }

// copyDisk pauses the node for as long as the copy takes, as a snapshot of its volume would.
func (r *run) copyDisk(n localcluster.ManifestNode) {
	r.apply(localcluster.ActionPause, n.Name)
	r.require(errors.Join(os.RemoveAll(r.getCopyPath(n)), os.CopyFS(r.getCopyPath(n), os.DirFS(n.DataDirectory))))
	r.apply(localcluster.ActionResume, n.Name)
}

// restartWith kills the node, calls change, which describes what it did to the disk, and starts the node.
func (r *run) restartWith(n localcluster.ManifestNode, change func() (description string, err error)) {
	r.apply(localcluster.ActionKill, n.Name)
	if r.ctx.Err() != nil {
		return
	}
	description, err := change()
	r.require(err)
	r.printEvent("%s: %s", n.Name, description)
	r.apply(localcluster.ActionRestart, n.Name)
}

func (r *run) restartWithOldCopy(n localcluster.ManifestNode, isRebooted bool) {
	r.restartWith(n, func() (string, error) {
		err := errors.Join(os.RemoveAll(n.DataDirectory), os.Rename(r.getCopyPath(n), n.DataDirectory))
		if isRebooted {
			return "old copy restored, after a reboot", errors.Join(err, removeVolatileState(n))
		}
		return "old copy restored", err
	})
}

// restartWithTornRecord is a power loss, so it also discards the volatile state.
func (r *run) restartWithTornRecord(n localcluster.ManifestNode) {
	r.restartWith(n, func() (string, error) {
		tornCount, err := tearLastRecords(n.DataDirectory)
		return fmt.Sprintf("last record of %d files torn", tornCount), errors.Join(err, removeVolatileState(n))
	})
}

// restartWithCorruption lets the node exit with an error, until it is wiped.
func (r *run) restartWithCorruption(n localcluster.ManifestNode) {
	r.exits.allowError(n.Name, true)
	r.restartWith(n, func() (string, error) {
		corruptedCount, err := corruptFiles(n.DataDirectory, r.random)
		return fmt.Sprintf("%d bits flipped in each of %d files", flipsPerFile, corruptedCount), err
	})
}

func (r *run) restartWiped(n localcluster.ManifestNode) {
	r.inject(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: n.Name, Wipe: true})
	r.exits.allowError(n.Name, false)
}

// fillDisk lets the node exit with an error, until freeDisk.
func (r *run) fillDisk(n localcluster.ManifestNode) {
	r.exits.allowError(n.Name, true)
	r.apply(localcluster.ActionFullDisk, n.Name)
}

// freeDisk restarts the node only if it has exited. One that kept running must recover by itself.
func (r *run) freeDisk(n localcluster.ManifestNode) {
	r.inject(localcluster.Action{Kind: localcluster.ActionFullDisk, Nodes: n.Name, End: true})
	r.sleep(exitDelay)
	r.restartExited()
	r.exits.allowError(n.Name, false)
}
