// Package scenario runs the Betterfield mix through a scripted failure on a local cluster of real
// processes, compares what it measured with the targets, and checks the history.
//
// Invariants:
//   - A run fails if a promise is broken, a node exits by itself or the script cannot finish. A missed
//     target is printed and is no failure (TestFiguresAreComparedWithTargets).
//   - When Run returns, none of its processes remains, and no file unless Options.Directory names them
//     or the run failed (TestRandomFaultsKeepPromises).
package scenario
