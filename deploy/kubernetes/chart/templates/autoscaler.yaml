{{- if .Values.autoscaling.enabled }}
apiVersion: autoscaling/{{ semverCompare ">=1.23-0" .Capabilities.KubeVersion.Version | ternary "v2" "v2beta2" }}
kind: HorizontalPodAutoscaler
metadata: { name: worker }
spec:
  scaleTargetRef: { apiVersion: apps/v1, kind: Deployment, name: worker }
  minReplicas: {{ .Values.workers.standing }}
  maxReplicas: {{ .Values.autoscaling.most }}
  metrics:
    - type: External
      external:
        metric: { name: {{ .Values.autoscaling.metric }} }
        target: { type: AverageValue, averageValue: "{{ .Values.workers.cores }}" }
  behavior:
    # A query lasts a minute, so the pool grows in one step, and not by doubling.
    scaleUp:
      stabilizationWindowSeconds: 0
      policies: [{ type: Pods, value: {{ .Values.autoscaling.most }}, periodSeconds: 1 }]
    scaleDown:
      stabilizationWindowSeconds: {{ .Values.autoscaling.idleSeconds }}
      policies: [{ type: Percent, value: 50, periodSeconds: 15 }]
{{- end }}
