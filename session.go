package freshpath

import "github.com/betterfield/freshpath/internal/client"

// Session is one user's view of the cluster: on each path its reads never go backwards, and they see
// its own commits. It is cheap, needs no closing, and is safe for concurrent use; calls that overlap
// in time are not ordered.
type Session struct {
	client *Client
	floors client.Floors
}

// NewSession returns a session that has seen nothing.
func (c *Client) NewSession() *Session {
	return &Session{client: c, floors: client.Floors{Router: c.router}}
}

// ResumeSession returns the session of a token from Session.EncodeToken, which any Client of the same
// cluster may have issued. An empty token is a new session.
func (c *Client) ResumeSession(token string) (*Session, error) {
	session := c.NewSession()
	if err := session.floors.MergeToken(token); err != nil {
		return nil, err
	}
	return session, nil
}

// EncodeToken returns the session's floors and the cluster ID as text that is valid in a header or a URL.
// It is not signed, so it is for services that trust each other. Client.WrapHandler is for browsers.
func (s *Session) EncodeToken() string { return s.floors.EncodeToken() }

// Reset makes s a new session, as RefusalInvalidFloor requires. Client.WrapHandler then expires its cookies.
func (s *Session) Reset() { s.floors.Reset() }

// GetFloor returns the lowest as-of that the session accepts on path.
func (s *Session) GetFloor(path string) uint64 { return s.floors.GetFloor(path) }

// RaiseFloor makes later reads reflect a write to the tables of path at index, such as another writer's commit
// or the floor of a SQL commit. That includes views over those tables, on any path. An unknown path is ErrInvalid.
func (s *Session) RaiseFloor(path string, index uint64) error {
	return s.floors.CoverPathWrite(path, index)
}
