{{- if .Values.clusterFile }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-cluster
  labels: {{- include "liana.releaseLabels" . | nindent 4 }}
data:
  cluster.toml: {{ .Values.clusterFile | quote }}
{{- end }}
