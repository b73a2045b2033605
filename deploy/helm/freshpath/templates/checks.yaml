{{- /* The conditions on values that values.schema.json cannot express or explain. */}}
{{- /* A pod's revision label has the StatefulSet's name and 11 more characters, and at most 63. */}}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,43}$" .Release.Name) }}
  {{- fail (printf "release name %q: expected a letter, then up to 43 letters, digits or hyphens" .Release.Name) }}
{{- end }}
{{- $config := fromYaml .Values.config }}
{{- if $config.Error }}
  {{- fail (printf "config is not a YAML mapping; pass the file with --set-file config=FILE: %s" $config.Error) }}
{{- end }}
{{- if ne (hasKey $config "postgres") (not (empty .Values.postgresSecret)) }}
  {{- fail "PostgreSQL needs both postgresSecret and a config with a postgres section, and the embedded source neither" }}
{{- end }}
{{- if and (not .Values.postgresSecret) (lt (int .Values.source.count) 3) }}
  {{- fail (printf "source.count=%v: expected at least 3, or each eviction stops the source" .Values.source.count) }}
{{- end }}
{{- range $role := list "gateway" "view" }}
  {{- if eq (int (get $.Values $role).count) 1 }}
    {{- fail (printf "%s.count=1: expected 0 or at least 2, or each eviction causes refusals" $role) }}
  {{- end }}
{{- end }}
{{- if gt (int .Values.viewShards) (int .Values.shards) }}
  {{- fail (printf "viewShards=%v: expected at most shards=%v" .Values.viewShards .Values.shards) }}
{{- end }}
{{- if and .Values.view.count (lt (int .Values.view.count) (mul 2 .Values.viewShards)) }}
  {{- fail (printf "view.count=%v: expected 2 for each of viewShards=%v" .Values.view.count .Values.viewShards) }}
{{- end }}
