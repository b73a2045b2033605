package settings

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
)

// part is one of the separately versioned parts of a Document.
type part int

const (
	partConfig part = iota
	partTopology
	partCredentials
	partCluster
)

// findPart returns the part of a top-level field. A new field must have the prefix of its part, so that a binary that
// does not know the field merges it with that part.
func findPart(fieldName string) part {
	switch prefix, _, _ := strings.Cut(fieldName, "_"); prefix {
	case "topology", "removed":
		return partTopology
	case "credentials", "revoked":
		return partCredentials
	case "cluster":
		return partCluster
	}
	return partConfig
}

func (v Versions) getPart(selected part) uint64 {
	return [...]uint64{v.Config, v.Topology, v.Credentials, uint64(v.Cluster)}[selected]
}

// objectID identifies a JSON object across the changes of a Document. The path of an object with a name, such as a node
// or a credential, starts at that name, so it may move between lists. The Document itself has an empty path.
type objectID struct {
	part part
	path string
}

// unknownField is a field that another release has written. A Document keeps it for as long as its object exists.
type unknownField struct {
	object objectID
	name   string
	value  any
}

// knownFields is a Document without its JSON methods.
type knownFields Document

// UnmarshalJSON implements json.Unmarshaler.
func (d *Document) UnmarshalJSON(content []byte) error {
	*d = Document{}
	if decodeStrictly(content, (*knownFields)(d)) == nil {
		return nil
	}
	if err := json.Unmarshal(content, (*knownFields)(d)); err != nil {
		return err
	}
	knownObjects := d.indexKnownObjects()
	for id, object := range indexObjects(content) {
		for name, value := range object {
			known, isObjectKnown := knownObjects[id]
			if _, isKnown := known[name]; isObjectKnown && !isKnown && (id.path != "" || id.part == findPart(name)) {
				d.unknownFields = append(d.unknownFields, unknownField{id, name, value})
			}
		}
	}
	return nil
}

// MarshalJSON implements json.Marshaler. It sorts the fields by name, so that every release has the same result.
func (d Document) MarshalJSON() ([]byte, error) {
	objects := d.indexKnownObjects()
	for _, field := range d.unknownFields {
		if object := objects[field.object]; object != nil && object[field.name] == nil {
			object[field.name] = field.value
		}
	}
	return json.Marshal(objects[objectID{}])
}

func decodeStrictly(content []byte, result any) error {
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	return decoder.Decode(result)
}

func (d *Document) indexKnownObjects() map[objectID]map[string]any {
	content, _ := json.Marshal((*knownFields)(d)) // Strings and numbers cannot fail to be encoded.
	return indexObjects(content)
}

// indexObjects returns every object of content, which is the valid JSON of a Document. Each part has the root.
func indexObjects(content []byte) map[objectID]map[string]any {
	var root map[string]any
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.UseNumber()
	_ = decoder.Decode(&root)
	objects := map[objectID]map[string]any{}
	for name, value := range root {
		objects[objectID{part: findPart(name)}] = root
		addObjects(objects, objectID{findPart(name), "." + name}, value)
	}
	return objects
}

func addObjects(objects map[objectID]map[string]any, id objectID, value any) {
	switch value := value.(type) {
	case map[string]any:
		objects[id] = value
		for name, child := range value {
			addObjects(objects, objectID{id.part, id.path + "." + name}, child)
		}
	case []any:
		for _, element := range value {
			object, _ := element.(map[string]any)
			if name, hasName := object["name"].(string); hasName {
				addObjects(objects, objectID{id.part, "[" + name + "]"}, object)
			}
		}
	}
}

// mergeUnknownFields returns those of d, with each part that is newer in other replaced.
func (d *Document) mergeUnknownFields(other *Document) []unknownField {
	own, offered := d.GetVersions(), other.GetVersions()
	isNewer := func(field unknownField) bool {
		return offered.getPart(field.object.part) > own.getPart(field.object.part)
	}
	merged := slices.DeleteFunc(slices.Clone(d.unknownFields), isNewer)
	for _, field := range other.unknownFields {
		if isNewer(field) {
			merged = append(merged, field)
		}
	}
	return merged
}

// HideCredentials removes the content of that part from d, which must be a copy.
func (d *Document) HideCredentials() {
	d.Credentials, d.RevokedNames, d.RevokedHashes = nil, nil, nil
	d.unknownFields = slices.DeleteFunc(slices.Clone(d.unknownFields), func(field unknownField) bool {
		return field.object.part == partCredentials
	})
}
