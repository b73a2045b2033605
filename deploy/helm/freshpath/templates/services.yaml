{{- $selector := include "freshpath.selector" (dict "Release" .Release) }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $selector | nindent 4 }}
spec:
  clusterIP: None
  # Nodes become ready only after they have found each other.
  publishNotReadyAddresses: true
  selector: {{- $selector | nindent 4 }}
  ports:
    - {name: https, port: 7002}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-cache
  labels: {{- $selector | nindent 4 }}
spec:
  selector: {{- include "freshpath.selector" (dict "Release" .Release "role" "cache") | nindent 4 }}
  ports:
    - {name: resp, port: 7001}
    - {name: https, port: 7002}
