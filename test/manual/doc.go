// Package manual tests the references in the documentation, and those to it.
package manual
