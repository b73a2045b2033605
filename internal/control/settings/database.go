package settings

import (
	"errors"

	"github.com/betterfield/freshpath/internal/config"
)

// configChecker is a Database with requirements of its own.
type configChecker interface {
	CheckConfig(previous, next *config.Config, isForced bool) error
}

// checkDatabase refuses a new configuration that the source's database cannot serve.
func (a *Authority) checkDatabase(previous, next *Document, isForced bool) error {
	if previous.ConfigVersion == next.ConfigVersion {
		return nil
	}
	before, beforeErr := previous.ParseConfig()
	after, afterErr := next.ParseConfig()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return err
	}
	if (before.Postgres == nil) != (after.Postgres == nil) {
		return errors.New("a cluster cannot change between the embedded source and PostgreSQL; start a new one")
	}
	if checker, ok := a.database.(configChecker); ok {
		return checker.CheckConfig(before, after, isForced)
	}
	return nil
}
