package recovery

import (
	"maps"
	"time"
)

// Generation numbers the recoveries of one member. Evidence on a host that the member has left still matches
// the data directory there. But the member has recovered on its next host, and a recovery ends only once
// enough members to intersect every quorum have stored its generation. Those refute an earlier one.
type Generation struct {
	Number uint64 `json:"number"`
	// Incarnation is that of the process that recovered.
	Incarnation uint64 `json:"incarnation"`
}

// GenerationTable holds the latest known Generation of each member name. It is immutable.
type GenerationTable map[string]Generation

func (m *Machine) recordGeneration(name string, latest Generation) {
	if latest.Number > m.generations[name].Number {
		table := GenerationTable{}
		maps.Copy(table, m.generations)
		table[name] = latest
		m.generations, m.effects.Generations = table, table
	}
}

func (m *Machine) getOwnGeneration() Generation { return m.generations[m.config.Name] }

// startGenerationAfter follows the wall clock, so that the number also exceeds those that only an absent member
// has stored. A lower one would cost another recovery.
func (m *Machine) startGenerationAfter(previous Generation, wallTime time.Time) {
	number := max(previous.Number+1, uint64(max(0, wallTime.UnixMilli())))
	m.recordGeneration(m.config.Name, Generation{Number: number, Incarnation: m.config.Incarnation})
}

// mergeGenerations takes the table of a report, and exceeds the generation of an earlier process of this member.
func (m *Machine) mergeGenerations(reported GenerationTable, wallTime time.Time) {
	for name, latest := range reported {
		if name != m.config.Name {
			m.recordGeneration(name, latest)
		} else if latest != m.getOwnGeneration() && latest.Number >= m.getOwnGeneration().Number {
			m.startGenerationAfter(latest, wallTime)
		}
	}
}

func (m *Machine) confirmsGeneration(answer Report) bool {
	return answer.Generations[m.config.Name] == m.getOwnGeneration()
}
