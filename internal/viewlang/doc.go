// Package viewlang parses and type-checks view definitions, and evaluates them on single rows. It does no I/O.
//
// Each row of a view's `from` table, with the rows that it joins, yields at most one contribution to
// one output row. Package view keeps the contributions and combines them.
//
// Each value has a static valueType, which also says how a key or a row encodes it. A copy keeps that
// encoding, and an operator gets the decoded value.
//
// Invariants:
//   - A key part compares as the field of its column does (TestKeyPartsHaveTypesOfTheirColumns).
//   - A row that contradicts its schema causes no panic (TestAcceptedExpressionGivesJSONOrFailsItsRow).
//   - Evaluation is a function of the input keys, values and versions alone: expressions cannot read
//     a clock, draw a random number or observe the order of a map (TestParseRejectsInvalidDefinitions).
//   - Its cost per row is bounded, and a row past a bound is a RowError (TestWorkOfAnExpressionIsBounded).
//   - Arithmetic is exact (TestArithmeticMatchesRationals).
//   - Sums are exact, so they do not depend on the order of their terms (TestDecimalSumIsExact), and
//     ranks compare as their values do (TestRankOrderMatchesValueOrder).
package viewlang
