{{- range $node := include "liana.workloads" . | fromJsonArray }}
{{- if and $node.seats $.Values.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $node.name }}
  labels: {{- include "liana.releaseLabels" $ | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $node.name }}}
  minReplicas: 1
  maxReplicas: {{ len $node.seats }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ $.Values.autoscaling.cpuPercent }}}}
  behavior:
    # A new follower needs up to a minute to gain its share, and the others stay busy until then.
    scaleUp:
      policies: [{type: Percent, value: 100, periodSeconds: 90}]
    # The slots of a follower that stops go cold at once.
    scaleDown:
      policies: [{type: Percent, value: 10, periodSeconds: 60}]
{{- end }}
{{- end }}
