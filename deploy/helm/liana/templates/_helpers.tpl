{{/* The cluster file's nodes that this release runs, as a JSON array. Each gains the name of the `secret` with its key, as in key-secrets.sh. */}}
{{- define "liana.nodes" -}}
{{- $nodes := list }}
{{- if or .Values.clusterFile (not .Values.proxy.connect) }}
{{- $cluster := required "give the cluster file: --set-file clusterFile=cluster.toml" .Values.clusterFile | fromToml }}
{{- if not $cluster.node }}
  {{- fail (printf "clusterFile is not a cluster file. %s" (default "It lists no node." $cluster.Error)) }}
{{- end }}
{{- range concat .Values.regions (keys .Values.nodeSelectors) }}
  {{- if not (has . $cluster.regions) }}{{ fail (printf "the cluster file has no region %s" .) }}{{ end }}
{{- end }}
{{- $removed := dig "changes" "removed" list $cluster | toStrings }}
{{- range $id, $node := $cluster.node }}
  {{- if and (not (has (toString $id) $removed)) (has $node.region (default $cluster.regions $.Values.regions)) }}
    {{- if not (regexMatch "^[a-z]([a-z0-9-]{0,50}[a-z0-9])?$" $node.name) }}
      {{- fail (printf "Kubernetes cannot name a Service and a StatefulSet %s; use up to 52 of a-z, 0-9 and -" $node.name) }}
    {{- end }}
    {{- $_ := set $node "secret" (lt $id 500 | ternary "" (div $id 500 | add1 | printf "-%d") | print $.Values.keys.secret) }}
    {{- $nodes = append $nodes $node }}
  {{- end }}
{{- end }}
{{- end }}
{{- toJson $nodes }}
{{- end }}

{{/*
What needs a StatefulSet, as a JSON array: each node that is no seat, and for each region with seats the first of them,
with the name REGION-seat and with the names of them all in `seats`, and by their Secrets in `secrets`.
*/}}
{{- define "liana.workloads" -}}
{{- $workloads := list }}
{{- $sets := dict }}
{{- range $node := include "liana.nodes" . | fromJsonArray }}
  {{- if $node.seat }}
    {{- $name := printf "%s-seat" $node.region }}
    {{- $set := default (merge (dict "name" $name "seats" list "secrets" dict) $node) (get $sets $name) }}
    {{- if ne $node.name (printf "%s-%d" $name (add1 (len $set.seats))) }}
      {{- fail (printf "%s cannot be a pod of a StatefulSet; name the seats %s-1, %s-2 and so on" $node.name $name $name) }}
    {{- end }}
    {{- if ne (include "liana.ports" $node) (include "liana.ports" $set) }}
      {{- fail (printf "%s must have the same ports as %s-1" $node.name $name) }}
    {{- end }}
    {{- $_ := set $set "seats" (append $set.seats $node.name) }}
    {{- $_ := set $set.secrets $node.secret (append (dig $node.secret list $set.secrets) $node.name) }}
    {{- $_ := set $sets $name $set }}
  {{- else }}
    {{- $workloads = append $workloads $node }}
  {{- end }}
{{- end }}
{{- range $sets }}{{ $workloads = append $workloads . }}{{ end }}
{{- toJson $workloads }}
{{- end }}

{{/* The ports on which a node listens, by name, as a JSON object. */}}
{{- define "liana.ports" -}}
{{- $ports := dict }}
{{- range $name, $address := dict "peer" (default .peer .peer_listen) "client" .client "cluster" .cluster_client "http" .http }}
  {{- with $address }}{{ $_ := set $ports $name (splitList ":" . | last) }}{{ end }}
{{- end }}
{{- toJson $ports }}
{{- end }}

{{- define "liana.image" -}}
{{ required "give the image: --set image.repository=REGISTRY/liana" $.Values.image.repository }}:{{ default $.Chart.AppVersion $.Values.image.tag }}
{{- end }}

{{- define "liana.releaseLabels" -}}
app.kubernetes.io/name: liana
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* It takes the root context with the node added as .node. */}}
{{- define "liana.nodeLabels" -}}
{{ include "liana.releaseLabels" . }}
app.kubernetes.io/component: {{ .node.role }}
liana/region: {{ .node.region | quote }}
liana/node: {{ .node.name | quote }}
{{- end }}
