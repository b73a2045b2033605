# UNTESTED: this manifest has never been applied.
# Three pods, each a region with a source member, two replicas, a view builder and a cache.
# docs/operate/deployment.md creates the ConfigMap and the Secret, and runs `freshpath source init` once.
apiVersion: v1
kind: Service
metadata:
  name: freshpath
spec:
  clusterIP: None
  # The source starts only when its members have found each other.
  publishNotReadyAddresses: true
  selector: {app: freshpath}
---
apiVersion: v1
kind: Service
metadata:
  name: freshpath-cache
spec:
  selector: {app: freshpath}
  ports:
    - {name: resp, port: 7001, targetPort: resp}
    - {name: https, port: 7002, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: freshpath
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: freshpath}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: freshpath
spec:
  serviceName: freshpath
  replicas: 3
  podManagementPolicy: Parallel
  # Readiness is that of the cache, so Kubernetes cannot tell when a source member has recovered.
  # Delete one pod at a time, once `freshpath status` shows every node ready.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: freshpath}
  template:
    metadata:
      labels: {app: freshpath}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: freshpath}
      containers:
        - name: freshpath
          # Replace this by the image that you have built and pushed.
          image: registry.example/freshpath:latest
          args:
            - cluster
            - host
            - --host=$(POD_NAME).freshpath
            - --listen-host=0.0.0.0
            - --topology=/etc/freshpath/topology/topology.yaml
            - --identity-dir=/etc/freshpath/node
            - --dir=/var/lib/freshpath/nodes
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: resp, containerPort: 7009}
            - {name: https, containerPort: 7010}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
          resources:
            requests: {cpu: "2", memory: 6Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/freshpath}
            - {name: topology, mountPath: /etc/freshpath/topology, readOnly: true}
            - {name: identity, mountPath: /etc/freshpath/node, readOnly: true}
      volumes:
        - name: topology
          configMap: {name: freshpath-topology}
        - name: identity
          secret: {secretName: freshpath-node, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
