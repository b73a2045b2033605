package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Rows a, b and d exist from index 30 on, and c until then.
func checkPage(t *testing.T, page Page, asOf uint64, suffixes string) *Report {
	s := newValidScript(t)
	page.Prefix = "order:{s1}:"
	s.commit(25, setKey(page.Prefix+"c", "c"))
	s.commit(30, setKey(page.Prefix+"a", "a"), setKey(page.Prefix+"b", "b"), deleteKey(page.Prefix+"c"),
		setKey(page.Prefix+"d", "d"))
	s.switchSession()
	read := Read{Page: &page, Answers: []Answer{newAnswer(page.GetLabelKey(), "", 0, asOf)}}
	for _, suffix := range suffixes {
		version := map[bool]uint64{false: 30, true: 25}[suffix == 'c']
		read.Answers = append(read.Answers, newAnswer(page.Prefix+string(suffix), string(suffix), version, asOf))
	}
	s.recordRead(read)
	return checkInputs(t, lenientOptions, s.finish())
}

func TestCorrectPagesAreAccepted(t *testing.T) {
	for _, report := range []*Report{
		checkPage(t, Page{Limit: 9}, 30, "abd"),
		checkPage(t, Page{Limit: 9}, 29, "c"),
		checkPage(t, Page{Limit: 2, HasMore: true}, 30, "ab"),
		checkPage(t, Page{Limit: 2, PreviousKey: "order:{s1}:d", IsReverse: true}, 30, "ba"),
		checkPage(t, Page{Limit: 2, PreviousKey: "order:{s1}:d"}, 30, ""),
	} {
		require.NoError(t, report.Err())
		require.EqualValues(t, 1, report.PageCount)
	}
}

func TestWrongPagesAreRejected(t *testing.T) {
	for text, report := range map[string]*Report{
		"omits key=order:{s1}:a":   checkPage(t, Page{Limit: 9, IsReverse: true}, 30, "db"),
		"omits key=order:{s1}:b":   checkPage(t, Page{Limit: 2, HasMore: true}, 30, "ad"),
		"omits key=order:{s1}:c":   checkPage(t, Page{Limit: 2}, 25, ""),
		"omits key=order:{s1}:d":   checkPage(t, Page{Limit: 2}, 30, "ab"),
		"absent since index=30":    checkPage(t, Page{Limit: 9}, 30, "abcd"),
		`after key="order:{s1}:a"`: checkPage(t, Page{Limit: 9, PreviousKey: "order:{s1}:a"}, 30, "abd"),
		`after key="order:{s1}:b"`: checkPage(t, Page{Limit: 9}, 30, "bad"),
		"row_count=3, limit=2":     checkPage(t, Page{Limit: 2}, 30, "abd"),
	} {
		requireOnlyViolation(t, report, RuleState, text)
	}
}
