package freshpath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/transport/wire"
)

func FuzzResumeSession(f *testing.F) {
	client := &Client{endpoint: &wire.Endpoint{}}
	seed := client.NewSession()
	seed.raiseFloor("prices", 42)
	f.Add(seed.EncodeToken())
	f.Fuzz(func(t *testing.T, token string) {
		if session, err := client.ResumeSession(token); err == nil {
			resumed, err := client.ResumeSession(session.EncodeToken())
			require.NoError(t, err)
			require.Equal(t, session.floors, resumed.floors)
		}
	})
}
