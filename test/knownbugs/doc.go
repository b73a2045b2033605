// Package knownbugs holds an expected-failure test for each bug in docs/known-issues.md.
//
// testdata/AREA/NAME/run starts the unchanged programs as separate processes. It exits with 1 if the bug
// shows and with 0 if it does not, and --control leaves out its trigger. A script named regression is that of a fixed bug.
// The exit code is 77 if the machine lacks a privilege or a device that the script needs.
package knownbugs
