package httpapi

import (
	"net/http"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// recordRead adds read, whose reply is labeled at now, to the histograms and the slow log.
func (a *api) recordRead(c *connection, read *service.Read, now clock.Time) {
	conditions, latency := read.GetReplyConditions(now), max(0, now.Sub(c.socket.GetLastSegmentTime()))
	recorder := a.service.BeginRecording(conditions)
	recorder.AddRequest(read.Batch.Items, latency)
	a.service.EndRecording(recorder)
	if a.service.SlowLog.AcceptsRead(latency, now) {
		a.service.SlowLog.AddRead(conditions, service.Caller{
			Command: c.describeRead(&read.Batch), ClientAddress: c.socket.RemoteAddr().String(),
			ClientName: c.principal.GetName(),
		}, read.Batch.Items, latency)
	}
}

func (c *connection) describeRead(batch *lookup.Batch) string {
	route := keysPrefix
	if batch.Range.IsSet() {
		route = rangesPrefix
	} else if c.request.Header.IsPost() {
		route = readRoute
	}
	return string(c.request.Header.Method()) + " " + route
}

// serveSlowLog replies with the entries of log. security.Guard.WrapHandler has required admin access.
func serveSlowLog(response http.ResponseWriter, log *service.SlowLog) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.Header().Set("Cache-Control", "no-store")
	_, _ = response.Write(encodeJSON(struct {
		ThresholdMicroseconds int64               `json:"threshold_us"`
		Reads                 []*service.SlowRead `json:"reads"`
	}{log.GetThreshold().Microseconds(), log.ListReads()}))
}

// withSlowLog adds GET /v1/slowlog to routes, from EnableKeyRoutes on.
func (s *Server) withSlowLog(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if a := s.keyRoutes.Load(); a != nil && request.Method == http.MethodGet && request.URL.Path == "/v1/slowlog" {
			serveSlowLog(response, &a.service.SlowLog)
		} else {
			routes.ServeHTTP(response, request)
		}
	})
}
