// Package verify tests `freshpath verify` against real processes of the embedded source.
package verify
