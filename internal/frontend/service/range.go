package service

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
	"github.com/betterfield/freshpath/internal/security"
)

// PageRequest is a checked paging.Query.
type PageRequest struct {
	// Range must become that of the Read's batch.
	Range lookup.Range
	// StoredPrefix aliases the buffer of ResolvePage.
	StoredPrefix []byte
	floor        freshness.CommitIndex
	table        *tableEntry
}

func (s *Service) describePages(table *tableEntry) paging.Table {
	described := paging.Table{ClusterID: s.Env.Endpoint.GetClusterID()}
	if view := table.definition.View; view != nil {
		described.Definition, described.IsOrdered = view.Fingerprint, view.IsOrdered()
	}
	return described
}

// ResolvePage fails if query is invalid or principal may not read it. It overwrites buffer.
func (s *Service) ResolvePage(
	catalog *Catalog, principal *security.Principal, query *paging.Query, floors *Floors, buffer []byte,
) (request PageRequest, err error) {
	if request.table, err = catalog.findReadTable(query.Prefix); err != nil {
		return request, err
	}
	if err := principal.CheckRead(request.table.definition); err != nil {
		return request, err
	}
	described := s.describePages(request.table)
	request.StoredPrefix = described.AppendStoredPrefix(buffer[:0], query.Prefix)
	if err := request.table.definition.CheckPrefix(request.StoredPrefix); err != nil {
		return request, err
	}
	request.Range, request.floor, err = described.ResolveQuery(query, request.StoredPrefix)
	request.floor = max(request.floor, floors.getFloor(request.table.route.Path))
	return request, err
}

// AddPage adds the item of request, which is resolved under r.Catalog, as a request of its own.
func (r *Read) AddPage(request *PageRequest) {
	start := len(r.prefixes)
	r.prefixes = append(r.prefixes, request.StoredPrefix...)
	r.Batch.Range = request.Range
	r.Batch.AddKey(r.prefixes[start:len(r.prefixes):len(r.prefixes)], request.floor)
	r.Batch.Items[len(r.Batch.Items)-1].DefinitionID = request.table.definitionID
	r.Batch.EndRequest()
	r.Routes, r.pageTables = append(r.Routes, request.table.route), append(r.pageTables, request.table)
}

// DescribePage returns what turns the page at itemIndex into keys and a cursor.
func (s *Service) DescribePage(read *Read, itemIndex int) paging.Table {
	return s.describePages(read.pageTables[itemIndex])
}

// rebindPage makes table that of the page at itemIndex, unless ResolvePage would reject the page's query under it.
func (r *Read) rebindPage(itemIndex int, table *tableEntry) error {
	if err := table.definition.CheckPrefix(r.Batch.Items[itemIndex].Key); err != nil {
		return err
	}
	if r.Batch.Range.HasStart && table.definitionID != r.pageTables[itemIndex].definitionID {
		return paging.ErrInvalidCursor
	}
	r.pageTables[itemIndex] = table
	return nil
}
