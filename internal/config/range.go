package config

import (
	"bytes"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// IsOrdered reports whether t is a view with order_by.
func (t *Table) IsOrdered() bool { return t.View != nil && t.View.IsOrdered() }

// CheckPrefix returns an error that wraps ErrInvalidKey unless the stored keys of t with prefix can be read as a range.
func (t *Table) CheckPrefix(prefix []byte) error {
	switch {
	case t.View != nil && !t.View.IsOrdered():
		return fmt.Errorf("%w: view=%s has no order_by, so its rows are read by key; "+
			"read a range of a base table, or of a view with order_by", ErrInvalidKey, t.Name)
	case keyspace.GetPartitionPrefix(prefix) == nil:
		return fmt.Errorf("%w: prefix=%.80q lacks a whole hash tag, as in \"%s:{tag}:\"", ErrInvalidKey, prefix, t.Name)
	case t.IsOrdered() && t.hasMappedKeys:
		return t.CheckKey(bytes.TrimSuffix(keyspace.AppendPrintableKey(nil, prefix), []byte("|")))
	}
	if standIn := t.FindStandInPrefix(prefix); standIn != nil && keyspace.GetPartitionPrefix(standIn) == nil {
		maxLength, _ := keyformat.ComputeStandInLengths(t.keyLiterals)
		return fmt.Errorf("%w: prefix=%.80q has a column above the limit of %d bytes before the end of its hash tag",
			ErrInvalidKey, prefix, maxLength)
	}
	return t.CheckKeyStart(prefix)
}

// FindStandInPrefix is keyformat.FindStandInPrefix for a SQL table, and nil for any other.
func (t *Table) FindStandInPrefix(prefix []byte) []byte {
	if t.keyLiterals == nil {
		return nil
	}
	return keyformat.FindStandInPrefix(t.keyLiterals, prefix)
}

// CheckKeyStart is CheckKey for every key that starts with prefix.
func (t *Table) CheckKeyStart(prefix []byte) error {
	if !t.hasMappedKeys || t.Schema == nil {
		return nil
	}
	if err := t.Schema.CheckPrefix(prefix); err != nil {
		return fmt.Errorf("%w: no mapping produces a key with prefix=%.80q: %w", ErrInvalidKey, prefix, err)
	}
	return nil
}

// CheckKeyRead returns an error that wraps ErrInvalidKey if t has no rows that a key selects.
func (t *Table) CheckKeyRead() error {
	if t.IsOrdered() {
		return fmt.Errorf("%w: view=%s has order_by, so a key names a group of rows; read it as a range, as with FRANGE",
			ErrInvalidKey, t.Name)
	}
	return nil
}
