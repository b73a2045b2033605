// Package client holds the parts of the Go client that are not its API: the Router of keys to caches, the Committer
// with its retries, a session's Floors with their token and cookie, and the LocalCache.
package client
