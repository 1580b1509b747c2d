{{- /*
Each part of the continuous backup is a Deployment. It keeps nothing but what is in its place, and two pods of one part do no harm.
*/}}
{{- $backup := .Values.backup }}
{{- if $backup.place }}
{{- if not (regexMatch "^(s3|gs|az)://" $backup.place) }}
  {{- fail "backup.place must be a URL, since a folder would vanish with its pod" }}
{{- end }}
{{- range $index := until (int $backup.parts) }}
{{- $part := add1 $index }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-backup-{{ $part }}
spec:
  replicas: 1
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: liana-backup
      app.kubernetes.io/instance: {{ $.Release.Name | quote }}
      liana/part: {{ $part | quote }}
  template:
    metadata:
      labels: *labels
    spec:
      {{- $args := list "backup" $backup.place "--continuous" (printf "--part=%d/%v" $part $backup.parts) (print "--full-every=" $backup.fullEvery) (print "--keep=" $backup.keep) "--metrics=[::]:7391" }}
      {{- $ports := list (dict "name" "metrics" "containerPort" 7391) }}
      {{- /* `liana undo` needs the scratch volume, when it is run in this pod. */}}
      {{- include "liana.toolPod" (dict "root" $ "name" "backup" "args" $args "ports" $ports "resources" $backup.resources "scratch" (dict "emptyDir" dict)) | nindent 6 }}
{{- end }}
{{- if .Values.podMonitor.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}-backup
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  # The alert rules expect the job `liana-backup`.
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {app.kubernetes.io/name: liana-backup, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
  podMetricsEndpoints:
    - port: metrics
      {{- if not .Values.insecure }}
      authorization:
        credentials: {name: {{ .Values.backup.secret }}, key: LIANA_METRICS_PASSWORD}
      {{- end }}
{{- end }}
{{- end }}
