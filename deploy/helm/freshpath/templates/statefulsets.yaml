{{- range $role, $podCount := include "freshpath.podCounts" . | fromYaml }}
{{- if $podCount }}
{{- $values := get $.Values $role }}
{{- $selector := include "freshpath.selector" (dict "Release" $.Release "role" $role) }}
{{- $isConnector := and (eq $role "source") $.Values.postgresSecret }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $selector | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $podCount }}
  # No source member is ready until the others run, and no pod's restart may wait for another pod.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would delete a source member while another one is down.
  updateStrategy:
    type: {{ eq $role "source" | ternary "OnDelete" "RollingUpdate" }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      {{- with $values.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: {{ add $.Values.shutdownDelaySeconds 30 }}
      {{- with $.Values.imagePullSecrets }}
      imagePullSecrets: {{ toJson . }}
      {{- end }}
      {{- range $field, $value := pick $values "nodeSelector" "tolerations" "priorityClassName" }}
      {{ $field }}: {{ toJson $value }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      {{- if eq $role "source" }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $selector | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
        {{- end }}
      containers:
        - name: freshpath
          image: {{ quote $.Values.image }}
          args:
            - node
            - --name=$(POD_NAME)
            - --listen-host=0.0.0.0
            - --data-dir=/var/lib/freshpath/node
            - --identity-dir=/etc/freshpath/node
            - --topology=/etc/freshpath/files/topology.yaml
            {{- if eq $role "cache" }}
            - --shutdown-delay={{ int $.Values.shutdownDelaySeconds }}s
            {{- end }}
            {{- if $.Values.config }}
            - --config=/etc/freshpath/files/config.yaml
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- if $isConnector }}
            - name: FRESHPATH_POSTGRES_URL
              valueFrom:
                secretKeyRef: {name: {{ quote $.Values.postgresSecret }}, key: url}
            {{- end }}
          ports:
            {{- if eq $role "cache" }}
            - {name: resp, containerPort: 7001}
            {{- end }}
            - {name: https, containerPort: 7002}
            - {name: node, containerPort: 7003}
          readinessProbe:
            httpGet: {path: /readyz, port: 7002, scheme: HTTPS}
            initialDelaySeconds: {{ int $.Values.readinessDelaySeconds }}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 3
          # /healthz answers before the data directory is open, and depends on no other node.
          livenessProbe:
            httpGet: {path: /healthz, port: 7002, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          terminationMessagePolicy: FallbackToLogsOnError
          # A node sizes its memory by the limit. A CPU limit would pause it, which ages its answers.
          resources:
            requests: {cpu: {{ quote $values.cpu }}, memory: {{ $values.memory }}}
            limits: {memory: {{ $values.memory }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/freshpath}
            - {name: temporary, mountPath: /tmp}
            - {name: files, mountPath: /etc/freshpath/files, readOnly: true}
            - {name: identity, mountPath: /etc/freshpath/node, readOnly: true}
            {{- if $isConnector }}
            - {name: postgres, mountPath: /etc/freshpath/postgres, readOnly: true}
            {{- end }}
      # /dev/shm must remain that of the pod: a source member trusts its disk only with the evidence that it keeps there.
      volumes:
        - name: temporary
          emptyDir: {}
        - name: files
          configMap: {name: {{ $.Release.Name }}}
        - name: identity
          secret: {secretName: {{ quote $.Values.identitySecret }}, defaultMode: 0440}
        {{- if $isConnector }}
        - name: postgres
          secret: {secretName: {{ quote $.Values.postgresSecret }}, defaultMode: 0440}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- if kindIs "string" $.Values.storageClassName }}
        storageClassName: {{ quote $.Values.storageClassName }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
{{- end }}
{{- end }}
