package lookup

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
)

// maxSnapshotRounds bounds the repeated reads of CompleteSnapshots. One suffices unless a cache has lost
// the version that was asked for, or had to escalate.
const maxSnapshotRounds = 3

// Scope says which keys of a Batch are answered at one as-of.
type Scope uint8

// The scopes.
const (
	// ScopeTable joins the keys of each table.
	ScopeTable Scope = iota
	// ScopeBaseTables also joins all base tables.
	ScopeBaseTables
	// ScopeBatch joins every key.
	ScopeBatch
)

// SelectGroup returns the Item.Group of the keys of a table.
func (s Scope) SelectGroup(tableIndex int, isView bool) uint16 {
	if s == ScopeBatch || s == ScopeBaseTables && !isView {
		return 0
	}
	return uint16(tableIndex) + 1
}

// Intersection is that of the validity intervals of the answered items of one group.
type Intersection struct {
	// From is the highest ValidFrom or Floor, and Through the lowest ValidThrough.
	From, Through freshness.CommitIndex
	// HighestAsOf is the lowest index at which every item keeps its Moment.
	HighestAsOf freshness.CommitIndex
	// Moment is that of the group at GetAsOf.
	Moment freshness.Moment
	// youngest is the Moment at HighestAsOf.
	youngest freshness.Moment
	group    uint16
	// hasOtherGroup says that ComputeIntersection has skipped an item.
	hasOtherGroup bool
}

func (i *Item) isAnsweredIn(group uint16) bool { return i.State == StateAnswered && i.Group == group }

// NewIntersection returns that of no items. Pass all items to AddInterval, and then all to AddMoment.
func NewIntersection() Intersection { return Intersection{Through: freshness.MaxCommitIndex} }

// AddInterval narrows n to the interval of item, if that is answered.
func (n *Intersection) AddInterval(item *Item) {
	if item.State == StateAnswered {
		n.From, n.Through = max(n.From, item.ValidFrom, item.Floor), min(n.Through, item.ValidThrough)
		n.HighestAsOf, n.youngest = max(n.HighestAsOf, item.AsOf, n.From), max(n.youngest, item.Moment)
	}
}

// AddMoment takes the Moment of item, which holds for every index from its as-of on, and for no earlier one.
func (n *Intersection) AddMoment(item *Item) {
	if item.State == StateAnswered && item.AsOf <= n.Through {
		n.Moment = max(n.Moment, item.Moment)
	}
}

// ComputeIntersection returns the Intersection of the items of group.
func ComputeIntersection(items []Item, group uint16) Intersection {
	common := NewIntersection()
	for i := range items {
		if items[i].Group == group {
			common.AddInterval(&items[i])
		} else {
			common.hasOtherGroup = true
		}
	}
	common.group = group
	if common.HighestAsOf <= common.Through {
		common.Moment = common.youngest
		return common
	}
	for i := range items {
		if items[i].Group == group {
			common.AddMoment(&items[i])
		}
	}
	return common
}

// IsEmpty reports whether the items have no common as-of.
func (n *Intersection) IsEmpty() bool { return n.From > n.Through }

// GetAsOf returns the common as-of of an Intersection that is not empty.
func (n *Intersection) GetAsOf() freshness.CommitIndex { return min(n.HighestAsOf, n.Through) }

// StampItems gives the items of an Intersection that is not empty their common as-of and Moment.
func (n *Intersection) StampItems(items []Item) {
	asOf := n.GetAsOf()
	for i := range items {
		if item := &items[i]; item.isAnsweredIn(n.group) {
			item.AsOf, item.Moment = asOf, n.Moment
		}
	}
}

// visitIntersections passes the Intersection of each group that has an answered item to visit.
func visitIntersections(items []Item, visit func(Intersection)) {
	visited := make([]uint16, 0, 8)
	for i := range items {
		if item := &items[i]; item.State == StateAnswered && !slices.Contains(visited, item.Group) {
			visited = append(visited, item.Group)
			common := ComputeIntersection(items[i:], item.Group)
			if visit(common); !common.hasOtherGroup {
				return
			}
		}
	}
}

// AlignSnapshots gives each group one as-of where that makes no answer older, and reports whether
// every group has one.
func AlignSnapshots(items []Item) (isAligned bool) {
	if len(items) <= 1 || negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) {
		return true
	}
	isAligned = true
	visitIntersections(items, func(common Intersection) {
		if common.HighestAsOf <= common.Through {
			common.StampItems(items)
		} else {
			isAligned = false
		}
	})
	return isAligned
}

// AlignOrReopen is AlignSnapshots, but makes every answered item pending if it fails.
func AlignOrReopen(items []Item) (isAligned bool) {
	if AlignSnapshots(items) {
		return true
	}
	for i := range items {
		if items[i].State == StateAnswered {
			items[i].Answer = Answer{}
		}
	}
	return false
}

// CompleteSnapshots gives each group of batch one as-of, or refuses it. It passes the keys whose validity
// ends too early to read, pinned to the as-of of the others, and returns how often it did.
func CompleteSnapshots(batch *Batch, nodeClock clock.Clock, read func(pinned *Batch)) (roundCount int) {
	if AlignSnapshots(batch.Items) {
		return 0
	}
	extendAbsences(batch, read)
	for hasAdvanced := true; hasAdvanced && roundCount < maxSnapshotRounds; roundCount++ {
		pinned, itemIndexes := buildPinnedBatch(batch, nodeClock.Now())
		if len(itemIndexes) == 0 {
			break
		}
		read(pinned)
		for position, i := range itemIndexes {
			item, answer := &batch.Items[i], pinned.Items[position].Answer
			if answer.State == StateAnswered || answer.Code == CodeRowFailed || answer.Code == CodeTableUnavailable ||
				answer.Code == CodeOtherDefinition {
				answer.Moment, answer.Limits = max(answer.Moment, item.Moment), answer.Limits.Intersect(item.Limits)
				item.Answer = answer
			} else {
				hasAdvanced = false
			}
		}
	}
	visitIntersections(batch.Items, func(common Intersection) {
		if !common.IsEmpty() {
			common.StampItems(batch.Items)
			return
		}
		reason := fmt.Sprintf("no common as-of: some keys are known through index=%d, and others from index=%d", common.Through, common.From)
		for i := range batch.Items {
			if item := &batch.Items[i]; item.isAnsweredIn(common.group) {
				item.RefuseWithCode(CodeNoSnapshot, reason)
			}
		}
	})
	return roundCount
}

// extendAbsences asks whether the absences that begin after the end of their group's other keys began earlier. An
// upstream dates them by the deletes of other keys, and the cache of those other keys may lag.
func extendAbsences(batch *Batch, read func(pinned *Batch)) {
	pinned := &Batch{RequestHeader: batch.RequestHeader}
	pinned.IsPinned = true
	var absences []*Item
	visitIntersections(batch.Items, func(common Intersection) {
		isLate := func(item Item) bool {
			return item.isAnsweredIn(common.group) && max(item.ValidFrom, item.Floor) > common.Through
		}
		isFixed := func(item Item) bool { return isLate(item) && (item.Found || item.Floor > common.Through) }
		if slices.ContainsFunc(batch.Items, isFixed) {
			return
		}
		for i := range batch.Items {
			if item := &batch.Items[i]; isLate(*item) {
				pinned.AddRepeatedKey(item, common.Through)
				absences = append(absences, item)
			}
		}
	})
	if len(absences) == 0 {
		return
	}
	read(pinned)
	for i, item := range absences {
		answer := &pinned.Items[i].Answer
		if answer.State == StateAnswered && !answer.Found && answer.ValidThrough >= item.ValidFrom {
			item.ValidFrom = min(item.ValidFrom, answer.ValidFrom)
		}
	}
}

// buildPinnedBatch returns the keys that must be read again before their group has one as-of with the best label.
func buildPinnedBatch(batch *Batch, now clock.Time) (pinned *Batch, itemIndexes []int) {
	pinned = &Batch{RequestHeader: batch.RequestHeader}
	pinned.IsPinned = true
	visitIntersections(batch.Items, func(common Intersection) {
		age, lowestAge := common.Moment.ComputeAge(now), common.youngest.ComputeAge(now)
		losesVerification := common.youngest.IsVerified() && !common.Moment.IsVerified()
		if !common.IsEmpty() && !losesVerification && !slices.ContainsFunc(batch.Items, func(item Item) bool {
			return item.isAnsweredIn(common.group) && item.Limits.ClassifyAge(age, batch.Reserve) != item.Limits.ClassifyAge(lowestAge, batch.Reserve)
		}) {
			return
		}
		for i := range batch.Items {
			if item := &batch.Items[i]; item.isAnsweredIn(common.group) && item.ValidThrough < common.HighestAsOf {
				pinned.AddRepeatedKey(item, common.HighestAsOf)
				itemIndexes = append(itemIndexes, i)
			}
		}
	})
	return pinned, itemIndexes
}
