{{- /*
A leader records each cluster config on a volume of its own, so that it knows the present voters even if its data volume
is restored. An emptyDir would be lost at just that moment. These claims are no templates of the StatefulSets, because
Kubernetes lets no upgrade add one.
*/}}
{{- range $node := include "liana.nodes" . | fromJsonArray }}
{{- if eq $node.role "leader" }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: record-{{ $node.name }}
  labels: {{- include "liana.nodeLabels" (merge (dict "node" $node) $) | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  {{- with default $.Values.leader.storage.className (dig "record" "className" "" $.Values.leader) }}
  storageClassName: {{ . }}
  {{- end }}
  resources:
    requests: {storage: {{ dig "record" "size" "1Gi" $.Values.leader }}}
{{- end }}
{{- end }}
