{{- if .Values.clusterFile }}
{{- /* Any two leaders may be voters of one shard, so the release's leaders share one budget. */}}
{{- $budgets := dict "leaders" (dict "app.kubernetes.io/component" "leader") }}
{{- range include "liana.nodes" . | fromJsonArray }}
  {{- $labels := dict "app.kubernetes.io/component" "follower" "liana/region" .region }}
  {{- $_ := set $budgets (printf "%s-followers" .region | replace "_" "-") $labels }}
{{- end }}
{{- range $name, $labels := $budgets }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{- include "liana.releaseLabels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "liana.releaseLabels" $ | nindent 6 }}
      {{- toYaml $labels | nindent 6 }}
{{- end }}
{{- end }}
