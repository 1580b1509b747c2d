{{- /*
A restore runs once, so it is never part of a release. It has no fixed name, and only `kubectl create` takes it.
*/}}
{{- with dig "place" "" (default dict .Values.restore) }}
apiVersion: batch/v1
kind: Job
metadata:
  generateName: {{ $.Release.Name }}-restore-
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {app.kubernetes.io/name: liana-restore, app.kubernetes.io/instance: {{ $.Release.Name | quote }}}
    spec:
      restartPolicy: Never
      {{- $args := concat (list "restore" .) $.Values.restore.extraArgs }}
      {{- $volume := dict "ephemeral" (dict "volumeClaimTemplate" (dict "spec" (include "liana.scratchClaim" $.Values.restore.scratch | fromYaml))) }}
      {{- include "liana.toolPod" (dict "root" $ "name" "restore" "args" $args "resources" $.Values.restore.resources "scratch" $volume) | nindent 6 }}
{{- end }}
