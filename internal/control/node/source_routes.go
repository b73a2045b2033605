package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/source/embedded"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// The routes of the operator's statements to a source member. Each needs admin access, and returns the Status.
const (
	InitRoute        = "/v1/source/init"
	ResumeRoute      = "/v1/source/resume"
	standaloneRoute  = "/v1/source/standalone"
	lostMembersRoute = "/v1/source/lost-members/"
)

const maxInitRequestBytes = 2 * keyspace.MaxValueBytes

// InitRequest is the body of a POST to InitRoute.
type InitRequest struct {
	// IsStandalone makes a source of one or two members that never needs ResumeSource, and takes no further member.
	IsStandalone bool `json:"is_standalone"`
	// SystemRows are written by the cluster's first entry, so no node sees the cluster without them.
	SystemRows []commit.Write `json:"system_rows,omitempty"`
}

// registerSourceRoutes takes a nil database on PostgreSQL.
func (n *node) registerSourceRoutes(routes *http.ServeMux, database *embedded.Database) {
	registerRoute := func(pattern string, call func(*http.Request) error) {
		routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if database == nil {
				writeText(response, http.StatusConflict, ErrNotEmbedded.Error())
			} else if err := call(request); errors.Is(err, recovery.ErrNotAwaited) || errors.Is(err, consensus.ErrNotLeader) {
				writeText(response, http.StatusPreconditionFailed, err.Error())
			} else if err != nil {
				writeText(response, http.StatusConflict, err.Error())
			} else {
				writeJSON(response, n.getStatus())
			}
		})
	}
	registerRoute("POST "+InitRoute, func(request *http.Request) error {
		var body InitRequest
		decoder := json.NewDecoder(io.LimitReader(request.Body, maxInitRequestBytes))
		decoder.DisallowUnknownFields() // A cluster that has started without an option cannot take it later.
		if err := decoder.Decode(&body); err != nil {
			return fmt.Errorf("decode the request: %w", err)
		}
		return database.Initialize(body.IsStandalone, body.SystemRows)
	})
	registerRoute("POST "+ResumeRoute, func(*http.Request) error { return database.Resume() })
	registerRoute("PUT "+standaloneRoute, func(*http.Request) error { return database.MakeStandalone() })
	registerRoute("PUT "+lostMembersRoute+"{name}", func(request *http.Request) error {
		return database.DeclareLost(request.PathValue("name"))
	})
}
