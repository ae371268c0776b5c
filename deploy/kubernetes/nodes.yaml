# The pool of nodes. Not tried on a real installation: see ../README.md.
#
# It is a StatefulSet only so that each pod has a name in DNS. A node keeps nothing but caches.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: node, namespace: contrail }
spec:
  replicas: 100
  serviceName: nodes
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: contrail-node }
  template:
    metadata:
      labels: { app.kubernetes.io/name: contrail-node }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # A node hands its queries over within three seconds.
      terminationGracePeriodSeconds: 10
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: { app.kubernetes.io/name: contrail-node }
      containers:
        - name: node
          image: contrail:0.1.0
          command: [contrail, node, --settings, /etc/contrail/node.toml, --name, $(POD_NAME)]
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: api, containerPort: 7400 }
            - { name: peer, containerPort: 7401 }
          # These go with the pool's `resources` in the cluster file. There is no limit on CPU,
          # because throttling would delay heartbeats.
          resources:
            requests: { cpu: "8", memory: 32Gi, ephemeral-storage: 100Gi }
            limits: { memory: 32Gi }
          readinessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /readyz }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          # This one does not depend on etcd, whose outage must not restart every node.
          livenessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /healthz }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: share, mountPath: /etc/contrail, readOnly: true }
            - { name: etcd-client, mountPath: /etc/etcd, readOnly: true }
            - { name: caches, mountPath: /var/lib/contrail }
      volumes:
        - name: share
          secret: { secretName: node, defaultMode: 0440 }
        # Only for your own etcd.
        - name: etcd-client
          secret: { secretName: etcd-client, defaultMode: 0440, optional: true }
        - name: caches
          emptyDir: {}
---
# Gives each pod the name NAME.nodes.contrail.svc, which others need before it is ready.
apiVersion: v1
kind: Service
metadata: { name: nodes, namespace: contrail }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: contrail-node }
  ports:
    - { name: api, port: 7400 }
    - { name: peer, port: 7401 }
---
# For clients. TLS must pass through it. Add your provider's annotation for an internal address.
apiVersion: v1
kind: Service
metadata: { name: api, namespace: contrail }
spec:
  type: LoadBalancer
  selector: { app.kubernetes.io/name: contrail-node }
  ports:
    - { name: api, port: 7400 }
---
# Losing a node costs only time: its epochs are replayed elsewhere.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: node, namespace: contrail }
spec:
  maxUnavailable: 5%
  selector:
    matchLabels: { app.kubernetes.io/name: contrail-node }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: node, namespace: contrail }
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: contrail-node }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: api }]
    - ports: [{ port: peer }]
      from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: contrail-node }
