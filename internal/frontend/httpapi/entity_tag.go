package httpapi

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

var ifMatchPattern = regexp.MustCompile(`^([0-9]+)(?:-([0-9a-f]+))?$`)

// formatClusterHash distinguishes the versions of this cluster from the same numbers in another. It is a hash
// because the key of session cookies can follow from the cluster ID.
func (a *api) formatClusterHash() string {
	return strconv.FormatUint(xxh3.HashString(a.env.Endpoint.GetClusterID()), 16)
}

func (a *api) formatEntityTag(version freshness.CommitIndex) string {
	return `"` + formatIndex(version) + "-" + a.formatClusterHash() + `"`
}

// parseIfMatch returns the version in an entity tag of this cluster, or a version that stands alone.
func (a *api) parseIfMatch(tag string) (freshness.CommitIndex, error) {
	hasJoined := a.env.Endpoint.GetClusterID() != ""
	if parts := ifMatchPattern.FindStringSubmatch(strings.Trim(tag, `"`)); parts != nil {
		if clusterHash := parts[2]; clusterHash != "" && clusterHash != a.formatClusterHash() {
			if !hasJoined {
				return 0, newUnavailableError(StartingReason)
			}
			message := fmt.Sprintf("If-Match=%.40q is the ETag of another cluster, and nothing was written", tag)
			return 0, newStatusError(http.StatusPreconditionFailed, service.CodeConflict, message)
		}
		if version, err := strconv.ParseUint(parts[1], 10, 63); err == nil {
			return freshness.CommitIndex(version), nil
		}
	}
	return 0, fmt.Errorf(`invalid If-Match=%.40q: expected one ETag or one version, such as "42"`, tag)
}

// hasEntityTag makes the weak comparison of If-None-Match.
func hasEntityTag(list, entityTag string) bool {
	return list != "" && slices.ContainsFunc(strings.Split(list, ","), func(tag string) bool {
		tag = strings.TrimPrefix(strings.TrimSpace(tag), "W/")
		return tag == "*" || tag == entityTag
	})
}
