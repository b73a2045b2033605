// Package statuspage serves a diagnosis.Fleet as an HTML page that refreshes itself.
//
// Invariants:
//   - The page has no script and loads nothing, and names and reasons stay text (TestPageEscapesText).
//   - Nothing of a request reaches the survey, and viewers share one survey (TestViewersShareOneSurvey).
package statuspage

import (
	"bytes"
	_ "embed"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
)

const (
	minRefreshInterval = 2 * time.Second
	// refreshIntervalPerNode bounds the status requests of a large fleet to 200 a second.
	refreshIntervalPerNode = 10 * time.Millisecond
	contentSecurityPolicy  = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"isKnown":      func(age diagnosis.Age) bool { return age != diagnosis.UnknownAge },
	"convertToMiB": func(byteCount float64) float64 { return byteCount / (1 << 20) },
}).Parse(pageSource))

type pageData struct {
	*diagnosis.Fleet
	NodeName           string
	SurveyedAt         time.Time
	RefreshSeconds     int
	MaxBypassBandwidth float64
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
		Fleet: fleet, NodeName: h.nodeName, SurveyedAt: time.Now().UTC(), RefreshSeconds: int(refreshInterval.Seconds()),
		MaxBypassBandwidth: float64(fleet.Config.Escalation.MaxBypassBandwidth),
	}); err != nil {
		return nil, err
	}
	h.content, h.expiresAt = content.Bytes(), time.Now().Add(refreshInterval)
	return h.content, nil
}
