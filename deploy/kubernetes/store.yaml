# etcd and Ceph, under our keepers. Not tried on a real installation: see ../README.md.
#
# A pod is whichever host of the cluster file its machine is. Its share outlives it, because the
# rejoin guard notes there that the member has served. There is no liveness probe: the keepers
# restart their daemons, and a member that is waiting for the others must be left to wait.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: voter, namespace: contrail }
spec:
  replicas: 3
  serviceName: voter
  # None can become ready without the others.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: { app.kubernetes.io/name: contrail-voter }
  template:
    metadata:
      labels: { app.kubernetes.io/name: contrail-voter }
    spec:
      nodeSelector: { contrail/role: voter }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: contrail-voter }
      hostNetwork: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: unpack-share
          image: contrail:0.1.0
          command: [tar, --extract, --gzip, --file, /secrets/$(MACHINE).tgz, --directory, /etc/contrail]
          env:
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /secrets, readOnly: true }
            - { name: share, mountPath: /etc/contrail }
      containers:
        - name: keepers
          image: contrail:0.1.0
          command: [contrail, cluster, run, --dir, /etc/contrail]
          lifecycle:
            preStop:
              exec: { command: [contrail, cluster, down, --dir, /etc/contrail] }
          readinessProbe:
            exec: { command: [contrail, cluster, status, --check, --dir, /etc/contrail] }
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: share, mountPath: /etc/contrail }
            - { name: data, mountPath: /var/lib/contrail }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - name: secrets
          secret: { secretName: voter, defaultMode: 0440 }
        - name: share
          hostPath: { path: /var/lib/contrail-share, type: Directory }
        - name: data
          hostPath: { path: /var/lib/contrail, type: Directory }
        - name: scratch
          emptyDir: {}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: voter, namespace: contrail }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: contrail-voter }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: storage, namespace: contrail }
spec:
  replicas: 5
  serviceName: storage
  # None can become ready without the others.
  podManagementPolicy: Parallel
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/name: contrail-storage }
  template:
    metadata:
      labels: { app.kubernetes.io/name: contrail-storage }
    spec:
      nodeSelector: { contrail/role: storage }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: contrail-storage }
      hostNetwork: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      initContainers:
        - name: unpack-share
          image: contrail:0.1.0
          command: [tar, --extract, --gzip, --file, /secrets/$(MACHINE).tgz, --directory, /etc/contrail]
          env:
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: secrets, mountPath: /secrets, readOnly: true }
            - { name: share, mountPath: /etc/contrail }
      containers:
        - name: keepers
          image: contrail:0.1.0
          command: [contrail, cluster, run, --dir, /etc/contrail]
          lifecycle:
            preStop:
              exec: { command: [contrail, cluster, down, --dir, /etc/contrail] }
          readinessProbe:
            exec: { command: [contrail, cluster, status, --check, --dir, /etc/contrail] }
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: share, mountPath: /etc/contrail }
            - { name: data, mountPath: /var/lib/contrail }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - name: secrets
          secret: { secretName: storage, defaultMode: 0440 }
        - name: share
          hostPath: { path: /var/lib/contrail-share, type: Directory }
        - name: data
          hostPath: { path: /var/lib/contrail, type: Directory }
        - name: scratch
          emptyDir: {}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: storage, namespace: contrail }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: contrail-storage }
