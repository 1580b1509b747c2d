{{- /*
Each node is a StatefulSet of one pod. One StatefulSet for many nodes would give each pod the others' keys, and would
reuse the name of a removed node, which Liana forbids. A region's seats are the exception: they are one StatefulSet, which
an autoscaler scales, and each pod mounts only the folder of its own keys.
*/}}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure }}
{{- range $node := include "liana.workloads" . | fromJsonArray }}
{{- $labels := include "liana.nodeLabels" (merge (dict "node" $node) $) }}
{{- $settings := get $.Values $node.role }}
{{- $keys := ternary "/etc/liana/cluster.keys" "/keys" (empty $node.seats) }}
{{- $hasSeatKeys := and $node.seats (not $.Values.insecure) }}
{{- $isLeader := eq $node.role "leader" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $node.name }}
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if $node.seats }}
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  {{- else }}
  replicas: 1
  {{- end }}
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
            - --node={{ ternary $node.name "$(SEAT)" (empty $node.seats) }}
            - --data=/data
            - "--bind=::"
            - --threads={{ $settings.threads }}
            - --log-format=json
            - {{ ternary "--insecure" (printf "--keys=%s" $keys) $.Values.insecure }}
            {{- range $settings.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            {{- if $node.seats }}
            - {name: SEAT, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            {{- end }}
            {{- if $isLeader }}
            - {name: LIANA_RECORD, value: /record}
            - {name: LIANA_PROOF, value: /proof}
            {{- else }}
            - {name: LIANA_SAVED_CACHE, value: /saved-cache}
            {{- end }}
            # These serve the operator's commands, which `kubectl exec` runs in a pod.
            {{- with $node.client }}
            - {name: LIANA_CONNECT, value: {{ $node.seats | empty | ternary . (printf "localhost:%s" (splitList ":" . | last)) | quote }}}
            {{- end }}
            {{- if not $.Values.insecure }}
            - {name: LIANA_CA, value: {{ $keys }}/ca.pem}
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
            {{- if $hasSeatKeys }}
            - {name: keys, mountPath: {{ $keys }}, subPathExpr: $(SEAT), readOnly: true}
            {{- end }}
            {{- if $isLeader }}
            - {name: record, mountPath: /record}
            - {name: proof, mountPath: /proof}
            {{- else }}
            - {name: saved-cache, mountPath: /saved-cache}
            {{- end }}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: {{ $.Release.Name }}-cluster}
              {{- if not (or $.Values.insecure $node.seats) }}
              - secret:
                  name: {{ $.Values.keys.secret }}
                  items:
                    {{- range $.Values.keys.sharedFiles }}
                    - {key: {{ . }}, path: cluster.keys/{{ . }}}
                    {{- end }}
              - secret:
                  name: {{ $node.secret }}
                  items:
                    - {key: {{ $node.name }}.node, path: cluster.keys/{{ $node.name }}.node}
              {{- end }}
  {{- if $hasSeatKeys }}
        - name: keys
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ $.Values.keys.secret }}
                  items:
                    {{- range $seat := $node.seats }}
                    {{- range $.Values.keys.sharedFiles }}
                    - {key: {{ . }}, path: {{ $seat }}/{{ . }}}
                    {{- end }}
                    {{- end }}
              {{- range $secret, $seats := $node.secrets }}
              - secret:
                  name: {{ $secret }}
                  items:
                    {{- range $seats }}
                    - {key: {{ . }}.node, path: {{ . }}/{{ . }}.node}
                    {{- end }}
              {{- end }}
  {{- end }}
  {{- if not $isLeader }}
        - {name: data, emptyDir: {}}
        {{- with $settings.savedCacheHostPath }}
        - {name: saved-cache, hostPath: {path: {{ quote . }}, type: Directory}}
        {{- else }}
        - {name: saved-cache, emptyDir: {medium: Memory}}
        {{- end }}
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
