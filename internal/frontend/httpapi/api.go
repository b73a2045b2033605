// Package httpapi serves keys over HTTP from a service.Service.
//
// Invariants, each with the test that checks it:
//
//   - A shared cache that honors or ignores Age stops serving a reply before its budget ends, and
//     stores no degraded reply or refusal (TestCacheLifetimeStaysInsideBudget, TestDegradedReadIsLabeled).
//   - A floor is part of the URL, so a cache cannot answer below it, and a misspelled one is an error
//     (TestReadParameters).
//   - An expired reply is not sent (TestClientThatDoesNotReadIsDropped).
//   - A request that a web page made cannot write (TestBrowserCannotWrite).
package httpapi

import (
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
)

// api holds what the key routes need.
type api struct {
	env         *environment.Environment
	service     *service.Service
	keyCounters *service.KeyCounters
}
