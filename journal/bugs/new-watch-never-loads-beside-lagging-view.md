# A new watch never loaded beside a view that lagged by 2 s

- **Found by:** a model tester.
- **How it showed:** no state in 40 s, while every read of the view was fresh.
- **Cause:** every read of a load had the position of the fastest feed as its floor. The read of the view timed out, and the next load took a new floor.
- **Fix:** each dataset is read from its own position, and a load keeps its subscription and its floors after `floor_not_reached` or a deadline.
- **Test:** `TestWatchStaysFreshBesideLaggingView` in `internal/role/cache`.
- **Cost:** none known. If the rows have changed within the lag, the first state still waits until the view has reached those changes.
