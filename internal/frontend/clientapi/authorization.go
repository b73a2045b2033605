package clientapi

import (
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
)

// authorizingReader marks the keys that principal may not read as invalid, so a cache skips them. It
// binds the others to the definition that it has checked.
type authorizingReader struct {
	lookup.Reader
	principal *security.Principal
	config    *watch.Value[*config.Config]
}

// authorizingAsyncReader keeps the lookup.AsyncReader of a reader.
type authorizingAsyncReader struct {
	lookup.AsyncReader
	reader authorizingReader
}

func (f *authorizingAsyncReader) ReadResident(batch *lookup.Batch) (isComplete bool) {
	return f.reader.ReadResident(batch)
}

// restrictReader returns reader for the keys that principal may read.
func restrictReader(reader lookup.Reader, principal *security.Principal, configuration *watch.Value[*config.Config]) lookup.Reader {
	if principal == nil {
		return reader
	}
	restricted := authorizingReader{Reader: reader, principal: principal, config: configuration}
	if asyncReader, isAsync := reader.(lookup.AsyncReader); isAsync {
		return &authorizingAsyncReader{AsyncReader: asyncReader, reader: restricted}
	}
	return &restricted
}

func (r *authorizingReader) ReadResident(batch *lookup.Batch) (isComplete bool) {
	cfg := r.config.Load()
	var allowed *config.Table
	var allowedID lookup.DefinitionID
	for i := range batch.Items {
		item := &batch.Items[i]
		table, err := cfg.ResolveKey(item.Key)
		var code lookup.Code
		if err == nil && table != allowed {
			if code, err = lookup.CodeUnauthorized, r.principal.CheckRead(table); err == nil {
				allowed, allowedID = table, table.ComputeDefinitionID()
			}
		}
		if err == nil {
			item.BindDefinition(allowedID)
		} else {
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Code: code, Reason: err.Error()}
		}
	}
	return r.Reader.ReadResident(batch)
}
