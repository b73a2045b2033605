{{- range $role, $podCount := include "freshpath.podCounts" . | fromYaml }}
{{- if $podCount }}
{{- $selector := include "freshpath.selector" (dict "Release" $.Release "role" $role) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $selector | nindent 4 }}
spec:
  maxUnavailable: 1
  # A source member that is not ready can still have the evidence that the recovery of the others needs.
  # All builders are unready while they build a new view, and they serve the present ones meanwhile.
  # A replica that applies its stream late is unready, and still serves the paths with longer budgets.
  unhealthyPodEvictionPolicy: {{ has $role (list "source" "view" "replica") | ternary "IfHealthyBudget" "AlwaysAllow" }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
{{- end }}
{{- end }}
