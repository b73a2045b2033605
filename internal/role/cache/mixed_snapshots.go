package cache

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
)

// getSnapshotLength returns how many adjacent tasks share one as-of: all of them, except under
// negativecontrol.MixedSnapshots, which joins only the inputs of one row.
func (t *tableRead) getSnapshotLength() int {
	switch {
	case !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots):
		return max(1, len(t.tasks))
	case t.parent.batch.InputsOf != "":
		return 1 + len(t.route.View.Joins)
	}
	return 1
}

// getSnapshotTasks returns the tasks that share one as-of with the one at taskIndex.
func (t *tableRead) getSnapshotTasks(taskIndex int) []keyTask {
	length := t.getSnapshotLength()
	start := taskIndex - taskIndex%length
	return t.tasks[start:min(len(t.tasks), start+length)]
}

func (t *tableRead) isSnapshotComplete(tasks []keyTask) bool {
	common, isAnswered := computeIntersection(tasks)
	return isAnswered && t.isOnTarget(common.Moment)
}

// selectOpenTasks returns the tasks that determine the next action: all of them, or under
// negativecontrol.MixedSnapshots those of the first incomplete snapshot.
func (t *tableRead) selectOpenTasks() (tasks []keyTask) {
	if !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) {
		return t.tasks
	}
	for tasks = range slices.Chunk(t.tasks, t.getSnapshotLength()) {
		if !t.isSnapshotComplete(tasks) {
			break
		}
	}
	return tasks
}
