{{- define "contrail.labels" -}}
{ app.kubernetes.io/name: contrail-{{ . }} }
{{- end }}

{{/* What every pod's spec has. */}}
{{- define "contrail.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* What every container has. */}}
{{- define "contrail.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "contrail.disruptionBudget" -}}
apiVersion: policy/{{ semverCompare ">=1.21-0" .root.Capabilities.KubeVersion.Version | ternary "v1" "v1beta1" }}
kind: PodDisruptionBudget
metadata: { name: {{ .name }} }
spec:
  maxUnavailable: {{ .most }}
  selector:
    matchLabels: {{ include "contrail.labels" .name }}
{{- end }}
