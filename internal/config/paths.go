package config

import (
	"regexp"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// MaxPathCount bounds Config.Paths.
	MaxPathCount = 64
	// MaxTableCount bounds Config.Tables.
	MaxTableCount = 256

	maxAge    = 365 * 24 * time.Hour
	maxWeight = 1000
	// An omitted max_stale is the larger of defaultMaxStale and defaultMaxStaleFactor budgets.
	defaultMaxStale       = time.Hour
	defaultMaxStaleFactor = 10
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// pathDeclaration is a Path whose tables are not linked yet.
type pathDeclaration struct {
	path   *Path
	tables []yamlfile.Field
}

func parsePaths(field yamlfile.Field) []pathDeclaration {
	var declarations []pathDeclaration
	for _, entry := range listBoundedEntries(field, MaxPathCount) {
		declarations = append(declarations, parsePath(entry))
	}
	if len(declarations) == 0 {
		field.Fail("at least one path is required; omit the field to keep the default paths")
	}
	return declarations
}

func parsePath(field yamlfile.Field) pathDeclaration {
	checkName(field, "path", field.Name)
	fields := field.GetMapping("tables", "budget", "policy", "max_stale", "weight")
	path := &Path{Name: field.Name, Weight: fields["weight"].ParseInt(1, 1, maxWeight)}
	path.Limits.Budget = fields["budget"].Require().ParseDuration(0, time.Millisecond, maxAge)
	path.Policy = yamlfile.ParseChoice(fields["policy"], freshness.PolicyEscalate,
		freshness.PolicyEscalate, freshness.PolicyDegrade, freshness.PolicyRefuse)
	path.Limits.MaxStale = parseMaxStale(fields["max_stale"], path)
	tables := fields["tables"].ListItems()
	if len(tables) == 0 {
		fields["tables"].Fail("at least one table is required")
	}
	for _, table := range tables {
		checkName(table, "table", table.ParseString())
	}
	return pathDeclaration{path: path, tables: tables}
}

func parseMaxStale(field yamlfile.Field, path *Path) time.Duration {
	if path.Policy != freshness.PolicyDegrade {
		if field.IsSet() {
			field.Fail("it applies only to policy degrade; policy %s never answers past its budget", path.Policy)
		}
		return 0
	}
	fallback := min(max(defaultMaxStale, defaultMaxStaleFactor*path.Limits.Budget), maxAge)
	maxStale := field.ParseDuration(fallback, 0, maxAge)
	if maxStale < path.Limits.Budget {
		field.Fail("%s is below the budget of %s; max_stale is the total age, not the time past the budget",
			yamlfile.FormatDuration(maxStale), yamlfile.FormatDuration(path.Limits.Budget))
	}
	return maxStale
}

func checkName(field yamlfile.Field, kind, name string) {
	switch {
	case strings.HasPrefix(name, "_"):
		field.Fail("%s name %.80q starts with \"_\", which is reserved for system rows", kind, name)
	case !validName.MatchString(name):
		field.Fail("%s name %.80q is invalid: use 1 to 64 letters, digits, \"_\", \"-\" or \".\", starting with a letter or digit", kind, name)
	}
}

// computeShedRank counts the distinct pairs of a weight and a budget that are shed after those of path.
func computeShedRank(path *Path, paths []*Path) lookup.ShedRank {
	laterPairs := map[[2]int64]bool{}
	for _, other := range paths {
		if other.Weight > path.Weight || other.Weight == path.Weight && other.Limits.Budget < path.Limits.Budget {
			laterPairs[[2]int64{int64(other.Weight), int64(other.Limits.Budget)}] = true
		}
	}
	return lookup.ShedRank(min(len(laterPairs), lookup.ShedRankCount-1))
}
