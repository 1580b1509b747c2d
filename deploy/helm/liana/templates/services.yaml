{{- range $node := include "liana.nodes" . | fromJsonArray }}
{{- $context := merge (dict "node" $node) $ }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $node.name }}
  labels: {{- include "liana.nodeLabels" $context | nindent 4 }}
  {{- with $.Values.service.annotations }}
  annotations: {{- tpl (toYaml .) $context | nindent 4 }}
  {{- end }}
spec:
  {{- if $.Values.service.type }}
  type: {{ $.Values.service.type }}
  {{- else }}
  clusterIP: None
  {{- end }}
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  {{- if $node.seat }}
  selector:
    {{- include "liana.releaseLabels" $ | nindent 4 }}
    statefulset.kubernetes.io/pod-name: {{ $node.name }}
  {{- else }}
  selector: {{- include "liana.nodeLabels" $context | nindent 4 }}
  {{- end }}
  ports:
    {{- range $name, $port := include "liana.ports" (omit $node "peer_listen") | fromJson }}
    - {name: {{ $name }}, port: {{ $port }}, targetPort: {{ $name }}}
    {{- end }}
{{- end }}
