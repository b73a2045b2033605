package postgres

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

var (
	seedCount = flag.Uint64("seeds", 7, "seeds of TestRandomStatementsMatchSQL; an odd one has a partitioned table")
	stepCount = flag.Int("steps", 150, "statements for each seed")
)

const (
	immediateStreaming = "&debug_logical_replication_streaming=immediate"
	// largeSavepointInterval is in steps.
	largeSavepointInterval = 50
)

const differentialSchema = `CREATE EXTENSION hstore; CREATE TYPE unit AS ENUM ('kg'); CREATE TYPE size AS ENUM ('s', 'l'); CREATE TYPE sizes AS RANGE (subtype = size);
	CREATE TABLE prices (id integer CONSTRAINT key PRIMARY KEY, cents integer, unit unit, units unit[], sizes sizes DEFAULT '(,)', pairs hstore, note text STORAGE EXTERNAL)`

// In a statement, $N is the step, $K a key, $P a partition, and $C, $U and $S a random extra column, unit and size.
var (
	dataStatements = []string{
		"INSERT INTO prices (id, cents, note) SELECT generate_series($K, $K + 5), $N, repeat('$N', 3000) ON CONFLICT (id) DO UPDATE SET cents = $N",
		"INSERT INTO prices (id, cents) VALUES ($K, $N) ON CONFLICT DO NOTHING",
		"UPDATE prices SET cents = $N WHERE id % 3 = $K % 3",
		"UPDATE prices SET id = $K WHERE id = (SELECT max(id) FROM prices)",
		"UPDATE prices SET unit = '$U', units = '{$U,NULL}', sizes = '[$S,)', pairs = 'step=>$N' WHERE id > $K",
		"DELETE FROM prices WHERE id % 7 = $K % 7",
		"UPDATE prices SET cents = 1; SAVEPOINT a; SAVEPOINT b; DELETE FROM prices WHERE id > $K; RELEASE b; UPDATE prices SET note = 'x'; ROLLBACK TO a; UPDATE prices SET cents = $N WHERE id < $K",
	}
	schemaStatements = []string{
		"ALTER TABLE prices ADD extra$N integer DEFAULT $N",
		"ALTER TABLE prices ADD extra$N float8 DEFAULT random()",
		"ALTER TABLE prices ADD extra$N text; UPDATE prices SET extra$N = 'a$N' WHERE id > $K",
		"ALTER TABLE prices ADD extra$N integer[] DEFAULT '{$N,NULL}'; COMMIT; BEGIN; " +
			"UPDATE prices SET extra$N = NULL WHERE id > $K",
		"ALTER TABLE prices ADD extra$N unit; COMMIT; BEGIN; UPDATE prices SET extra$N = '$U' WHERE id = $K",
		"ALTER TABLE prices DROP $C",
		"ALTER TABLE prices RENAME $C TO extra$N",
		"ALTER TABLE prices ALTER $C TYPE text",
		"ALTER TABLE prices ALTER cents TYPE integer USING cents + 1",
		"ALTER TABLE prices ALTER cents SET DEFAULT $N",
		"ALTER TABLE prices REPLICA IDENTITY FULL",
		"ALTER TABLE prices REPLICA IDENTITY DEFAULT",
		"ALTER TYPE unit ADD VALUE 'unit$N'",
		"ALTER TYPE unit RENAME VALUE '$U' TO 'unit$N'",
		"ALTER TYPE unit ADD VALUE 'new$N'; COMMIT; BEGIN; UPDATE prices SET units = '{new$N}'; ALTER TYPE unit RENAME VALUE 'new$N' TO 'unit$N'",
		"ALTER TYPE size RENAME VALUE '$S' TO 'size$N'",
		"TRUNCATE prices",
		"CLUSTER prices USING key",
		"ALTER PUBLICATION freshpath DROP TABLE prices; UPDATE prices SET cents = $N; ALTER PUBLICATION freshpath ADD TABLE prices",
		"ALTER TABLE prices DROP CONSTRAINT key, REPLICA IDENTITY FULL; UPDATE prices SET id = 39 - id; ALTER TABLE prices ADD CONSTRAINT key PRIMARY KEY (id), REPLICA IDENTITY DEFAULT",
	}
	partitionStatements = []string{
		"ALTER TABLE prices DETACH PARTITION part$P; UPDATE part$P SET cents = $N; ALTER TABLE prices ATTACH PARTITION part$P FOR VALUES WITH (MODULUS 3, REMAINDER $P)",
		"DROP TABLE part$P; COMMIT; SELECT pg_sleep($K / 500.0); CREATE TABLE part$P PARTITION OF prices FOR VALUES WITH (MODULUS 3, REMAINDER $P)",
		"ALTER TABLE part$P SET UNLOGGED; UPDATE part$P SET cents = $N; ALTER TABLE part$P SET LOGGED",
		"TRUNCATE part$P",
		"DROP TABLE part$P; CREATE TABLE part$P PARTITION OF prices FOR VALUES WITH (MODULUS 3, REMAINDER $P); " +
			"INSERT INTO prices (id, cents, note) SELECT generate_series(0, $K), $N, repeat('$N', 3000) ON CONFLICT DO NOTHING",
	}
)

// differentialRun records each step in the orders, so that a replay of a connector's stream can compare every state.
type differentialRun struct {
	*fixture
	random     *rand.Rand
	conn       *pgx.Conn
	statements []string
	// expected holds the rows after each step. It is nil for a step that later DDL may have undone before a connector looked.
	expected []map[string]string
	// publishedCount is the number of steps that both connectors have published.
	publishedCount int
}

func TestRandomStatementsMatchSQL(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r, schema := &differentialRun{random: rand.New(rand.NewPCG(seed, 0)), statements: schemaStatements}, differentialSchema
			if seed%2 == 1 {
				r.statements, schema = slices.Concat(schemaStatements, partitionStatements, partitionStatements), schema+" PARTITION BY HASH (id)"
				for i := range 3 {
					schema += fmt.Sprintf("; CREATE TABLE part%[1]d PARTITION OF prices FOR VALUES WITH (MODULUS 3, REMAINDER %[1]d)", i)
				}
			}
			section := `tables: [{from: prices, key: "price:id"}, ` + orderMapping + "]"
			if seed%8/2 == 2 {
				section += ", max_transaction_size: 48KiB"
			}
			r.fixture = newFixture(t, schema+orderTable, section)
			if seed%8/2 == 3 {
				r.clusterVersion = version.Initial
			}
			r.conn = r.connect("SELECT")
			r.runSteps()
		})
	}
}

func (r *differentialRun) runSteps() {
	a := r.startConnector("a").waitUntilFresh()
	// b receives every transaction in blocks while it runs, and a only large ones.
	r.url += immediateStreaming
	b := r.startConnector("b").waitUntilFresh()
	start := b.GetPosition()
	for step := range *stepCount {
		if step%largeSavepointInterval == largeSavepointInterval/2 {
			// One connector stays connected, so that no snapshot follows.
			b.waitUntilFresh()
			a = r.rollBackLargeSavepoint(step, a)
		}
		r.runStep(step)
		switch choice := r.random.IntN(30); {
		case choice < 10 || step == *stepCount-1:
			a.waitUntilFresh().listRows()
			b.waitUntilFresh()
			r.publishedCount = step + 1
		case choice < 20:
			time.Sleep(time.Duration(r.random.IntN(40)) * time.Millisecond)
		case choice == 20:
			// After a reboot, a stall of both sessions would cause a snapshot, which ends the streams that are compared.
			b.stop()
			r.volatileDisks["b"] = b.env.VolatileFileSystem
			b = r.startConnector("b")
		}
	}
	r.requireEqualRows(*stepCount-1, a.listCompleteRows())
	last := a.GetPosition()
	require.Equal(r.t, r.replayStream(a, start, last), r.replayStream(b.waitUntilFresh(), start, last), "the connectors must publish the same changes")
	a.requireNoRefusal("order", start)
}

// rollBackLargeSavepoint makes the WAL sender of c spill a savepoint, through TOAST values or a restart of c. It
// returns the connector that runs afterwards.
func (r *differentialRun) rollBackLargeSavepoint(step int, c *runningConnector) *runningConnector {
	ctx := r.t.Context()
	const insert = "INSERT INTO prices (id, cents, note) SELECT i, -1, CASE i %% 5 WHEN 0 THEN repeat('x', 5000) END FROM generate_series(%d, %d) AS i"
	rowCount := 4000 + r.random.IntN(2000)
	// A hash partition can be missing, in which case PostgreSQL rolls everything back.
	_, err := r.conn.Exec(ctx, "BEGIN; SAVEPOINT large; DELETE FROM prices;"+fmt.Sprintf(insert, 100, rowCount))
	if r.random.IntN(2) == 0 {
		c.stop()
		r.volatileDisks["a"] = c.env.VolatileFileSystem
		url := r.url
		r.url = strings.TrimSuffix(url, immediateStreaming)
		c, r.url = r.startConnector("a"), url
	}
	c.waitUntilFresh()
	if err == nil {
		_, err = r.conn.Exec(ctx, fmt.Sprintf(insert, rowCount+1, rowCount+2)+r.fillStatement("; ROLLBACK TO large; UPDATE prices SET cents = $N WHERE id < $K; COMMIT", step))
	}
	r.t.Logf("step=%d error=%v: a savepoint of %d rows", step, err, rowCount)
	_, err = r.conn.Exec(ctx, "ROLLBACK")
	require.NoError(r.t, err)
	return c
}

// runStep commits a transaction of up to three statements, unless PostgreSQL rejects one.
func (r *differentialRun) runStep(step int) {
	ctx, sql := r.t.Context(), "BEGIN"
	for range 1 + r.random.IntN(3) {
		statements := dataStatements
		if r.random.IntN(5) == 0 {
			statements = r.statements
			clear(r.expected[r.publishedCount:])
		}
		sql += "; " + r.fillStatement(statements[r.random.IntN(len(statements))], step)
	}
	_, err := r.conn.Exec(ctx, sql+"; COMMIT")
	r.t.Logf("step=%d error=%v: %s", step, err, sql)
	_, err = r.conn.Exec(ctx, fmt.Sprint("ROLLBACK; UPDATE orders SET step = ", step))
	require.NoError(r.t, err)
	var rows map[string]string
	require.NoError(r.t, r.conn.QueryRow(ctx, "SELECT coalesce(jsonb_object_agg('price:' || id, to_jsonb(prices)::text), '{}') FROM prices").Scan(&rows))
	r.expected = append(r.expected, rows)
}

func (r *differentialRun) fillStatement(statement string, step int) string {
	selectName := func(query string) string {
		var names []string
		require.NoError(r.t, r.conn.QueryRow(r.t.Context(), "SELECT coalesce(nullif(ARRAY("+query+" ORDER BY 1), '{}'), '{absent}')").Scan(&names))
		return names[r.random.IntN(len(names))]
	}
	return strings.NewReplacer("$N", strconv.Itoa(step), "$K", strconv.Itoa(r.random.IntN(35)), "$P", strconv.Itoa(r.random.IntN(3)),
		"$C", selectName("SELECT attname::text FROM pg_attribute WHERE attrelid = 'prices'::regclass AND attname LIKE 'extra%'"),
		"$U", selectName("SELECT unnest(enum_range(NULL::unit))::text"), "$S", selectName("SELECT unnest(enum_range(NULL::size))::text")).Replace(statement)
}

// replayStream compares the prices at each step at which they are current or outdated, and returns the hash of each
// change of a row.
func (r *differentialRun) replayStream(c *runningConnector, start, last freshness.CommitIndex) map[string]uint64 {
	stored, hashes, comparedCount := map[string]tablestatus.Row{}, map[string]uint64{}, 0
	// Another connector can have stated the last valid index, at which this one had only a suspicion.
	history, indexes := map[freshness.CommitIndex]map[string]string{0: {}}, []freshness.CommitIndex{0}
	var status tablestatus.Status
	resolveRows := func(maxVersion freshness.CommitIndex) map[string]string {
		rows := map[string]string{}
		for key, row := range stored {
			if row = status.ResolveRow(row); row.IsFound && row.Version <= maxVersion {
				rows[key] = string(row.Value)
			}
		}
		return rows
	}
	finishCommit := func(index freshness.CommitIndex) {
		history[index], indexes = resolveRows(index), append(indexes, index)
		if valid := status.LastValid; valid.IsSet() {
			count, _ := slices.BinarySearch(indexes, valid.Through+1)
			expected := history[indexes[count-1]]
			if valid.IsIntact {
				require.Equal(r.t, expected, history[index], "index=%d", index)
			}
			for key, value := range resolveRows(valid.Through) {
				require.Equal(r.t, expected[key], value, "index=%d key=%s", index, key)
			}
		}
	}
	previousIndex := start
	c.visitChanges(start, func(next change.Change) {
		if next.Index > last {
			return
		} else if next.Index != previousIndex {
			finishCommit(previousIndex)
		}
		key := string(next.Key)
		previousIndex = next.Index
		if table, isStatus := keyspace.CutTableStatusKey(next.Key); isStatus {
			if string(table) == "price" {
				status = tablestatus.Decode(next.Value)
			}
			return
		}
		hashes[fmt.Sprint(next.Index, " ", next.Kind, " ", key)] = xxh3.Hash(next.Value)
		switch step, _ := strconv.Atoi(string(next.Value)); {
		case key == "order:1" && status.Cause == "" && r.expected[step] != nil:
			r.requireEqualRows(step, resolveRows(next.Index))
			comparedCount++
		case next.Kind == change.KindDelete:
			delete(stored, key)
		case strings.HasPrefix(key, "price:"):
			stored[key] = tablestatus.Row{Value: next.Value, IsFound: true, Version: next.Index}
		}
	})
	require.Greater(r.t, comparedCount, *stepCount/10)
	return hashes
}

// requireEqualRows skips the value of a key that is refused until it has been read again.
func (r *differentialRun) requireEqualRows(step int, actual map[string]string) {
	require.ElementsMatch(r.t, slices.Collect(maps.Keys(r.expected[step])), slices.Collect(maps.Keys(actual)), "step=%d", step)
	for key, value := range actual {
		if value != string(catalog.IncompleteValue) {
			require.JSONEq(r.t, r.expected[step][key], value, "step=%d key=%s", step, key)
		}
	}
}
