package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/vectors"
)

func newVectorRouter(t *testing.T) (*Router, vectors.File) {
	file := vectors.LoadFile(t, "../..")
	router, tablePaths := newOfflineRouter(t, file.Description.ClusterID, ""), map[string]string{}
	for name, table := range file.Description.Tables {
		tablePaths[name] = table.Path
	}
	setTablePaths(router, file.Description.FloorNames.PathsVersion, tablePaths)
	require.Equal(t, file.Description.FloorNames, router.routes.Load().floorNames, "cookies hold these codes")
	return router, file
}

func requireVectorFloors(t *testing.T, name string, expected map[string]string, floors *Floors) {
	for path, floor := range expected {
		require.Equal(t, floor, fmt.Sprint(floors.GetFloor(path)), "%s: path=%s", name, path)
	}
}

func TestTokenVectors(t *testing.T) {
	router, file := newVectorRouter(t)
	for _, vector := range file.Tokens {
		floors := &Floors{Router: router}
		expected := map[string]error{"invalid": ErrInvalid, "foreign": ErrForeignSession}[vector.Error]
		require.ErrorIs(t, floors.MergeToken(vector.Token), expected, vector.Name)
		if expected == nil {
			requireVectorFloors(t, vector.Name, vector.Floors, floors)
			require.Equal(t, vector.Encoded, floors.EncodeToken(), vector.Name)
		}
	}
}

func TestCookieVectors(t *testing.T) {
	router, file := newVectorRouter(t)
	for _, vector := range file.Cookies {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Cookie", strings.Join(vector.Received, "; "))
		serveFloors(router, vector.Secrets, recorder, request, func(_ http.ResponseWriter, floors *Floors) {
			requireVectorFloors(t, vector.Name, vector.Floors, floors)
		})
		actual := []string{}
		for _, header := range recorder.Header().Values("Set-Cookie") {
			cookie, _, _ := strings.Cut(header, ";")
			actual = append(actual, cookie)
		}
		require.Equal(t, vector.Set, actual, vector.Name)
	}
}
