package viewlang

import (
	"bytes"
	"math"
	"slices"
	"strconv"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// AppendInputKey appends the key of one input of the row at outputKey: the `from` key for inputIndex 0,
// and the joined keys for 1 through len(Joins). It requires HasKnownInputKeys, and does not allocate.
// If ok is false, buffer is returned unchanged and that input is absent: no such key can exist.
func (d *Definition) AppendInputKey(buffer, outputKey []byte, inputIndex int) (result []byte, ok bool) {
	suffix, ok := bytes.CutPrefix(outputKey, d.OutputMapping.prefix)
	switch {
	case !ok:
	case inputIndex == 0:
		result = append(append(buffer, d.OutputMapping.fromPrefix...), suffix...)
		ok = d.refusal != nil || d.from.matchesSuffix(result[len(buffer):])
	case d.Joins[inputIndex-1].Mapping != nil:
		result = append(append(buffer, d.Joins[inputIndex-1].Mapping.prefix...), suffix...)
	default:
		result, ok = d.renderJoinedKey(buffer, outputKey, d.Joins[inputIndex-1].key)
	}
	if !ok || len(result)-len(buffer) > keyspace.MaxKeyBytes {
		return buffer, false
	}
	return result, true
}

func (d *Definition) renderJoinedKey(buffer, outputKey []byte, key *keyTemplate) (result []byte, ok bool) {
	e := d.AcquireEvaluator()
	defer d.ReleaseEvaluator(e)
	e.fromKey, _ = d.OutputMapping.AppendFromKey(e.fromKey[:0], outputKey)
	if !e.MatchKey(e.fromKey) || e.matchFailure != nil {
		return buffer, false
	}
	result, _, err := key.render(buffer, e)
	return result, err == nil
}

// AppendRow appends the row at outputKey, given the stored values of its 1+len(Joins) input keys at one
// index. A row that fails is found, and is a lookup.EncodeRowFailure. It requires HasKnownInputKeys, and
// allocates only for operators, functions and failures.
func (d *Definition) AppendRow(buffer, outputKey []byte, inputs []Input) (result []byte, found bool) {
	result, found, _ = d.AppendRowWithin(buffer, outputKey, inputs, math.MaxInt)
	return result, found
}

// AppendRowWithin is AppendRow that can stop after stepLimit steps. The result is valid only if stepCount is at most that.
func (d *Definition) AppendRowWithin(
	buffer, outputKey []byte, inputs []Input, stepLimit int,
) (result []byte, found bool, stepCount int) {
	if len(inputs) != 1+len(d.Joins) || inputs[0].Version == 0 {
		return buffer, false, 0
	}
	if d.isConcatenation {
		if result, ok := d.concatenateInputs(buffer, inputs); ok {
			return result, true, 0
		}
	}
	e := d.AcquireEvaluator()
	defer d.ReleaseEvaluator(e)
	convert := func(index int, key []byte) Input {
		value := e.convertBaseValue(index, inputs[index].Value)
		d.ComputedMembers.RecordRow(key, value)
		return Input{Value: value, Version: inputs[index].Version}
	}
	e.fromKey, _ = d.OutputMapping.AppendFromKey(e.fromKey[:0], outputKey)
	if !e.MatchKey(e.fromKey) {
		return buffer, false, 0
	}
	e.machine.stepLimit, e.machine.totalStepCount = min(stepLimit, maxStepCount), 0
	result, _ = e.EvaluateMatch(buffer, e.fromKey, convert(0, e.fromKey), func(joinIndex int, key []byte) Input {
		if inputs[1+joinIndex].Version == 0 {
			return Input{}
		}
		return convert(1+joinIndex, key)
	})
	e.machine.stepLimit = maxStepCount
	_, terms := Contribution(result[len(buffer):]).Split()
	_, value := terms.ReadNext()
	return append(result[:len(buffer)], value...), len(value) > 0, e.machine.totalStepCount
}

// ConvertBaseValue returns a stored value of a base table as Evaluator.Evaluate takes it.
func (d *Definition) ConvertBaseValue(value []byte) []byte {
	if d.CanBaseRowsFail && IsFailure(value) {
		return StripKnownFields(value)
	}
	converted := ConvertToJSON(value)
	if d.CanBaseRowsFail && len(converted) == len(value) && value[0] == '"' {
		return slices.Concat([]byte{quotedTextMarker}, value)
	}
	return converted
}

// quotedTextMarker precedes a stored value that is a JSON string, to tell the text "a" from the text a. Like white
// space, it is skipped by parseValue.
const quotedTextMarker = 1

func trimQuotedTextMarker(row []byte) []byte { return bytes.TrimPrefix(row, []byte{quotedTextMarker}) }

// readWholeText is the inverse of ConvertBaseValue.
func readWholeText(row []byte) jsonValue {
	if row[0] == '"' {
		return parseValue(aliasString(row))
	}
	return newStringValue(aliasString(trimQuotedTextMarker(row)))
}

func (d *Definition) canConcatenate() bool {
	return d.where == nil && !slices.ContainsFunc(d.Joins, func(join Join) bool { return join.Mapping == nil }) &&
		!slices.ContainsFunc(d.columns, func(c column) bool {
			return !c.value.copiesWholeRow() && (c.value.program != nil || c.value.variables[0].kind != referenceVersion)
		})
}

// concatenateInputs needs no Evaluator. It fails if the row does, and leaves the cause to one.
func (d *Definition) concatenateInputs(buffer []byte, inputs []Input) (result []byte, ok bool) {
	if d.CanBaseRowsFail && slices.ContainsFunc(inputs, func(input Input) bool { return IsFailure(input.Value) }) {
		return nil, false
	}
	result = buffer
	for i := range d.columns {
		target := d.columns[i].value.variables[0]
		result = append(result, d.columns[i].prefix...)
		switch input := &inputs[target.index]; {
		case target.kind == referenceVersion:
			result = strconv.AppendUint(result, uint64(input.Version), 10)
		case input.Version == 0:
			result = append(result, "null"...)
		case IsValidJSON(input.Value):
			result = append(result, input.Value...)
		default:
			result = appendJSONString(result, aliasString(input.Value))
		}
		if len(result)-len(buffer) >= MaxRowBytes {
			return nil, false
		}
	}
	if d.columns[0].prefix != "" {
		result = append(result, '}')
	}
	return result, true
}
