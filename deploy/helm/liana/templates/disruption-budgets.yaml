{{- if .Values.clusterFile }}
{{- $leaders := 0 }}
{{- $regions := dict }}
{{- range include "liana.nodes" . | fromJsonArray }}
  {{- if eq .role "leader" }}{{ $leaders = add1 $leaders }}{{ end }}
  {{- $_ := set $regions .region true }}
{{- end }}
{{- /* Any two leaders may be voters of one shard, so the release's leaders share one budget, in which their stand-ins count too. */}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-leaders
  labels: {{- include "liana.releaseLabels" . | nindent 4 }}
spec:
  minAvailable: {{ sub $leaders 1 | max 0 }}
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
      app.kubernetes.io/component: leader
    matchExpressions:
      - {key: app.kubernetes.io/name, operator: In, values: [liana, liana-stand-in]}
{{- range $region, $_ := $regions }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $region | replace "_" "-" }}-followers
  labels: {{- include "liana.releaseLabels" $ | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "liana.releaseLabels" $ | nindent 6 }}
      app.kubernetes.io/component: follower
      liana/region: {{ $region | quote }}
{{- end }}
{{- end }}
