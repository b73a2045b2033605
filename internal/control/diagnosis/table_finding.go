package diagnosis

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// diagnoseTables reports the failures that concern the content of tables, and age no node.
func (f *Fleet) diagnoseTables() (findings []Finding) {
	if f.Config.Restore.IsRunning {
		findings = append(findings, Finding{Cause: CauseRestore, Detail: config.RestoringReason, Regions: f.listRegions()})
	}
	builders, members := f.listActive(topology.RoleView, ""), selectNodes(f.listActive(topology.RoleSource, ""), f.IsCurrent)
	for _, table := range f.Config.Tables {
		if reported := f.diagnoseTableProblem(table.Name, members); reported != nil {
			findings = append(findings, reported...)
		} else if view := table.View; view != nil && view.Refusal != "" && !view.AwaitsColumns {
			detail := table.Name + ": " + view.Refusal
			findings = append(findings,
				Finding{Cause: CauseTableBlocked, Detail: detail, Regions: f.listRegions(), Table: table.Name})
		} else if view != nil {
			findings = append(findings, f.diagnoseView(table.Name, builders)...)
		}
	}
	return findings
}

func (f *Fleet) diagnoseTableProblem(table string, members []*Node) []Finding {
	for _, member := range members {
		index := slices.IndexFunc(member.TableProblems, func(problem TableProblem) bool { return problem.Table == table })
		if index < 0 {
			continue
		}
		problem := member.TableProblems[index]
		cause, detail := CauseTableBlocked, fmt.Sprintf("%s on %s: %s", table, member.Name, problem.Cause)
		switch problem.State {
		case "loading":
			cause = CauseTableLoading
		case "replacing":
			detail += ", and the earlier one is served meanwhile"
			return []Finding{{Cause: CauseTableLoading, Detail: detail, Table: table}}
		case "ready":
			cause, detail = CauseFailedRows, fmt.Sprintf("%s has %d on %s: %s", table, problem.FailedRowCount, member.Name, problem.Cause)
		}
		return []Finding{{Cause: cause, Detail: detail, Regions: f.listRegions(), Table: table}}
	}
	return nil
}

func (f *Fleet) diagnoseView(view string, builders []*Node) (findings []Finding) {
	if stopped := selectNodes(builders, func(node *Node) bool { return node.Views[view].State == viewOutOfMemory }); len(stopped) > 0 {
		detail := fmt.Sprintf("%s does not fit builder.max_memory on %s", view, describeNodes(stopped))
		findings = append(findings, Finding{Cause: CauseViewMemory, Detail: detail, Regions: f.listRegions(), Table: view})
	}
	if failing := selectNodes(builders, func(node *Node) bool { return node.Views[view].FailedRowCount > 0 }); len(failing) > 0 {
		detail := fmt.Sprintf("%s has %d on %s, whose log has the cause", view, failing[0].Views[view].FailedRowCount, failing[0].Name)
		findings = append(findings, Finding{Cause: CauseFailedRows, Detail: detail, Regions: f.listRegions(), Table: view})
	}
	return findings
}
