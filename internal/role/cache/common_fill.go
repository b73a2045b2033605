package cache

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// needsCommonFill reports whether the keys, which have no common as-of, may get one from an upstream that is behind the
// window: one of them has such an answer, which floor and the policy allow. It requires the store's lock.
func (t *tableRead) needsCommonFill(floor freshness.CommitIndex) (isNeeded bool) {
	if t.hasCommonFill || t.isRange || t.parent.batch.IsPinned {
		return false
	}
	for i := range t.tasks {
		task := &t.tasks[i]
		if item := task.item; item.State == lookup.StatePending {
			return false
		} else if t.isBeforeWindow(item) && item.ValidThrough >= floor {
			// A stale answer first gets its fill with a floor.
			isNeeded = isNeeded || t.isOnTarget(item.Moment) || task.isExhausted && item.Moment.ComputeAge(t.now) <= t.limits.MaxStale
		}
	}
	return isNeeded
}

func (t *tableRead) isBeforeWindow(item *lookup.Item) bool {
	return item.State == lookup.StateAnswered && !t.route.dataset.rows.CanPatch(item.ValidThrough)
}

// fillAtCommonIndex reads all keys in one call, and takes the answers unpatched if they have a common as-of. It blocks,
// and t must not be used afterwards.
func (t *tableRead) fillAtCommonIndex() {
	d, batch, valueBytes := t.route.dataset, &lookup.Batch{}, 0
	var tasks []*keyTask
	for i := range t.tasks {
		if task := &t.tasks[i]; task.item.State != lookup.StateRefused {
			tasks, valueBytes = append(tasks, task), valueBytes+len(task.item.Value)
			batch.AddKey(task.item.Key, task.item.Floor)
		}
	}
	t.fetchBatch(batch, valueBytes)
	d.store.Lock()
	common, isAnswered := lookup.NewIntersection(), true
	for i := range batch.Items {
		common.AddInterval(&batch.Items[i])
		isAnswered = isAnswered && batch.Items[i].State == lookup.StateAnswered
	}
	for i := 0; i < len(tasks) && isAnswered && !common.IsEmpty() && tasks[i].item.State != lookup.StateRefused; i++ {
		task, answer := tasks[i], &batch.Items[i].Answer
		d.rows.RecordBlockedViews(answer)
		d.stampUncoveredFill(answer)
		// The value stays, because acceptAnswer reserves only the difference.
		task.item.Answer, task.isExhausted = lookup.Answer{Value: task.item.Value}, true
		task.acceptAnswer(answer, nil, false)
	}
	t.hasCommonFill = true
	d.store.Unlock()
	t.resumeRead()
}
