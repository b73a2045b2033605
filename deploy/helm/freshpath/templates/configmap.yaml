# A node reads these files only until it has the cluster's stored settings, so a change of them replaces no pod.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "freshpath.selector" (dict "Release" .Release) | nindent 4 }}
data:
  topology.yaml: | {{- include "freshpath.topology" . | nindent 4 }}
  {{- with .Values.config }}
  config.yaml: {{ toJson . }}
  {{- end }}
