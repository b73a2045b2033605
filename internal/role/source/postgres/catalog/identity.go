package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

func containsAll(names, required []string) bool {
	return !slices.ContainsFunc(required, func(name string) bool { return !slices.Contains(names, name) })
}

// findKeyIndex returns an index of m that makes the key unique, the primary key if possible, or the zero value.
func (t *tableCheck) findKeyIndex(m *member) uniqueIndex {
	for _, index := range m.Indexes {
		if index.IsValid && containsAll(t.mapping.KeyColumns, index.Columns) {
			return index
		}
	}
	return uniqueIndex{}
}

// checkKey reports whether no two rows can share a key. It offers no SQL, because a new constraint would make
// statements of the application fail.
func (t *tableCheck) checkKey() bool {
	for _, name := range t.mapping.KeyColumns {
		if !t.root.findAttribute(name).IsNotNull {
			t.refuseTable("key column %q of table %s may be NULL; choose another key, or give the column a validated NOT NULL constraint if the application allows it", name, t.root.Name)
		}
	}
	switch index := t.findKeyIndex(t.root); {
	case t.shape.IsPartitioned && !index.IsPrimary:
		t.refuseTable("the key columns of the partitioned table %s include no primary key, without which a new partition would reject updates", t.root.Name)
	case index.OIDs == nil:
		t.refuseTable("no primary key or unique index of table %s lies within the key columns, so two rows could share a key; choose another key, or add one if the application allows it", t.root.Name)
	default:
		t.shape.KeyOperators = index.Operators
		return true
	}
	return false
}

// checkKeyEncoding leaves the shape valid, so that a cluster that has the mapping still serves it. The finding has no
// SQL, because the constraint can fail statements of the application.
func (t *tableCheck) checkKeyEncoding() {
	for _, name := range t.mapping.KeyColumns {
		if t.root.findAttribute(name).CanMerge && t.mapping.GetName() != SystemTable {
			t.refuseTable("the database's encoding has two codes for some characters, so two values of key column %q of table %s "+
				"could share a key; use a UTF8 database, or add CHECK (convert_from(convert_to(%[3]s, 'UTF8'), 'UTF8') = %[3]s) "+
				"if the application allows it", name, t.root.Name, QuoteName(name))
		}
	}
}

// checkPartitionKey leaves the shape valid. It only warns if a partition shows that the operator sets the identity.
func (t *tableCheck) checkPartitionKey() {
	if columns := t.findKeyIndex(t.root).Columns; t.shape.IsPartitioned && !containsAll(columns, t.mapping.KeyColumns) {
		t.findings = append(t.findings, Finding{
			Problem: fmt.Sprintf("the key of the partitioned table %s has a column beside its primary key (%s), so a partition with the default replica identity blocks it; "+
				"use the primary key, or give each partition REPLICA IDENTITY FULL in the transaction that creates it", t.root.Name, strings.Join(columns, ", ")),
			IsWarning: slices.ContainsFunc(t.Members, func(m member) bool {
				return m.isLeaf() && containsAll(m.listIdentityColumns(m.Identity), t.mapping.KeyColumns)
			}),
		})
	}
}

// listIdentityColumns returns the columns whose old values an update or a delete sends.
func (m *member) listIdentityColumns(identity string) (names []string) {
	for _, attribute := range m.Attributes {
		if identity == "f" {
			names = append(names, attribute.Name)
		}
	}
	for _, index := range m.Indexes {
		if index.IsValid && (identity == "d" && index.IsPrimary || identity == "i" && index.IsIdentity) {
			names = index.Columns
		}
	}
	return names
}

// checkIdentity requires that the replica identity of the leaf m covers the key, and that PostgreSQL accepts
// updates of m once it is published.
func (t *tableCheck) checkIdentity(m *member) {
	keyColumns, columns, clause := t.mapping.KeyColumns, m.listIdentityColumns(m.Identity), ""
	if !containsAll(columns, keyColumns) {
		// The new identity keeps the old one's columns, which another mapping of the table may use.
		required := slices.Concat(keyColumns, columns)
		columns, clause = m.listIdentityColumns("f"), "FULL"
		for _, index := range m.Indexes {
			if index.IsValid && containsAll(index.Columns, required) && containsAll(keyColumns, index.Columns) {
				columns, clause = index.Columns, "USING INDEX "+index.Name
			}
		}
		if m.OtherSubscriber != "" {
			t.refuseTable("the replica identity of table %s omits a key column, and %s depends on that identity; use its columns as the key", m.Name, m.OtherSubscriber)
		}
	}
	for _, name := range columns {
		if generated := m.findAttribute(name).Generated; generated == "v" {
			t.refuseTable("table %s needs REPLICA IDENTITY FULL or has it, with which PostgreSQL rejects its updates once it is published, because column %q is virtual; use the primary key as key and identity", m.Name, name)
		} else if generated != "" && t.serverVersion >= generatedColumnsVersion {
			t.requireGeneratedColumns()
		} else if generated != "" {
			t.unpublishedIdentityColumn = name
		}
	}
	if clause != "" {
		t.requireSQL(formatAlterTableSQL(m.Name, "REPLICA IDENTITY "+clause), "the replica identity of table %s omits a key column", m.Name)
	}
}

// checkUpgrade concerns a replica identity with a generated column, which PostgreSQL 17 cannot publish. pg_upgrade keeps
// the publication, under which 18 rejects every update of the table. It leaves the shape valid. A further unique index
// would avoid REPLICA IDENTITY FULL, but makes concurrent upserts on the primary key fail.
func (t *tableCheck) checkUpgrade() {
	if t.unpublishedIdentityColumn == "" {
		return
	}
	hazard := fmt.Sprintf("with the generated column %q in its replica identity, PostgreSQL 18 rejects the updates of table %s "+
		"unless publication %s is dropped before pg_upgrade; the primary key as key and identity avoids that",
		t.unpublishedIdentityColumn, t.root.Name, t.schema)
	for i := range t.findings {
		t.findings[i].Hazard = cmp.Or(t.findings[i].Hazard, hazard)
	}
	if len(t.findings) == 0 {
		t.findings = append(t.findings, Finding{IsWarning: true, Problem: hazard})
	}
}
