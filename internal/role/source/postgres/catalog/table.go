package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// maxListedProblemCount bounds the cause of a refusal, since each partition can have a problem.
const maxListedProblemCount = 3

// maxShapeBytes leaves room for the rest of a table's record, which is one value.
const maxShapeBytes = keyspace.MaxValueBytes * 7 / 8

const moneyOID = 790

// tableCheck derives the Shape and the findings of one mapping.
type tableCheck struct {
	*Catalog
	*relation
	mapping  *config.PostgresTable
	root     *member
	shape    *Shape
	details  TableDetails
	findings []Finding
	// layoutIndexes holds the Leaf.Layout for each member.TemplateOID.
	layoutIndexes map[uint32]int
	// unpublishedIdentityColumn is a generated column in the replica identity of a leaf on PostgreSQL 17, or "".
	unpublishedIdentityColumn string
}

// checkTable adds the findings of a mapping, whose table r may be nil. It returns a shape if the stream carries
// every change of the table, and otherwise the cause.
func (c *Catalog) checkTable(mapping *config.PostgresTable, r *relation) (*Shape, string) {
	t := &tableCheck{Catalog: c, relation: r, mapping: mapping, layoutIndexes: map[uint32]int{}}
	if r == nil {
		t.refuseTable("table %s does not exist", mapping.From)
	} else {
		t.buildShape()
	}
	// A statement for a table that is refused could break the application, as its publication without a replica identity does.
	hasSQL := func(finding Finding) bool { return finding.SQL != "" }
	refusals := slices.DeleteFunc(slices.Clone(t.findings), hasSQL)
	if len(refusals) > 0 {
		t.findings = refusals
	}
	var problems []string
	for _, finding := range t.findings[:min(len(t.findings), maxListedProblemCount)] {
		problems = append(problems, finding.Problem)
	}
	if len(refusals) == 0 {
		t.checkUpgrade()
		t.checkPartitionKey()
		t.checkKeyEncoding()
		t.checkAccess(t.shape.Columns)
	}
	for _, finding := range t.findings {
		if name := mapping.GetName(); name != SystemTable {
			finding.Table = name
		}
		c.addFinding(finding)
	}
	if problems != nil {
		return nil, strings.Join(problems, "; ")
	}
	c.Details[mapping.GetName()] = t.details
	return t.shape, ""
}

func (t *tableCheck) requireSQL(sql, format string, arguments ...any) {
	if finding := (Finding{Problem: fmt.Sprintf(format, arguments...), SQL: sql}); !slices.Contains(t.findings, finding) {
		t.findings = append(t.findings, finding)
	}
}

func (t *tableCheck) refuseTable(format string, arguments ...any) {
	t.requireSQL("", format, arguments...)
}

// suspendTable leaves the shape valid, except for SystemTable, which has no status row.
func (t *tableCheck) suspendTable(format string, arguments ...any) {
	if t.details.Suspension = fmt.Sprintf(format, arguments...); t.mapping.GetName() == SystemTable {
		t.refuseTable("%s", t.details.Suspension)
	}
}

func (t *tableCheck) buildShape() {
	t.root = &t.Members[0]
	for _, member := range t.Members {
		if member.Kind != "r" && member.Kind != "p" || t.root.isLeaf() && len(t.Members) > 1 {
			t.refuseTable("%s is not an ordinary or a partitioned table: views, foreign tables and inheritance parents are not supported", member.Name)
			return
		}
	}
	t.shape = &Shape{
		RowFormat: RowFormat{From: t.root.Name, KeyLiterals: t.mapping.KeyLiterals, IsSingleValue: t.mapping.ValueColumn != ""},
		OID:       t.root.OID, Membership: t.root.Membership, IsPartitioned: !t.root.isLeaf(), Leaves: map[uint32]Leaf{}, Labels: map[uint32]map[string]string{},
	}
	if !t.resolveColumns() || !t.checkKey() {
		return
	}
	for _, column := range t.shape.Columns {
		t.shape.ColumnNumbers = append(t.shape.ColumnNumbers, t.root.findAttribute(column.Name).Number)
	}
	for i := range t.Members {
		if member := &t.Members[i]; member.isLeaf() {
			t.shape.Leaves[member.OID] = t.buildLeaf(member)
			if member.IsDefault {
				t.details.DefaultLeaves = append(t.details.DefaultLeaves, member.OID)
			}
		} else {
			t.details.ParentOIDs = append(t.details.ParentOIDs, member.OID)
		}
	}
	t.details.AttributeCount = t.root.AttributeCount
	otherVersions := fmt.Sprint(t.root.AttributeCount)
	for _, other := range t.root.Attributes {
		if !slices.Contains(t.shape.ColumnNumbers, other.Number) {
			otherVersions += " " + other.Version
		}
	}
	t.details.NameVersions = NameVersions{Table: t.NameVersion, OtherColumns: xxh3.HashString(otherVersions)}
	t.checkShapeSize()
	// PostgreSQL rejects updates of a published table without a replica identity, so this comes last.
	t.checkPublication()
}

func (t *tableCheck) buildLeaf(m *member) Leaf {
	if !m.IsLogged {
		finding := Finding{SQL: formatAlterTableSQL(m.Name, "SET LOGGED"), Problem: "table " + m.Name + " writes no WAL; if it is too large to be rewritten within the timeout, alter it while it is not in use"}
		t.findings = append(t.findings, finding.guardSubscribers(cmp.Or(m.ImplicitPublication, t.root.ImplicitPublication), "table "+m.Name))
	}
	t.checkIdentity(m)
	leaf := Leaf{Attachment: fmt.Sprint(m.Attachment, " ", m.Membership), File: m.File, Layout: t.addLayout(m)}
	for _, index := range m.Indexes {
		if !containsAll(t.mapping.KeyColumns, index.Columns) {
			continue
		} else if index.IsValid {
			leaf.UniqueOIDs = append(leaf.UniqueOIDs, index.OIDs...)
		} else {
			leaf.BuildingOIDs = append(leaf.BuildingOIDs, index.OIDs...)
		}
	}
	return leaf
}

// addLayout returns the index of the columns of m in the shape's Layouts.
func (t *tableCheck) addLayout(m *member) int {
	if index, isKnown := t.layoutIndexes[m.TemplateOID]; isKnown {
		return index
	}
	sent := slices.DeleteFunc(slices.Clone(m.Attributes), func(a attribute) bool {
		return a.Generated == "v" || a.Generated != "" && (t.publication == nil || !t.publication.HasGenerated)
	})
	var layout []LeafColumn
	for _, column := range t.shape.Columns {
		own, position := m.findAttribute(column.Name), slices.IndexFunc(sent, func(a attribute) bool { return a.Name == column.Name })
		layout = append(layout, LeafColumn{Number: own.Number, Position: position, Version: own.Version})
	}
	t.layoutIndexes[m.TemplateOID], t.shape.Layouts = len(t.shape.Layouts), append(t.shape.Layouts, layout)
	return len(t.shape.Layouts) - 1
}

func (t *tableCheck) checkShapeSize() {
	// Strings and numbers always encode.
	if encoded, _ := json.Marshal(t.shape); len(encoded) > maxShapeBytes {
		t.refuseTable("the description of table %s, with partition_count=%d and the labels of its enum types, has %d bytes, above the limit of %d",
			t.root.Name, len(t.shape.Leaves), len(encoded), maxShapeBytes)
	}
}

// checkAccess concerns the connection, and leaves the shape valid. The stream needs no privilege on the table.
func (t *tableCheck) checkAccess(columns []Column) {
	if t.unusedLocale != "" && slices.ContainsFunc(columns, func(column Column) bool { return column.BaseOID == moneyOID }) {
		t.refuseTable("table %s has a money column, whose text depends on the locale; add lc_monetary=%s to the URL", t.root.Name, t.unusedLocale)
	}
	t.requireTableAccess(t.role, t.IsSchemaUsable, t.IsReadable)
	// The owner of the system table controls the cluster in any case.
	if t.mapping.GetName() != SystemTable {
		t.checkReader()
	}
	if t.HasRowSecurity {
		t.requireSQL("ALTER ROLE "+t.role+" BYPASSRLS;", "row security hides rows of table %s from a load, but not from the stream", t.root.Name)
	}
}

func (t *tableCheck) requireTableAccess(role string, isSchemaUsable, isReadable bool) {
	if !isSchemaUsable {
		t.requireSQL(fmt.Sprintf("GRANT USAGE ON SCHEMA %s TO %s;", t.Schema, role), "role %s may not use schema %s", role, t.Schema)
	}
	if !isReadable {
		t.requireSQL(fmt.Sprintf("GRANT SELECT ON %s TO %s;", t.root.Name, role), "role %s may not read table %s", role, t.root.Name)
	}
}

// formatAlterTableSQL bounds the time for which the statements of the application queue behind the table's lock.
func formatAlterTableSQL(table, action string) string {
	return "BEGIN; SET LOCAL statement_timeout = '1s'; ALTER TABLE " + table + " " + action + "; COMMIT;"
}

func (c *Catalog) formatAddTableSQL(table string) string {
	return fmt.Sprintf("ALTER PUBLICATION %s ADD TABLE %s;", c.schema, table)
}

func (t *tableCheck) checkPublication() {
	name := t.root.Name
	if t.publication != nil && t.publication.UsesRoot && (t.IsPartition || t.shape.IsPartitioned) {
		t.requireSQL("ALTER PUBLICATION "+t.schema+" SET (publish_via_partition_root = false);",
			"publication %s has publish_via_partition_root, which hides changes of the partitions of table %s", t.schema, name)
	}
	// Without publish_via_partition_root, a partition's own filter applies.
	if index := slices.IndexFunc(t.Members, func(m member) bool { return m.IsFiltered }); index >= 0 {
		t.refuseTable("publication %s filters the rows or columns of table %s; drop the table from it if nothing else uses it, or choose another postgres.name", t.schema, t.Members[index].Name)
	} else if t.root.Membership == 0 {
		t.requireSQL(t.formatAddTableSQL(name), "publication %s lacks table %s", t.schema, name)
	}
	t.checkInvisibleMemberships()
	for _, oid := range t.Version.PendingOIDs {
		if _, isUsed := t.shape.Labels[oid]; isUsed {
			t.suspendTable("a transaction in progress renames an enum label of table %s", name)
		} else if slices.ContainsFunc(t.Members, func(m member) bool { return m.OID == oid }) || t.publication != nil && oid == t.publication.OID {
			t.suspendTable("a transaction in progress changes the partitions of table %s, or how publication %s "+
				"publishes it", name, t.schema)
		}
	}
}

func (t *tableCheck) requireGeneratedColumns() {
	if t.publication != nil && !t.publication.HasGenerated {
		t.requireSQL("ALTER PUBLICATION "+t.schema+" SET (publish_generated_columns = stored);",
			"publication %s omits the generated columns of table %s; to change that reloads every table", t.schema, t.root.Name)
	}
}
