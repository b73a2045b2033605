package descriptors

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

type countedSocket struct {
	openCount *int
	isClosed  bool
}

func (s *countedSocket) Close() error {
	if !s.isClosed {
		s.isClosed = true
		*s.openCount--
	}
	return nil
}

func TestSharesFitTheLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(256, 1<<21).Draw(t, "limit")
		b := computeBudget(limit, rapid.Bool().Draw(t, "servesClients"))
		connectionCount := b.NodeConnections + b.HTTPConnections + b.ClientConnections
		require.LessOrEqual(t, 2*b.TableFiles+connectionCount+connectionCount/refusalDivisor, limit)
		require.Positive(t, min(b.TableFiles, b.NodeConnections, b.HTTPConnections))
	})
}

func TestDocumentedLimitGivesEveryPortItsMaximum(t *testing.T) {
	b := computeBudget(131_072, true)
	require.Equal(t, []int{maxClientConnections, maxHTTPConnections, maxNodeConnections},
		[]int{b.ClientConnections, b.HTTPConnections, b.NodeConnections})
}

func TestLimitBoundsOpenSocketsAndKeepsAuthenticatedOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxCount = 3
		limit, openCount := NewConnectionLimit(maxCount), 0
		var authenticated []*Slot
		admitSocket := func() *Slot {
			openCount++
			slot := GetSlot(limit.AdmitSocket(t.Context(), &countedSocket{openCount: &openCount}))
			require.Equal(t, len(authenticated) == maxCount, slot.IsRefused)
			require.LessOrEqual(t, openCount, maxCount+1)
			return slot
		}
		t.Repeat(map[string]func(*rapid.T){
			"connect": func(*rapid.T) { admitSocket() },
			"authenticate": func(*rapid.T) {
				if slot := admitSocket(); !slot.IsRefused {
					slot.MarkAuthenticated()
					authenticated = append(authenticated, slot)
				}
			},
			"disconnect": func(t *rapid.T) {
				if len(authenticated) > 0 {
					require.False(t, authenticated[0].socket.(*countedSocket).isClosed)
					require.NoError(t, authenticated[0].socket.Close())
					authenticated[0].Release()
					authenticated = authenticated[1:]
				}
			},
		})
	})
}
