{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels:
    {{- include "liana.releaseLabels" . | nindent 4 }}
    {{- with .Values.podMonitor.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  # The alert rules and the dashboard expect the job `liana`.
  jobLabel: app.kubernetes.io/name
  selector:
    matchLabels: {{- include "liana.releaseLabels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: http
      relabelings:
        - {sourceLabels: [__meta_kubernetes_pod_label_liana_node], targetLabel: instance}
        # The pods of a region's seats share their labels, and each has its seat's name.
        - {sourceLabels: [__meta_kubernetes_pod_label_liana_node, __meta_kubernetes_pod_name], regex: ".+-seat;(.+-seat-[0-9]+)", targetLabel: instance}
        - {sourceLabels: [__meta_kubernetes_pod_label_liana_region], targetLabel: region}
      {{- if not .Values.insecure }}
      scheme: https
      tlsConfig:
        # Every node's certificate has this name.
        serverName: any.node.invalid
        ca:
          secret: {name: {{ .Values.keys.secret }}, key: ca.pem}
      authorization:
        credentials: {name: {{ .Values.podMonitor.passwordSecret }}, key: password}
      {{- end }}
{{- end }}
