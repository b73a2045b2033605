{{/* The selector of the release, or of its pods with .role. */}}
{{- define "freshpath.selector" -}}
app.kubernetes.io/name: freshpath
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{/* The domain of the headless Service, in which each pod has its name. */}}
{{- define "freshpath.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* A YAML mapping from each role to its number of pods. */}}
{{- define "freshpath.podCounts" -}}
source: {{ int .Values.source.count }}
gateway: {{ int .Values.gateway.count }}
replica: {{ mul .Values.replica.countPerShard .Values.shards }}
view: {{ int .Values.view.count }}
cache: {{ mul .Values.cache.countPerShard .Values.shards }}
{{- end }}

{{/* The nodes of `freshpath topology generate`, each with the name and the host of its pod. */}}
{{- define "freshpath.topology" -}}
{{- $shardCount := int .Values.shards -}}
nodes:
{{- range $role, $podCount := include "freshpath.podCounts" . | fromYaml }}
{{- range $index := until (int $podCount) }}
  {{- $isHead := and (eq $role "replica") (lt $index 2) (not $.Values.gateway.count) }}
  {{- $groupCount := 1 }}
  {{- if eq $role "view" }}
    {{- $groupCount = int $.Values.viewShards }}
  {{- else if and (has $role (list "replica" "cache")) (not $isHead) }}
    {{- $groupCount = $shardCount }}
  {{- end }}
  {{- $startShard := div (mul $shardCount (mod $index $groupCount)) $groupCount }}
  {{- $endShard := div (mul $shardCount (add1 (mod $index $groupCount))) $groupCount }}
  {{- $name := printf "%s-%s-%d" $.Release.Name $role $index }}
  {{- $host := printf "%s.%s" $name (include "freshpath.domain" $) }}
  - name: {{ $name }}
    role: {{ $role }}
    region: {{ quote $.Values.region }}
    slots: {{ div (mul 16384 $startShard) $shardCount }}-{{ sub (div (mul 16384 $endShard) $shardCount) 1 }}
    {{- if eq $role "cache" }}
    resp_address: {{ $host }}:7001
    {{- end }}
    http_address: {{ $host }}:7002
    node_address: {{ $host }}:7003
    {{- if $isHead }}
    is_head: true
    {{- end }}
{{- end }}
{{- end }}
{{- end }}
