package verify

import (
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// checkLabel returns nil unless l contradicts path, or minAge, which is a lower bound of the true age. evidence names
// the write that proves minAge.
func checkLabel(l *label, path *config.Path, minAge time.Duration, evidence string) *Violation {
	age, limit := time.Duration(l.AgeMilliseconds)*time.Millisecond, path.Limits.Budget
	if l.Status != freshness.StatusFresh.String() {
		limit = path.Limits.MaxStale
	}
	claim := fmt.Sprintf("a %s answer has age=%v", l.Status, age)
	proof := fmt.Sprintf("it lacks %s, which was committed at least %v earlier",
		evidence, minAge.Round(time.Millisecond))
	switch {
	case minAge > limit:
		return &Violation{Kind: KindBudget, Detail: fmt.Sprintf("%s and limit=%v, but %s", claim, limit, proof)}
	case minAge > age:
		return &Violation{Kind: KindAge, Detail: claim + ", but " + proof}
	case age > limit+time.Millisecond: // Ages are rounded up.
		return &Violation{Kind: KindBudget, Detail: fmt.Sprintf("%s, above limit=%v", claim, limit)}
	}
	return nil
}

func describeRow(value string, isFound bool) string {
	if !isFound {
		return "no row"
	}
	return fmt.Sprintf("value=%.200q", value)
}

// checkRow compares versions only where they are exact: those of a view, and of a row that a PostgreSQL table's status
// resolves, are intervals.
func (s *sample) checkRow(actual *answeredRow, asOf freshness.CommitIndex) *Violation {
	expected := s.findVersion(actual.Key, asOf)
	violation := &Violation{Kind: KindValue, Key: actual.Key}
	switch {
	case s.table.View != nil && s.table.View.CanEscalate && viewlang.IsFailure([]byte(expected.value)):
		// One input can fail a range of a pipeline's rows, whereas a cache computes each of them alone.
		return nil
	case actual.Found != expected.isFound || actual.Found && actual.Value != expected.value:
		violation.Detail = fmt.Sprintf("the answer has %s, but the source has %s",
			describeRow(actual.Value, actual.Found), describeRow(expected.value, expected.isFound))
	case actual.Found && s.table.View == nil && !s.isPostgres && actual.Version != expected.index:
		violation.Detail = fmt.Sprintf("the answer has version=%d, but the source has version=%d",
			actual.Version, expected.index)
	default:
		return nil
	}
	return violation
}

// checkPageKeys requires that the rows of p are in order, and all of the range of prefix from p.afterKey up to the
// last of them.
func (s *sample) checkPageKeys(p *page, prefix string, isReverse bool) *Violation {
	isBefore := func(a, b string) bool { return a != b && a < b != isReverse }
	isInPage := map[string]bool{}
	isInEarlierPage := func(key string) bool { return p.afterKey != "" && !isBefore(p.afterKey, key) }
	for i, row := range p.Rows {
		if isInPage[row.Key] = true; isInEarlierPage(row.Key) || i > 0 && !isBefore(p.Rows[i-1].Key, row.Key) {
			return &Violation{Kind: KindPage, Key: row.Key, Detail: "the row is out of order in its page"}
		}
	}
	for _, key := range s.listRangeKeys(prefix) {
		isAfterPage := p.NextCursor != "" && (len(p.Rows) == 0 || isBefore(p.Rows[len(p.Rows)-1].Key, key))
		if !isInPage[key] && !isInEarlierPage(key) && !isAfterPage && s.findVersion(key, p.AsOf).isFound {
			return &Violation{Kind: KindPage, Key: key,
				Detail: fmt.Sprintf("a page of prefix=%q omits the row", prefix)}
		}
	}
	return nil
}

// checkSnapshot requires one as-of for answers, which are those of one read of one table.
func checkSnapshot(answers []answer) *Violation {
	var first *answer
	for i := range answers {
		switch next := &answers[i]; {
		case next.isRefused():
		case first == nil:
			first = next
		case next.AsOf != first.AsOf:
			return &Violation{Kind: KindSnapshot, Key: next.Rows[0].Key, AsOf: next.AsOf,
				Detail: fmt.Sprintf("key=%q has as_of=%d in the same read", first.Rows[0].Key, first.AsOf)}
		}
	}
	return nil
}
