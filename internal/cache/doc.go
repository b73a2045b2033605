// Package cache is the cache role: it answers reads from memory, within each path's budget.
package cache
