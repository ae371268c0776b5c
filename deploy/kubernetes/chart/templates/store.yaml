{{- if .Values.store.enabled }}
{{- range $name := list "voter" "storage" }}
{{- $labels := include "contrail.labels" $name }}
{{- $values := get $.Values.store $name }}
---
# A pod is whichever host of the cluster file its machine is. Its host config outlives it, because
# the rejoin guard notes there that the member has served. There is no liveness probe: the
# supervisors restart their daemons, and a member that is waiting for the others must be left to wait.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }} }
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ $name }}
  # None can become ready without the others.
  podManagementPolicy: Parallel
  {{- if eq $name "storage" }}
  # Only `check-copies` can tell when the next pod may go.
  updateStrategy: { type: OnDelete }
  {{- else if semverCompare ">=1.23-0" $.Capabilities.KubeVersion.Version }}
  minReadySeconds: 30
  {{- end }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "contrail.pod" $ | nindent 6 }}
      hostNetwork: true
      priorityClassName: {{ $.Values.store.priorityClassName }}
      nodeSelector: { contrail/role: {{ $name }} }
      # Its data is on this machine, so it can go nowhere else.
      tolerations:
        {{- range list "disk-pressure" "memory-pressure" "pid-pressure" "not-ready" "unreachable" }}
        - { key: node.kubernetes.io/{{ . }}, operator: Exists }
        {{- end }}
        - { key: contrail/role, operator: Exists }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      initContainers:
        - name: unpack-config
          {{- include "contrail.container" $ | nindent 10 }}
          command: [tar, --extract, --gzip, --file, /secrets/$(MACHINE).tgz, --directory, /etc/contrail]
          env:
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          volumeMounts:
            - { name: secrets, mountPath: /secrets, readOnly: true }
            - { name: config, mountPath: /etc/contrail }
      containers:
        - name: supervisors
          {{- include "contrail.container" $ | nindent 10 }}
          command: [contrail, cluster, run, --dir, /etc/contrail]
          lifecycle:
            preStop:
              exec: { command: [contrail, cluster, down, --dir, /etc/contrail] }
          readinessProbe:
            exec: { command: [contrail, cluster, status, --check, --dir, /etc/contrail] }
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{ toJson $values.resources }}
          volumeMounts:
            - { name: config, mountPath: /etc/contrail }
            - { name: data, mountPath: /var/lib/contrail }
            - { name: scratch, mountPath: /tmp }
      volumes:
        - name: secrets
          secret: { secretName: {{ $name }}, defaultMode: 0440 }
        - name: config
          hostPath: { path: /var/lib/contrail-config, type: Directory }
        - name: data
          hostPath: { path: /var/lib/contrail, type: Directory }
        - name: scratch
          emptyDir: {}
---
{{ include "contrail.disruptionBudget" (dict "root" $ "name" $name "most" 1) }}
{{- end }}
{{- end }}
