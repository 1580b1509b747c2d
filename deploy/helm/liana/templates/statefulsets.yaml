{{- /*
Each node is a StatefulSet of one pod. One StatefulSet for many nodes would give each pod the others' keys, and would
reuse the name of a removed node, which Liana forbids.
*/}}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure }}
{{- range $node := include "liana.nodes" . | fromJsonArray }}
{{- $labels := include "liana.nodeLabels" (merge (dict "node" $node) $) }}
{{- $settings := get $.Values $node.role }}
{{- $isLeader := eq $node.role "leader" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $node.name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ $node.name }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  # An upgrade of the release would otherwise restart every voter at once.
  updateStrategy: {type: OnDelete}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7379
        runAsGroup: 7379
        fsGroup: 7379
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {{ default (dict "type" "RuntimeDefault") $settings.seccompProfile | toJson }}
      {{- with $.Values.image.pullSecrets }}
      imagePullSecrets: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with get $.Values.nodeSelectors $node.region }}
      nodeSelector: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- with $settings.tolerations }}
      tolerations: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- if $settings.oneForEachMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: liana, app.kubernetes.io/component: leader}
      {{- end }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/component: {{ $node.role }}, liana/region: {{ $node.region | quote }}}
        {{- end }}
      containers:
        - name: liana
          image: {{ include "liana.image" $ }}
          imagePullPolicy: {{ $.Values.image.pullPolicy }}
          args:
            - serve
            - --cluster=/etc/liana/cluster.toml
            - --node={{ $node.name }}
            - --data=/data
            - "--bind=::"
            - --threads={{ $settings.threads }}
            - --log-format=json
            - {{ ternary "--insecure" "--keys=/etc/liana/cluster.keys" $.Values.insecure }}
            {{- range $settings.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- if $isLeader }}
            - {name: LIANA_RECORD, value: /record}
            - {name: LIANA_PROOF, value: /proof}
            {{- end }}
            # These serve the operator's commands, which `kubectl exec` runs in a pod.
            {{- with $node.client }}
            - {name: LIANA_CONNECT, value: {{ quote . }}}
            {{- end }}
            {{- if not $.Values.insecure }}
            - {name: LIANA_CA, value: /etc/liana/cluster.keys/ca.pem}
            {{- end }}
          ports:
            {{- range $name, $port := include "liana.ports" $node | fromJson }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          # A leader may replay its write-ahead log for a long time before it answers.
          startupProbe:
            httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /health, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          # No follower passes /ready while any region is lost, although each of them serves.
          readinessProbe:
            httpGet: {path: {{ ternary "/ready" "/serving" $isLeader }}, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{- toYaml $settings.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/liana, readOnly: true}
            - {name: data, mountPath: /data}
            {{- if $isLeader }}
            - {name: record, mountPath: /record}
            - {name: proof, mountPath: /proof}
            {{- end }}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-cluster}
              {{- if not $.Values.insecure }}
              - secret:
                  name: {{ $.Values.keys.secret }}
                  items:
                    {{- range append $.Values.keys.sharedFiles (printf "%s.node" $node.name) }}
                    - {key: {{ . }}, path: cluster.keys/{{ . }}}
                    {{- end }}
              {{- end }}
  {{- if not $isLeader }}
        - {name: data, emptyDir: {}}
  {{- else }}
        - {name: record, persistentVolumeClaim: {claimName: "record-{{ $node.name }}"}}
        {{- with $settings.proofHostPath }}
        - {name: proof, hostPath: {path: {{ quote . }}, type: Directory}}
        {{- else }}
        - {name: proof, emptyDir: {medium: Memory}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $settings.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $settings.storage.size }}}
  {{- end }}
{{- end }}
