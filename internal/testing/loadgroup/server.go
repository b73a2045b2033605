package loadgroup

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
)

// artifactName is the last element of an artifact's URL.
type artifactName string

// The artifacts in the order of their publication. Those without content are barriers.
const (
	artifactJoined   artifactName = "joined"
	artifactLoaded   artifactName = "loaded"
	artifactReady    artifactName = "ready"
	artifactTimeline artifactName = "timeline"
	artifactStopped  artifactName = "stopped"
	artifactWrites   artifactName = "writes"
	artifactCommits  artifactName = "commits"
	artifactReport   artifactName = "report"
	artifactFinished artifactName = "finished"
)

var artifactNames = []artifactName{
	artifactJoined, artifactLoaded, artifactReady, artifactTimeline, artifactStopped, artifactWrites, artifactCommits, artifactReport, artifactFinished,
}

const (
	// pathPrefix holds the protocol's version.
	pathPrefix = "/v1/generator/"
	// Every reply has these headers: a digest of the run's settings with the generator's index, an ID of
	// its process, and its history's time in nanoseconds.
	settingsHeader = "Freshpath-Settings"
	instanceHeader = "Freshpath-Instance"
	clockHeader    = "Freshpath-Clock"
)

type artifact struct {
	// published is closed once content is set.
	published chan struct{}
	content   []byte
}

func (m *Member) publish(name artifactName, content []byte) {
	m.artifacts[name].content = content
	close(m.artifacts[name].published)
}

// listen requires a certificate of the cluster's authority from every client, if this process has one.
func listen(address string, clientConfig *tls.Config) (net.Listener, error) {
	if clientConfig == nil {
		if err := node.CheckLoopback(address); err != nil {
			return nil, err
		}
		return net.Listen("tcp", address)
	}
	if len(clientConfig.Certificates) == 0 {
		return nil, errors.New("the generators of a secured cluster authenticate each other by certificate: pass --identity-dir in place of a token")
	}
	return tls.Listen("tcp", address, &tls.Config{
		Certificates: clientConfig.Certificates, ClientCAs: clientConfig.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
	})
}

func (m *Member) newServer() *http.Server {
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+pathPrefix+"{artifact}", m.serveArtifact)
	return &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
}

func (m *Member) serveArtifact(response http.ResponseWriter, request *http.Request) {
	requested := m.artifacts[artifactName(request.PathValue("artifact"))]
	if requested == nil {
		http.NotFound(response, request)
		return
	}
	select {
	case <-requested.published:
	case <-m.left:
	case <-request.Context().Done():
		return
	}
	select {
	case <-requested.published:
	default:
		http.Error(response, m.leaveReason, http.StatusGone)
		return
	}
	header := response.Header()
	header.Set(settingsHeader, m.formatSettings(m.options.Share.Index))
	header.Set(instanceHeader, m.instance)
	header.Set(clockHeader, strconv.FormatInt(int64(m.options.Now()), 10))
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(requested.content)))
	_, _ = response.Write(requested.content) // The peer retries a broken transfer.
}
