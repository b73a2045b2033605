// Package upgrade tests a rolling upgrade, its rollback and its finalization between two executables, under load.
package upgrade
