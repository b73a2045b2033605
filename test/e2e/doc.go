// Package e2e tests the freshpath binary as users run it: real processes, sockets and disks, reached
// only through the public interfaces.
package e2e
