package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBrokenHistoriesAreRejected(t *testing.T) {
	oldPrice, oldStock := newAnswer(priceKey, "1", 10, 10), newAnswer(stockKey, "1", 10, 10)
	requirePrice := func(version uint64) []Condition { return []Condition{{priceKey, version}} }
	for _, test := range []struct {
		name   string
		rule   Rule
		text   string
		record func(*script)
	}{
		{"wrong value", RuleState, "expected version=20", func(s *script) { s.read(newAnswer(priceKey, "9", 20, 20)) }},
		{"old value under a new as-of", RuleState, "expected version=20", func(s *script) { s.read(newAnswer(priceKey, "1", 10, 20)) }},
		{"wrong version", RuleState, "expected version=20", func(s *script) { s.read(newAnswer(priceKey, "2", 19, 20)) }},
		{"version above the as-of", RuleState, "at most the as-of", func(s *script) { s.read(newAnswer(priceKey, "2", 20, 15)) }},
		{"false absence", RuleState, "expected version=20", func(s *script) { s.read(newAnswer(priceKey, "", 0, 20)) }},
		{"key that was never written", RuleState, "expected it absent", func(s *script) { s.read(newAnswer("price:other", "2", 5, 20)) }},
		{"deleted key returns", RuleState, "absent since index=30", func(s *script) {
			s.commit(30, deleteKey(priceKey))
			s.read(newAnswer(priceKey, "2", 20, 30))
		}},
		{"as-of from the future", RuleState, "not sent before", func(s *script) {
			s.read(newAnswer(priceKey, "2", 20, 30))
			s.commit(30, setKey(stockKey, "3"))
		}},
		{"rejected write is visible", RuleState, "as not written", func(s *script) {
			s.write(Write{Mutations: []Mutation{setKey(priceKey, "3")}, Outcome: OutcomeRejected})
			s.read(newAnswer(priceKey, "3", 30, 30))
		}},
		{"conflicting write is visible", RuleState, "as a conflict", func(s *script) {
			s.write(Write{Conditions: requirePrice(10), Mutations: []Mutation{setKey(priceKey, "3")}, Outcome: OutcomeConflict})
			s.read(newAnswer(priceKey, "3", 30, 30))
		}},
		{"unknown write is visible in part", RuleState, "expected version=30", func(s *script) {
			s.write(Write{Mutations: []Mutation{setKey(priceKey, "3"), setKey(stockKey, "3")}})
			s.read(newAnswer(priceKey, "3", 30, 30), newAnswer(stockKey, "2", 20, 30))
		}},
		{"unknown write commits twice", RuleState, "expected version=30", func(s *script) {
			s.write(Write{Mutations: []Mutation{setKey(priceKey, "3")}})
			s.read(newAnswer(priceKey, "3", 30, 30))
			s.read(newAnswer(priceKey, "3", 40, 40))
		}},
		{"card mixes two indexes", RuleState, "key=card:{s1}:sku1", func(s *script) {
			s.read(newAnswer("card:{s1}:sku1", `{"price":2,"price_version":20,"stock":1,"stock_version":10}`, 20, 20))
		}},
		{"view version precedes the change", RuleState, "expected version=20", func(s *script) {
			s.read(newAnswer("card:{s1}:sku1", `{"price":2,"price_version":20,"stock":2,"stock_version":20}`, 10, 20))
		}},
		{"lost write", RuleDurable, "read-back", func(s *script) { s.readBack(newAnswer(priceKey, "1", 10, 25)) }},
		{"reused index", RuleDurable, "two transactions", func(s *script) {
			s.commit(30, setKey("price:first", "1"))
			s.commit(30, setKey("price:second", "1"))
		}},
		{"index against real time", RuleDurable, "acknowledged before", func(s *script) {
			s.commit(40, setKey("price:other", "1"))
			s.commit(30, setKey("price:other", "2"))
		}},
		{"failed condition commits", RuleDurable, "not linearizable", func(s *script) {
			s.write(Write{Conditions: requirePrice(10), Mutations: []Mutation{setKey(stockKey, "3")}, Outcome: OutcomeCommitted, Index: 30})
		}},
		{"absence condition commits", RuleDurable, "but the key had version=20", func(s *script) {
			s.write(Write{Conditions: requirePrice(0), Mutations: []Mutation{setKey(priceKey, "3")}, Outcome: OutcomeCommitted, Index: 30})
		}},
		{"conflict without a cause", RuleDurable, "held throughout", func(s *script) {
			s.write(Write{Conditions: requirePrice(20), Mutations: []Mutation{setKey(stockKey, "3")}, Outcome: OutcomeConflict})
		}},
		{"fresh past the budget", RuleBounded, "exceeds limit=5s", func(s *script) {
			s.now += 5 * time.Second
			s.read(oldPrice)
		}},
		{"fresh although another key's write is past the budget", RuleBounded, "exceeds limit=5s", func(s *script) {
			s.commit(30, setKey("order:other", "1"))
			s.now += 6 * time.Second
			s.read(newAnswer(priceKey, "2", 20, 20))
		}},
		{"fresh with a reported age past the budget", RuleBounded, "exceeds limit=5s", func(s *script) { s.read(relabel(oldPrice, StatusFresh, 6*time.Second)) }},
		{"fresh with an understated age", RuleBounded, "below true_age", func(s *script) {
			s.now += time.Second
			s.read(oldPrice)
		}},
		{"session goes backwards", RuleMonotonic, "index=20", func(s *script) {
			s.read(newAnswer(priceKey, "2", 20, 20))
			s.read(oldPrice)
		}},
		{"degraded read goes backwards", RuleMonotonic, "index=20", func(s *script) {
			s.read(newAnswer(stockKey, "2", 20, 20))
			s.read(relabel(oldStock, StatusDegraded, time.Minute))
		}},
		{"own write is missing", RuleMonotonic, "index=30", func(s *script) {
			s.commit(30, setKey(priceKey, "3"))
			s.read(newAnswer(priceKey, "2", 20, 20))
		}},
		{"own write is missing from a view", RuleMonotonic, "index=30", func(s *script) {
			s.commit(30, setKey(stockKey, "3"))
			s.read(newAnswer("card:other", "", 0, 20))
		}},
		{"degraded on an escalate path", RuleExplicit, "must not degrade", func(s *script) { s.read(relabel(oldPrice, StatusDegraded, time.Minute)) }},
		{"degraded past max_stale", RuleExplicit, "exceeds limit=1h", func(s *script) { s.read(relabel(oldStock, StatusDegraded, 2*time.Hour)) }},
		{"degraded with an understated age", RuleExplicit, "below true_age", func(s *script) {
			s.now += time.Minute
			s.read(relabel(oldStock, StatusDegraded, 59*time.Second))
		}},
		{"key without an outcome", RuleExplicit, "neither an answer", func(s *script) { s.read(Answer{Key: priceKey}) }},
		{"request without an end", RuleExplicit, "1 requests ended", func(s *script) { s.session.Begin() }},
		{"late refusal", RuleExplicit, "a read took", func(s *script) {
			s.session.Begin()
			s.session.RecordRead(&Read{End: time.Minute, Answers: []Answer{{Key: priceKey, Status: StatusRefused}}})
		}},
		{"burst across nodes", RuleCapped, "at least 101 escalations", func(s *script) {
			s.sampleCounter("a", 0, 100*time.Millisecond, 7, 7, 7, 7, 7, 7, 7, 7, 7, 57)
			s.sampleCounter("b", time.Second, 100*time.Millisecond, 0, 0, 51)
		}},
		{"burst across a restart", RuleCapped, "at least 110 escalations", func(s *script) { s.sampleCounter("a", 0, 100*time.Millisecond, 500, 560, 50) }},
		{"excess that only a long window shows", RuleCapped, "within 8s", func(s *script) {
			counts := make([]uint64, 20)
			for i := range counts {
				counts[i] = uint64(55 * i)
			}
			s.sampleCounter("a", 0, 500*time.Millisecond, counts...)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newValidScript(t)
			test.record(s)
			requireOnlyViolation(t, checkInputs(t, lenientOptions, s.finish()), test.rule, test.text)
		})
	}
}

func TestBoundaryCasesAreAccepted(t *testing.T) {
	for name, record := range map[string]func(*script){
		"nothing more": func(*script) {},
		"age equal to the budget": func(s *script) {
			s.now = 5*time.Second + time.Millisecond
			s.read(relabel(newAnswer(priceKey, "1", 10, 10), StatusFresh, 5*time.Second))
		},
		"floors are per path": func(s *script) {
			s.read(newAnswer(priceKey, "2", 20, 20))
			s.read(newAnswer(stockKey, "1", 10, 10))
		},
		"unknown write that commits after a later one": func(s *script) {
			s.write(Write{Mutations: []Mutation{setKey(priceKey, "late")}})
			s.commit(30, setKey(priceKey, "3"))
			s.read(newAnswer(priceKey, "late", 40, 40))
		},
		"unknown delete": func(s *script) {
			s.write(Write{Mutations: []Mutation{deleteKey(priceKey)}})
			s.read(newAnswer(priceKey, "2", 20, 25))
			s.read(newAnswer(priceKey, "", 0, 30), newAnswer("card:{s1}:sku1", "", 0, 30))
		},
		"full rate in every second":                   func(s *script) { s.sampleCounter("a", 0, 500*time.Millisecond, 0, 100, 100, 200, 200, 300) },
		"counter that is already high, and a restart": func(s *script) { s.sampleCounter("a", 0, 100*time.Millisecond, 9000, 9050, 50) },
		"slow scrape": func(s *script) {
			s.recorder.RecordSample(Sample{Node: "a", Start: 0, End: 1900 * time.Millisecond})
			s.sampleCounter("a", 2*time.Second, 0, 200)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newValidScript(t)
			record(s)
			require.NoError(t, checkInputs(t, lenientOptions, s.finish()).Err())
		})
	}
}

func TestInsufficientHistoriesAreRejected(t *testing.T) {
	requireRejection := func(s *script, options Options, text string) {
		t.Helper()
		requireOnlyViolation(t, checkInputs(t, options, s.finish()), RuleCoverage, text)
	}
	requireRejection(newScript(t), lenientOptions, "no write was acknowledged")
	requireRejection(newValidScript(t), Options{AllowsNoReadBack: true, AllowsNoSamples: true}, "count=1 minimum=1000")
	requireRejection(newValidScript(t), Options{MinAnswerCount: 1, AllowsNoReadBack: true}, "P5 is not checked")

	s := newValidScript(t)
	s.readBack(newAnswer(priceKey, "2", 20, 20), newAnswer(stockKey, "1", 10, 10))
	requireRejection(s, Options{MinAnswerCount: 1, AllowsNoSamples: true}, "only 1 of 2 written keys")

	s = newValidScript(t)
	s.read(Answer{Key: stockKey, Status: StatusRefused})
	requireRejection(s, lenientOptions, "path=stock_levels answered=0")
}

func TestInheritedState(t *testing.T) {
	check := func(answers ...Answer) *Report {
		s := newScript(t)
		s.commit(100, setKey(stockKey, "1"))
		for _, answer := range append(answers, newAnswer(stockKey, "1", 100, 100)) {
			s.read(answer)
		}
		return checkInputs(t, lenientOptions, s.finish())
	}
	report := check(newAnswer(priceKey, "old", 7, 100), newAnswer(priceKey, "old", 7, 110), newAnswer("best_sellers:{s1}", "[]", 9, 100))
	require.NoError(t, report.Err())
	require.EqualValues(t, 3, report.UnverifiedCount)
	requireOnlyViolation(t, check(newAnswer(priceKey, "old", 7, 100), newAnswer(priceKey, "", 0, 110)), RuleState, "another read showed version=7")
	requireOnlyViolation(t, check(newAnswer(priceKey, "new", 105, 110)), RuleState, "no recorded write")
}

func TestDeleteOfInheritedInputMayLeaveViewRowUnchanged(t *testing.T) {
	check := func(writesStock bool, version uint64) *Report {
		s := newScript(t)
		s.commit(100, setKey(priceKey, "1"))
		if writesStock {
			s.commit(105, setKey(stockKey, "1"))
		}
		s.commit(110, deleteKey(stockKey))
		s.read(newAnswer(priceKey, "1", 100, 110))
		s.read(newAnswer("card:{s1}:sku1", `{"price":1,"price_version":100,"stock":null,"stock_version":0}`, version, 110))
		return checkInputs(t, lenientOptions, s.finish())
	}
	require.NoError(t, check(false, 100).Err())
	requireOnlyViolation(t, check(false, 99), RuleState, "expected version=110")
	requireOnlyViolation(t, check(true, 100), RuleState, "expected version=110")
}

func TestReturnDelayExcludesOnlyTheEndOfARead(t *testing.T) {
	check := func(start, age time.Duration) *Report {
		s := newValidScript(t)
		s.session.Begin()
		s.session.RecordRead(&Read{Start: start, End: time.Second, Answers: []Answer{relabel(newAnswer(priceKey, "1", 10, 10), StatusFresh, age)}})
		options := lenientOptions
		options.ReturnDelay = 100 * time.Millisecond
		return checkInputs(t, options, s.finish())
	}
	require.NoError(t, check(0, 900*time.Millisecond).Err())
	requireOnlyViolation(t, check(0, 890*time.Millisecond), RuleBounded, "below true_age")
	requireOnlyViolation(t, check(990*time.Millisecond, 900*time.Millisecond), RuleBounded, "below true_age")
}

func TestAgeIsCheckedWhenItWasMeasured(t *testing.T) {
	check := func(returnDelay, measuredAt, age time.Duration) *Report {
		s := newValidScript(t)
		s.session.Begin()
		s.session.RecordRead(&Read{End: time.Second, MeasuredAt: measuredAt, Answers: []Answer{relabel(newAnswer(priceKey, "1", 10, 10), StatusFresh, age)}})
		options := lenientOptions
		options.ReturnDelay = returnDelay
		return checkInputs(t, options, s.finish())
	}
	const ms = time.Millisecond
	require.NoError(t, check(100*ms, 990*ms, 988*ms).Err())
	requireOnlyViolation(t, check(100*ms, 990*ms, 987*ms), RuleBounded, "below true_age")
	requireOnlyViolation(t, check(0, 990*ms, 988*ms), RuleBounded, "below true_age")
}

func TestLateReturnCountsOnlyIfItBreaksAPromise(t *testing.T) {
	const ms = time.Millisecond
	check := func(answer Answer, status Status, end time.Duration, otherReadCount int) *Report {
		s := newValidScript(t)
		s.session.Begin()
		s.session.RecordRead(&Read{End: end, MeasuredAt: 500 * ms, Answers: []Answer{relabel(answer, status, 700*ms)}})
		s.switchSession()
		for range otherReadCount {
			s.read(newAnswer(priceKey, "2", 20, 20))
		}
		options := lenientOptions
		options.ReturnDelay = 100 * ms
		return checkInputs(t, options, s.finish())
	}
	price, absentStock := newAnswer(priceKey, "1", 10, 10), Answer{Key: "stock:{s1}:absent", AsOf: 10}
	require.NoError(t, check(price, StatusFresh, 5000*ms, 0).Err())
	requireOnlyViolation(t, check(price, StatusFresh, 5010*ms, 0), RuleBounded, "returned more than 100ms after")
	requireOnlyViolation(t, check(price, StatusFresh, 5110*ms, 9000), RuleBounded, "1 of 9002 reads returned more than 100ms after")
	require.NoError(t, check(price, StatusFresh, 5110*ms, 10_000).Err())
	require.NoError(t, check(absentStock, StatusDegraded, 800*ms, 0).Err())
	requireOnlyViolation(t, check(absentStock, StatusDegraded, 810*ms, 0), RuleBounded, "returned more than 100ms after")
}

func TestCardVersionFollowsDeleteOfObservedStock(t *testing.T) {
	check := func(stock Answer) *Report {
		s := newScript(t)
		s.commit(100, setKey(priceKey, "1"))
		s.read(stock)
		s.commit(110, deleteKey(stockKey))
		s.read(newAnswer(priceKey, "1", 100, 110))
		s.read(newAnswer("card:{s1}:sku1", `{"price":1,"price_version":100,"stock":null,"stock_version":0}`, 100, 110))
		return checkInputs(t, lenientOptions, s.finish())
	}
	require.NoError(t, check(newAnswer(stockKey, "", 0, 100)).Err())
	requireOnlyViolation(t, check(newAnswer(stockKey, "5", 7, 100)), RuleState, "a read has shown the row")
}

func TestOverwrittenReadsAreCounted(t *testing.T) {
	count := func(answer Answer, end time.Duration) int64 {
		s := newValidScript(t)
		s.session.Begin()
		s.session.RecordRead(&Read{Start: end, End: end, Answers: []Answer{answer}})
		return checkInputs(t, lenientOptions, s.finish()).OverwrittenReadCount
	}
	require.Zero(t, count(newAnswer(priceKey, "1", 10, 10), 5*time.Second))
	require.EqualValues(t, 1, count(newAnswer(priceKey, "1", 10, 10), 6*time.Second))
	require.Zero(t, count(Answer{Key: "price:{s1}:absent", Status: StatusFresh, AsOf: 10}, 6*time.Second))
}

func TestMergedHistoriesAllowOnlyTheStatedUncertainty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := newValidScript(t)
		time.Sleep(1200 * time.Millisecond)
		reader := newScript(t)
		reader.read(newAnswer(priceKey, "1", 10, 10))
		inputs, options := []Input{reader.finish(), writer.finish()}, lenientOptions
		options.ClockUncertainty = 150 * time.Millisecond
		requireOnlyViolation(t, checkInputs(t, options, inputs...), RuleBounded, "below true_age")
		options.ClockUncertainty = 200 * time.Millisecond
		require.NoError(t, checkInputs(t, options, inputs...).Err())
	})
}
