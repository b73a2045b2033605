package postgres

import (
	"strings"
	"testing"
)

func TestUpdateKeepsAnAddedDefaultThatARepackHasMovedToToast(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, `tables: [{from: prices, key: "price:id"}]`)
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("ALTER TABLE prices ADD summary text STORAGE PLAIN", "UPDATE prices SET summary = repeat('s', 1900)")
	c.requireWholeRows()
	f.server.Execute("ALTER TABLE prices ADD terms text STORAGE EXTERNAL NOT NULL DEFAULT '" + strings.Repeat("t", 600) + "'")
	c.requireWholeRows()
	// pg_repack exchanges the files in this way, and leaves the default in the catalog.
	f.server.Execute(`BEGIN; CREATE TABLE copied (LIKE prices INCLUDING STORAGE); INSERT INTO copied SELECT * FROM prices;
		UPDATE pg_class own SET relfilenode = other.relfilenode, reltoastrelid = other.reltoastrelid FROM pg_class other
		WHERE (own.relname, other.relname) IN (('prices', 'copied'), ('copied', 'prices')); REINDEX TABLE prices; COMMIT`)
	c.requireWholeRows()
	f.server.Execute("UPDATE prices SET cents = 200")
	c.requireWholeRows()
}
