{{- /*
A disruption budget counts pods that are ready, so a dead leader would block every drain, even after its replicas have been
rebuilt on others. A stand-in is a pod that is ready in its place, for just as long as that is so. Whatever goes wrong with a
stand-in only makes the budget stricter, and it needs no access to Kubernetes.
*/}}
{{- $leaders := list }}
{{- $followers := list }}
{{- $regions := list }}
{{- range include "liana.nodes" . | fromJsonArray }}
  {{- if eq .role "leader" }}
    {{- $leaders = append $leaders .name }}
    {{- $regions = append $regions .region }}
  {{- else if and (not .seat) (lt (len $followers) 3) }}
    {{- $followers = append $followers .client }}
  {{- end }}
{{- end }}
{{- /* Replicas are rebuilt only on other leaders of the same region. */}}
{{- $spares := sub (len $leaders) (len (uniq $regions)) }}
{{- $check := .Files.Get "stand-in.sh" }}
{{- range $index := until (int (min $spares (dig "standIns" 2 .Values.leader))) }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-stand-in-{{ add1 $index }}
spec:
  schedule: "*/5 * * * *"
  startingDeadlineSeconds: 300
  concurrencyPolicy: Forbid
  successfulJobsHistoryLimit: 0
  jobTemplate:
    spec:
      backoffLimit: 0
      template:
        metadata:
          labels:
            app.kubernetes.io/name: liana-stand-in
            app.kubernetes.io/instance: {{ $.Release.Name | quote }}
            app.kubernetes.io/component: leader
        spec:
          restartPolicy: Never
          terminationGracePeriodSeconds: 0
          automountServiceAccountToken: false
          enableServiceLinks: false
          imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
          tolerations: {{ toJson $.Values.leader.tolerations }}
          containers:
            - name: stand-in
              image: {{ include "liana.image" $ }}
              imagePullPolicy: {{ $.Values.image.pullPolicy }}
              command: [sh, -c, 'while :; do sh -c "$CHECK" || { [ $? = 1 ]; exit; }; sleep 60; done']
              env:
                - {name: CHECK, value: {{ quote $check }}}
                - {name: RANK, value: {{ add1 $index | quote }}}
                - {name: LEADERS, value: {{ join " " $leaders | quote }}}
                - {name: FOLLOWERS, value: {{ join " " $followers | quote }}}
                {{- if not $.Values.insecure }}
                - {name: LIANA_CA, value: /etc/liana/ca.pem}
                - name: LIANA_PASSWORD
                  valueFrom:
                    secretKeyRef: {name: {{ $.Values.podMonitor.passwordSecret }}, key: password, optional: true}
              volumeMounts:
                - {name: keys, mountPath: /etc/liana, readOnly: true}
                {{- end }}
              readinessProbe:
                exec: {command: [sh, -c, 'sh -c "$CHECK"']}
                periodSeconds: 5
                timeoutSeconds: 20
                failureThreshold: 1
              resources:
                requests: {cpu: 50m, memory: 64Mi}
              securityContext: {{- include "liana.toolSecurity" $ | nindent 16 }}
          {{- if not $.Values.insecure }}
          volumes:
            - {{- include "liana.authorityVolume" $ | nindent 14 }}
          {{- end }}
{{- end }}
