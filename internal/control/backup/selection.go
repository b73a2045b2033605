package backup

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
)

// Selection says which rows a snapshot has.
type Selection struct {
	// Tables is empty for all base tables.
	Tables []string
	// AllowsStale waives the writes that were acknowledged before the call.
	AllowsStale bool
	// Parts, if set, are the replicas from which a node that merges the shards must take the rows.
	Parts []stream.Part
}

// encodeQuery writes a part as its slots and the names of its holders, with spaces between them.
func (s Selection) encodeQuery() string {
	query := url.Values{"table": s.Tables, "allow_stale": {strconv.FormatBool(s.AllowsStale)}}
	for _, part := range s.Parts {
		words := []string{part.Slots.String()}
		for _, holder := range part.Holders {
			words = append(words, holder.Name)
		}
		query.Add("part", strings.Join(words, " "))
	}
	return query.Encode()
}

// decodeSelection requires that the parts, if there are any, are ascending and hold every slot.
func decodeSelection(query url.Values, placement *topology.Map) (Selection, error) {
	selection := Selection{Tables: query["table"], AllowsStale: query.Get("allow_stale") == "true"}
	var end keyspace.Slot
	for i, text := range query["part"] {
		slotsText, names, _ := strings.Cut(text, " ")
		slots, err := config.ParseSlotRange(slotsText)
		if err != nil || slots.Start != end || i == len(query["part"])-1 && slots.End != keyspace.SlotCount {
			return selection, newRefusal("part=%.80q: the parts must hold every slot once, in ascending order", text)
		}
		part := stream.Part{Slots: slots}
		for name := range strings.FieldsSeq(names) {
			if holder, isListed := placement.FindNode(name); isListed && holder.Role == topology.RoleReplica {
				part.Holders = append(part.Holders, holder)
			}
		}
		if len(part.Holders) == 0 {
			return selection, fmt.Errorf("the latest rows of slots=%s are on replicas=%.200q, which this node's topology lacks",
				slots, names)
		}
		selection.Parts, end = append(selection.Parts, part), slots.End
	}
	return selection, nil
}
