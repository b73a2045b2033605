package settings

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// checkStandalone refuses a further member of a standalone source, which would never add it.
func checkStandalone(database Database, previous, next *topology.Map) error {
	for _, listed := range next.ListAllNodes() {
		if listed.Role != topology.RoleSource {
			continue
		}
		if _, isKnown := previous.FindNode(listed.Name); !isKnown && database.GetDetails()["is_standalone"] == true {
			return fmt.Errorf("it adds the member %s to a standalone source; restore a backup into a new cluster "+
				"whose source has three members, or is not standalone", listed.Name)
		}
	}
	return nil
}
