package chart

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func renderChart(t *testing.T, flags ...string) string {
	arguments := []string{"template", releaseName, chartDirectory, requiredValues}
	return requireSuccess(t, "helm", append(arguments, flags...)...)
}

func TestEveryOptionPassesTheAPIServer(t *testing.T) {
	t.Parallel()
	namespace := createNamespace(t)
	manifest := renderChart(t, "--values", testcluster.WriteFile(t, "values.yaml", `
imagePullSecrets: [{name: registry}]
postgresSecret: "123"
config: "\n  postgres: {}"
storageClassName: fast
shards: 2
gateway: {count: 2, cpu: 0.5, priorityClassName: high}
source: {nodeSelector: {disk: ssd}, tolerations: [{key: storage, operator: Exists}], podAnnotations: {a: "true"}}`))
	validate := func(manifest string) (output string, exitCode int) {
		return testcluster.RunProgram(t, "kubectl", "create", "--dry-run=server", "--validate=strict",
			"--warnings-as-errors", "--namespace", namespace,
			"--filename", testcluster.WriteFile(t, "manifest.yaml", manifest))
	}
	output, exitCode := validate(manifest)
	require.Zero(t, exitCode, output)
	require.Equal(t, 5, strings.Count(output, "statefulset.apps/"), output)
	require.Equal(t, 5, strings.Count(output, "poddisruptionbudget.policy/"), output)

	output, _ = validate(strings.Replace(manifest, "livenessProbe:", "healthProbe:", 1))
	require.Contains(t, output, "unknown field")
}

func TestPodsRunOnlyANodeWithAMemoryLimit(t *testing.T) {
	t.Parallel()
	for decoder := yaml.NewDecoder(strings.NewReader(renderChart(t, "--set=gateway.count=2"))); ; {
		var object struct {
			Kind string
			Spec struct {
				Template struct {
					Spec struct {
						InitContainers []any `yaml:"initContainers"`
						Containers     []struct {
							Command, Args []string
							Lifecycle     struct {
								PostStart any `yaml:"postStart"`
							}
							Resources struct{ Requests, Limits map[string]string }
						}
					}
				}
			}
		}
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			return
		}
		require.NoError(t, err)
		require.Contains(t, []string{"StatefulSet", "PodDisruptionBudget", "Service", "ConfigMap"}, object.Kind)
		if spec := object.Spec.Template.Spec; object.Kind == "StatefulSet" {
			require.Empty(t, spec.InitContainers)
			require.Len(t, spec.Containers, 1)
			c := spec.Containers[0]
			require.Equal(t, "node", append(c.Command, c.Args...)[0])
			require.Nil(t, c.Lifecycle.PostStart)
			require.Equal(t, map[string]string{"memory": c.Resources.Requests["memory"]}, c.Resources.Limits)
		}
	}
}

func renderTopology(t *testing.T, values string) *topology.Map {
	manifest := renderChart(t, "--show-only=templates/configmap.yaml", "--set="+values)
	var configMap struct{ Data map[string]string }
	require.NoError(t, yaml.Unmarshal([]byte(manifest), &configMap))
	placement, err := config.ParseTopology("topology.yaml", []byte(configMap.Data["topology.yaml"]))
	require.NoError(t, err)
	return placement
}

func TestHigherCountsChangeNoExistingNode(t *testing.T) {
	t.Parallel()
	grown := renderTopology(t, "shards=2,view.count=4,replica.countPerShard=3,cache.countPerShard=4")
	require.Subset(t, grown.Nodes, renderTopology(t, "shards=2").Nodes)
}

func TestTopologyEqualsTheGeneratedOne(t *testing.T) {
	t.Parallel()
	describeNodes := func(placement *topology.Map) (descriptions []string) {
		for _, node := range placement.Nodes {
			index := node.Name[strings.LastIndex(node.Name, "-"):]
			descriptions = append(descriptions, fmt.Sprintln(node.Role, index, node.Region, node.Slots, node.IsHead))
		}
		return descriptions
	}
	for _, shape := range []localcluster.Shape{
		{Regions: 1, Sources: 3, Shards: 1, Replicas: 2, Caches: 3, Views: 0},
		{Regions: 1, Sources: 3, Shards: 3, Replicas: 2, Caches: 2, Views: 4},
		{Regions: 1, Sources: 5, Shards: 7, Replicas: 3, Caches: 4, Views: 7, Gateways: 2},
	} {
		actual := renderTopology(t, fmt.Sprintf(
			"source.count=%d,shards=%d,replica.countPerShard=%d,"+
				"cache.countPerShard=%d,view.count=%d,viewShards=%d,gateway.count=%d",
			shape.Sources, shape.Shards, shape.Replicas, shape.Caches, shape.Views, max(1, shape.Views/2), shape.Gateways))
		expected, err := localcluster.PlanTopology(shape, 7001)
		require.NoError(t, err)
		require.ElementsMatch(t, describeNodes(expected), describeNodes(actual))
	}
}

func TestBadValuesAreRefused(t *testing.T) {
	t.Parallel()
	for values, expected := range map[string]string{
		"image=":                "/image",
		"caches.count=3":        "caches",
		"cache.count=3":         "/cache/count",
		"cache.countPerShard=1": "/cache/countPerShard",
		"view.memory=4096m":     "/view/memory",
		"view.count=1":          "view.count=1: expected 0 or at least 2",
		"viewShards=2":          "viewShards=2: expected at most shards=1",
		"shards=2,viewShards=2": "view.count=2: expected 2 for each of viewShards=2",
		"source.count=2":        "source.count=2: expected at least 3",
		"config=shop.yaml":      "--set-file config=FILE",
		"config=postgres: null": "needs both postgresSecret and a config",
		"postgresSecret=a":      "needs both postgresSecret and a config",
	} {
		output, exitCode := testcluster.RunProgram(t,
			"helm", "template", chartDirectory, requiredValues, "--set", values)
		require.NotZero(t, exitCode, values)
		require.Contains(t, output, expected, values)
	}
}

func TestBudgetProtectsUnreadyBuilders(t *testing.T) {
	t.Parallel()
	_, budget, _ := strings.Cut(renderChart(t, "--show-only=templates/disruption-budgets.yaml"), "name: "+releaseName+"-view\n")
	budget, _, _ = strings.Cut(budget, "\n---")
	require.Contains(t, budget, "unhealthyPodEvictionPolicy: IfHealthyBudget")
}
