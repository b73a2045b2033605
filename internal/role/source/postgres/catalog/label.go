package catalog

import "strings"

// RenamedLabelsSQL selects those of the enum labels with the OIDs $1 that may have had another name in a change which a slot has
// yet to confirm. The slot's catalog_xmin keeps that version of the label's row, and currtid2 follows it to the current one.
// currtid2 uses the latest snapshot, so the last branch covers a rename during the statement.
//
// Rows of pg_enum have a fixed size, so a page that visible rows fill holds no earlier version. With more than $2 other pages,
// every label is selected. The float8 aligns the row as a page does. A page header has 24 bytes and a line pointer 4, and
// MaxHeapTuplesPerPage divides by 28.
const RenamedLabelsSQL = `WITH sizes AS (
		SELECT current_setting('block_size')::integer AS page_bytes, pg_column_size(ROW(0::oid, 0::oid, 0::real, ''::name, 0::float8)) - 8 AS row_bytes),
	pages AS (
		SELECT generate_series(0, pg_relation_size('pg_catalog.pg_enum') / page_bytes - 1) AS page FROM sizes
		EXCEPT SELECT (ctid::text::point)[0]::bigint FROM pg_enum GROUP BY 1 HAVING count(*) = (SELECT (page_bytes - 24) / (row_bytes + 4) FROM sizes))
	SELECT ARRAY(SELECT oid::text FROM (SELECT oid, ctid FROM pg_enum WHERE oid = ANY ($1::text[]::oid[]) OFFSET 0) AS labels WHERE CASE
		WHEN (SELECT count(*) FROM pages) > $2 THEN true
		WHEN ctid = ANY (ARRAY(SELECT latest FROM sizes, pages, generate_series(1, (page_bytes - 24) / 28) AS item,
			CAST(format('(%s,%s)', page, item) AS tid) AS earlier, currtid2('pg_catalog.pg_enum', earlier) AS latest WHERE latest <> earlier)) THEN true
		ELSE currtid2('pg_catalog.pg_enum', ctid) <> ctid END)`

// ListNewLabels returns the OIDs of the enum labels that next has and s lacks.
func (s *Shape) ListNewLabels(next *Shape) (labelOIDs []string) {
	for typeOID, labels := range next.Labels {
		for label, version := range labels {
			if s.Labels[typeOID][label] == "" {
				labelOID, _, _ := strings.Cut(version, " ")
				labelOIDs = append(labelOIDs, labelOID)
			}
		}
	}
	return labelOIDs
}
