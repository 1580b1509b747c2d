{{/* The pod of a backup or a restore. It takes .root, .name, .args, .resources, .scratch, which is a volume, and perhaps .ports. */}}
{{- define "liana.toolPod" -}}
{{- $values := .root.Values }}
{{- $backup := $values.backup -}}
enableServiceLinks: false
{{- with $backup.serviceAccountName }}
serviceAccountName: {{ . }}
{{- else }}
automountServiceAccountToken: false
{{- end }}
imagePullSecrets: {{ toJson $values.image.pullSecrets }}
nodeSelector: {{ toJson $backup.nodeSelector }}
securityContext: {fsGroup: 7379}
containers:
  - name: {{ .name }}
    image: {{ include "liana.image" .root }}
    imagePullPolicy: {{ $values.image.pullPolicy }}
    args: {{ required "name some followers in backup.connect" (join "," $backup.connect) | printf "--connect=%s" | append .args | toJson }}
    envFrom:
      - secretRef: {name: {{ $backup.secret }}, optional: {{ $values.insecure }}}
    {{- if not $values.insecure }}
    env:
      - {name: LIANA_CA, value: /etc/liana/ca.pem}
    {{- end }}
    volumeMounts:
      - {name: scratch, mountPath: /tmp}
      {{- if not $values.insecure }}
      - {name: keys, mountPath: /etc/liana, readOnly: true}
      {{- end }}
    ports: {{ default list .ports | toJson }}
    resources: {{- toYaml .resources | nindent 6 }}
    securityContext: {{- include "liana.toolSecurity" .root | nindent 6 }}
volumes:
  - {{ merge (dict "name" "scratch") .scratch | toJson }}
  {{- if not $values.insecure }}
  - {{- include "liana.authorityVolume" .root | nindent 4 }}
  {{- end }}
{{- end }}

{{- define "liana.toolSecurity" -}}
runAsNonRoot: true
runAsUser: 7379
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The files with which a tool checks the nodes' certificates. */}}
{{- define "liana.authorityVolume" -}}
name: keys
secret:
  secretName: {{ .Values.keys.secret }}
  items:
    {{- range without .Values.keys.sharedFiles "users.toml" }}
    - {key: {{ . }}, path: {{ . }}}
    {{- end }}
{{- end }}

{{- define "liana.scratchClaim" -}}
accessModes: [ReadWriteOnce]
{{- with .className }}
storageClassName: {{ . }}
{{- end }}
resources:
  requests: {storage: {{ .size }}}
{{- end }}
