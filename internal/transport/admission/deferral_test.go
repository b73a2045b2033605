package admission

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// modelServer starts the drain itself. Here each caller defers its next read just as the drain can end.
func TestEachDeferredReadFindsADrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := Controller{level: firstLevel}
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() {
				outcomes := make(chan bool, 1)
				for range 2000 {
					reads := &DeferredReads{ReadCount: 1, Flush: func() {}}
					reads.Finish = func(isAdmitted bool) { outcomes <- isAdmitted }
					controller.DeferReads(reads)
					if !<-outcomes {
						t.Error("a deferred read was refused without an overload")
					}
				}
			})
		}
		callers.Wait()
		synctest.Wait()
		require.False(t, controller.deferred.isDraining)
	})
}
