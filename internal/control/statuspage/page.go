// Package statuspage serves a diagnosis.Fleet as an HTML page that refreshes itself.
//
// Invariants:
//   - The page loads nothing from other hosts, and names and reasons stay text (TestPageEscapesText).
//   - Nothing of a request reaches the survey, and viewers share one survey (TestViewersShareOneSurvey).
//   - A page that its node no longer updates says so within seconds (TestStatusPageInBrowser, in test/e2e).
package statuspage

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	minRefreshInterval = 2 * time.Second
	// refreshIntervalPerNode bounds the status requests of a large fleet to 100 a second.
	refreshIntervalPerNode = 10 * time.Millisecond
)

//go:embed page.html
var pageSource string

//go:embed page.js
var pageScript []byte

var contentSecurityPolicy = fmt.Sprintf(
	"default-src 'none'; script-src 'sha256-%s'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
	base64.StdEncoding.EncodeToString(new(sha256.Sum256(pageScript))[:]))

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"isKnown": func(age diagnosis.Age) bool { return age != diagnosis.UnknownAge },
	// A bar past the budget is scaled to fit, so that it still shows every layer.
	"computeBarPercent": func(state diagnosis.PathState, hop diagnosis.Hop) float64 {
		return state.ComputeBudgetPercent(hop.AddedAge) / max(1, state.ComputeBudgetPercent(state.Age)/100)
	},
}).Parse(pageSource))

type pageData struct {
	*diagnosis.Fleet
	NodeName       string
	RefreshSeconds int
	Roles          []topology.Role
	Script         template.JS
}

type handler struct {
	nodeName    string
	surveyFleet func() *diagnosis.Fleet

	mutex     sync.Mutex
	content   []byte
	expiresAt time.Time
}

// NewHandler returns the page of the node called nodeName. It calls surveyFleet only while it has viewers.
func NewHandler(nodeName string, surveyFleet func() *diagnosis.Fleet) http.Handler {
	return &handler{nodeName: nodeName, surveyFleet: surveyFleet}
}

func (h *handler) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Cache-Control", "no-store")
	content, err := h.renderPage()
	if err != nil {
		http.Error(response, "render the status page: "+err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "text/html; charset=utf-8")
	response.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	response.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = response.Write(content)
}

func (h *handler) renderPage() ([]byte, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Now().Before(h.expiresAt) {
		return h.content, nil
	}
	fleet := h.surveyFleet()
	refreshInterval := max(minRefreshInterval, time.Duration(len(fleet.Nodes))*refreshIntervalPerNode).Truncate(time.Second)
	var content bytes.Buffer
	if err := pageTemplate.Execute(&content, pageData{
		Fleet: fleet, NodeName: h.nodeName, RefreshSeconds: int(refreshInterval.Seconds()),
		Roles: diagnosis.Roles, Script: template.JS(pageScript),
	}); err != nil {
		return nil, err
	}
	h.content, h.expiresAt = content.Bytes(), time.Now().Add(refreshInterval)
	return h.content, nil
}
