package settings

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/config"
)

// configChecker is a Database with requirements of its own, and with columns.
type configChecker interface {
	// CheckConfig returns next.Typing with the present columns.
	CheckConfig(previous, next *config.Config, isForced bool) (config.Typing, error)
	// UpdateTyping returns recorded, with the present columns if a key or a view of configText depends on a difference.
	UpdateTyping(configText string, recorded config.Typing) config.Typing
}

// transientError is an error of a configChecker that another attempt or another member need not have.
type transientError interface {
	error
	IsTransient() bool
}

// checkDatabase refuses a new configuration that the source's database cannot serve, and records its columns in
// next, the result of change.
func (a *Authority) checkDatabase(previous, next *Document, change *Change) error {
	if previous.ConfigVersion == next.ConfigVersion {
		return nil
	}
	before, beforeErr := previous.ParseConfig()
	after, afterErr := change.parseConfig(next)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	if (before.Postgres == nil) != (after.Postgres == nil) {
		return errors.New("a cluster cannot change between the embedded source and PostgreSQL; start a new one")
	}
	checker, ok := a.database.(configChecker)
	if !ok {
		return nil
	}
	var err error
	next.Typing, err = checker.CheckConfig(before, after, change.IsForced)
	if transient, isMarked := errors.AsType[transientError](err); isMarked && transient.IsTransient() {
		return fmt.Errorf("%w: %w", errRetryable, err)
	}
	return err
}

// recordColumns returns document, or a successor with the present columns if it lacks them or DDL has outdated them.
func (a *Authority) recordColumns(document *Document) *Document {
	checker, hasColumns := a.database.(configChecker)
	if !hasColumns {
		return document
	}
	next := *document
	if next.Typing = checker.UpdateTyping(document.ConfigText, document.Typing); next.Typing.Equals(document.Typing) {
		return document
	}
	if !next.IsProvisional() {
		next.ConfigVersion++
	}
	return &next
}

// MergeRow returns the value of the row with Key with the node's newer parts, or nil unless its configuration is one.
func (s *Store) MergeRow(row []byte) ([]byte, error) {
	own := s.GetDocument()
	stored, err := decompressDocument(bytes.NewReader(row))
	if err != nil || own.ConfigVersion <= stored.ConfigVersion {
		return nil, err
	}
	return stored.mergeNewer(own).compress(), nil
}

// ParseRow returns the configuration in the value of the row with Key.
func (s *Store) ParseRow(row []byte) (*config.Config, error) {
	document, err := decompressDocument(bytes.NewReader(row))
	if err != nil {
		return nil, err
	}
	return document.ParseConfig()
}

// CheckOwnership fails if the node has never had settings, and the value of the row with Key would replace those of
// its files. An external database outlives the cluster that wrote that row.
func (s *Store) CheckOwnership(row []byte) error {
	own := s.GetDocument()
	stored, err := decompressDocument(bytes.NewReader(row))
	if err != nil || !own.IsProvisional() || stored.ConfigText == own.ConfigText && stored.Topology.HasSameNodes(own.Topology) && stored.CredentialsVersion == 0 {
		return err
	}
	return fmt.Errorf("the database holds the settings of an earlier cluster, with %s, which differ from this node's files", stored.GetVersions().Describe())
}
