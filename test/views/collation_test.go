package views

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	collatedLetters = "abcdefghijklmnopqrstuvwxyzABIZáàâäÄåÅæçčćđéèêěíłñňóöÖøšúüž" +
		"αβωΩабвгґдеёєжиійкяЯაբאבابيሀሰकहকহਕਹકહକହகனకహಕಹകഹකහกฮກຮཀကសᎠあアん가힘中文一"
	collatedWords = "aa Aa Aalborg ab Ab AB a-b a_b ch cz dz lj ll ng nj sh cote coté côte côté " +
		"- 0 1 9 10 007 a0 a2 a02 a9 a10 a11 a0b a1b a0c a00b"
	supportedTags = "und en nb no nn da sv de fr fr-CA es ru uk el zh ja ko hr sr-Latn ar he hi en-u-kn en-u-kn-true " +
		"en-u-kn-false en-u-kf-upper da-u-kf-false fr-u-kb ru-u-kf-upper-kn nb-NO-u-kn de-u-co-phonebk " +
		"de-DE-u-co-phonebk zh-u-co-stroke zh-u-co-pinyin en-u-ks-level1 ru-u-ks-level1 da-u-ks-level2"
)

// knownInversions holds the pairs whose order differs in CLDR 23, by tag.
var knownInversions = map[string]string{
	"de-u-co-phonebk": "Ä < æ", "de-DE-u-co-phonebk": "Ä < æ",
	"bs-Cyrl": "й < і", "mk": "й < і", "sr": "й < і", "sr-Cyrl": "й < і",
}

func TestCollationsEqualICU(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(fmt.Sprintf(`CREATE TABLE words (id serial PRIMARY KEY, word text);
		INSERT INTO words (word) SELECT unnest(string_to_array('%s', NULL) || string_to_array('%s', ' '))`,
		collatedLetters, collatedWords))
	d := loadDatabase(t, server, map[string]string{"word": formatMapping("words", "word:<id>")})
	tags := strings.Fields(supportedTags)
	for _, row := range d.queryTexts(`SELECT left(collname, -6) FROM pg_collation
		WHERE collname ~ '^\w+(-\w{4})?-x-icu$'`) {
		if tag := string(row[0]); viewlang.CheckCollation(tag) == nil && !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	for _, tag := range tags {
		fields := "from: 'word:<id>', key: 'v:all', select: row.word, " +
			"top: {limit: 999, by: row.word, order: ascending, collate: '" + tag + "'}"
		table := d.compileView(d.formatConfig([]string{"word"}, map[string]string{"v": fields}), false)
		var actual, inversions []string
		require.NoError(t, json.Unmarshal([]byte(d.buildView(table.View).readRow("v:all")), &actual))
		d.queryTexts(fmt.Sprintf(`CREATE COLLATION "test-%s" (provider = icu, locale = '%[1]s')`, tag))
		expected := d.queryTexts(fmt.Sprintf(`SELECT word FROM words ORDER BY word COLLATE "test-%s"`, tag))
		require.Len(t, actual, len(expected))
		for i := range expected[1:] {
			lower, higher := string(expected[i][0]), string(expected[i+1][0])
			if slices.Index(actual, lower) >= slices.Index(actual, higher) {
				inversions = append(inversions, lower+" < "+higher)
			}
		}
		assert.Subset(t, []string{knownInversions[tag]}, inversions, "tag=%s", tag)
	}
}

func TestNewSymbolsHaveOrderOfICUOnceFinalized(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TABLE words (id serial PRIMARY KEY, word text); INSERT INTO words (word)
		SELECT unnest(string_to_array('- + $ € ₺ ₽ ₿ 0 9 a z я あ 中 🍎 😀 🚀 🌯 🥑 🥑a 🥑b 🥑🥕 🥕 a🥑 a$ a₿ a0 ab あ🥑 あ0', ' '))`)
	d := loadDatabase(t, server, map[string]string{"word": formatMapping("words", "word:<id>")})
	compileView := func(top string, isFinalized bool) *config.View {
		views := map[string]string{"v": "from: 'word:<id>', key: 'v:all', select: row.word, top: {limit: 99, order: ascending, " + top + "}"}
		cfg, err := config.ParseTyped("test.yaml", d.formatConfig([]string{"word"}, views), config.Typing{Tables: d.tables, HasCanonicalText: isFinalized})
		require.NoError(t, err)
		return cfg.FindTable([]byte("v")).View
	}
	readWords := func(view *config.View) (words []string) {
		require.NoError(t, json.Unmarshal([]byte(d.buildView(view).readRow("v:all")), &words))
		return words
	}
	for tag := range strings.FieldsSeq("en sv ru zh ja en-u-kn da") {
		d.queryTexts(fmt.Sprintf(`CREATE COLLATION "test-%s" (provider = icu, locale = '%[1]s')`, tag))
		expected := pgtest.Query[[]string](server, fmt.Sprintf(`SELECT array_agg(word ORDER BY word COLLATE "test-%s") FROM words`, tag))
		before, after := compileView("by: row.word, collate: "+tag, false), compileView("by: row.word, collate: "+tag, true)
		assert.Equal(t, expected, readWords(after), tag)
		assert.NotEqual(t, expected, readWords(before), "%s keeps the order of older builders", tag)
		assert.NotEqual(t, before.Fingerprint, after.Fingerprint, tag)
	}
	for _, top := range []string{"by: row.word, collate: bytes", "by: row.id, collate: en"} {
		assert.Equal(t, compileView(top, false).Fingerprint, compileView(top, true).Fingerprint, top)
	}
}

func TestUnsupportedCollationIsRefused(t *testing.T) {
	for tag := range strings.FieldsSeq("lv th fa-AF en-US-u-va-posix en-US-posix en-u-kr-grek en-u-ka-shifted en-u-kc " +
		"en-u-co-phonebk es-u-co-trad en-u-kn-maybe en-u-ks-level4 en-x-kn de-1996") {
		assert.ErrorContains(t, viewlang.CheckCollation(tag), "is not supported", tag)
	}
}

func TestCheckRefusesOrderThatDiffersFromSQL(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	// A host need not have a locale of the C library, so the catalog only names one. Nothing is compared by it.
	server.Execute(`CREATE COLLATION libc (provider = libc, locale = 'C');
		CREATE COLLATION tailored (provider = icu, locale = 'en', rules = '&b < a');
		CREATE TABLE words (id int PRIMARY KEY, icu text COLLATE "en-x-icu", libc text COLLATE libc,
			tailored text COLLATE tailored, swedish text COLLATE "sv-SE-x-icu", latvian text COLLATE "lv-x-icu",
			root text COLLATE "unicode");
		UPDATE pg_collation SET collcollate = 'en_US.UTF-8' WHERE collname = 'libc'`)
	d := loadDatabase(t, server, map[string]string{"word": formatMapping("words", "word:<id>")})
	const ownRules, otherLetters = `such as "en-x-icu"`, "ICU orders some letters"
	expectedProblems := map[string]string{
		"top: {limit: 1, by: row.icu, collate: en}":          "",
		"top: {limit: 1, by: row.libc, collate: bytes}":      "",
		"top: {limit: 1, by: string(row.libc), collate: en}": "",
		"top: {limit: 1, by: row.libc, collate: en}":         ownRules,
		"order_by: [{by: 'row.tailored[:9]', collate: en}]":  ownRules,
		"collate: en, aggregate: {first: min(row.libc)}":     ownRules,
		"collate: en, where: row.libc < 'm'":                 ownRules,
		"collate: en, select: 'max([row.libc, row.libc])'":   ownRules,
	}
	for fields, expected := range map[string]string{
		"row.swedish, collate: sv": "", "string(row.swedish), collate: en": "", "row.root, collate: en-US": "",
		"row.icu, collate: de": "", "row.icu, collate: fr": "", "row.swedish, collate: en": "another language",
		"row.latvian, collate: en": "another language", "row.icu, collate: cs": "another language",
		"row.icu, collate: en-u-kn": "another language", "row.icu, collate: fr-CA": "another language",
	} {
		expectedProblems["top: {limit: 1, by: "+fields+"}"] = expected
	}
	for _, tag := range append(slices.Collect(maps.Keys(knownInversions)), "ar", "ja") {
		expectedProblems["top: {limit: 1, by: row.icu, collate: "+tag+"}"] = otherLetters
	}
	for fields, expected := range expectedProblems {
		text := d.formatConfig([]string{"word"}, map[string]string{"v": "from: 'word:<id>', key: 'v:all', " + fields})
		cfg, err := config.Parse("test.yaml", text)
		require.NoError(t, err)
		var inspected *catalog.Catalog
		require.NoError(t, catalog.ReadInSnapshot(t.Context(), d.conn, func(tx pgx.Tx) (err error) {
			inspected, err = catalog.Inspect(t.Context(), tx, cfg.Postgres.Name, cfg)
			return err
		}))
		if err = catalog.JoinProblems(inspected.Findings); expected == "" {
			assert.NoError(t, err, fields)
		} else {
			assert.ErrorContains(t, err, expected, fields)
		}
		assert.NoError(t, inspected.GetError(), "a cluster with the view still starts")
		assert.Empty(t, inspected.ViewProblems, "and serves it")
	}

	untyped := map[string]string{"v": "from: 'word:<id>', key: 'v:all', top: {limit: 1, by: row.libc}"}
	cfg, err := config.Parse("test.yaml", d.formatConfig([]string{"word"}, untyped))
	require.NoError(t, err)
	findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
	require.NoError(t, err)
	require.Contains(t, catalog.FormatScript(findings), "collate: bytes}", "the proposed migration passes the check")
}

func TestCheckRefusesUnstatedOrderOfAnotherEncoding(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE DATABASE japanese TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C'")
	server.Database = "japanese"
	server.Execute("CREATE TABLE words (id int PRIMARY KEY, word text)")
	d := loadDatabase(t, server, map[string]string{"word": formatMapping("words", "word:<id>")})
	for top, isRefused := range map[string]bool{"by: row.word": true, "by: row.word, collate: bytes": false, "by: row.id": false} {
		views := map[string]string{"v": "from: 'word:<id>', key: 'v:all', top: {limit: 1, " + top + "}"}
		cfg, err := config.Parse("test.yaml", d.formatConfig([]string{"word"}, views))
		require.NoError(t, err)
		findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		assert.Equal(t, isRefused, strings.Contains(catalog.FormatScript(findings), "the database's encoding"), top)
	}
}

func TestCheckRefusesKeysThatTheEncodingMerges(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE DATABASE japanese TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C'")
	server.Database = "japanese"
	require.True(t, pgtest.Query[bool](server, `SELECT convert('\xa2e2', 'EUC_JP', 'UTF8') = convert('\xadf0', 'EUC_JP', 'UTF8')`))
	const constraint = `CHECK (convert_from(convert_to("word", 'UTF8'), 'UTF8') = "word")`
	server.Execute("CREATE TABLE words (word varchar(9) PRIMARY KEY CHECK (word <> ''), CONSTRAINT is_convertible " + constraint + ")")
	server.Execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
	d := loadDatabase(t, server, map[string]string{"word": formatMapping("words", "word:<word>"), "note": formatMapping("notes", "note:<id>")})
	formatScript := func(table string) string {
		cfg, err := config.Parse("test.yaml", d.formatConfig([]string{table}, nil))
		require.NoError(t, err)
		findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		return catalog.FormatScript(findings)
	}
	require.NotContains(t, formatScript("word"), "two codes")
	server.Execute("ALTER TABLE words DROP CONSTRAINT is_convertible")
	require.Contains(t, formatScript("word"), constraint)
	require.NotContains(t, formatScript("note"), "two codes")
	require.Contains(t, loadDatabase(t, server, d.mappings).rows, "word", "a connector still serves the table")
}
