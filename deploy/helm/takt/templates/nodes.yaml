{{- range $role := list "metastore" "coordinator" "worker" }}
{{- $own := index $.Values $role }}
{{- $runsJobs := ne $role "metastore" }}
{{- $extra := ternary $.Values dict $runsJobs }}
{{- $labels := printf "%s\napp.kubernetes.io/component: %s" (include "takt.labels" $) $role }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name | quote }}
  replicas: {{ $own.replicas }}
  # A member is not ready without the others. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  # Time for a worker's copies and its job's pairs to be made whole.
  minReadySeconds: {{ eq $role "worker" | ternary 30 5 }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote $own.disk }} }
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ $own.podAnnotations | default dict | toJson }}
    spec:
      # A worker hands over for up to 60 s.
      terminationGracePeriodSeconds: {{ eq $role "worker" | ternary 75 15 }}
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with $extra.serviceAccountName }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ $own.nodeSelector | default dict | toJson }}
      tolerations: {{ $own.tolerations | default list | toJson }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: takt
          image: {{ required "set image to one that you built from deploy/Containerfile" $.Values.image | quote }}
          command: [/opt/takt/bin/takt, node, {{ $role }}]
          args:
            - --cluster=$(TAKT_CLUSTER)
            # Below the volume's root, which has lost+found and is open to the group.
            - --dir=/var/lib/takt/{{ $role }}
            - --listen=0.0.0.0
            - --health=0.0.0.0
            {{- if $runsJobs }}
            - --id=$(POD)
            - --advertise=$(POD).{{ include "takt.domain" $ }}
            {{- else }}
            - --index=$(POD_INDEX)
            {{- end }}
            {{- if eq $role "worker" }}
            - --host=$(MACHINE)
            - --cores={{ $own.cores }}
            {{- end }}
          env:
            - { name: TAKT_CLUSTER, value: /etc/takt/cluster }
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            {{- range $extra.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ $extra.envFrom | default list | toJson }}
          ports:
            - { name: health, containerPort: 7430 }
            {{- if eq $role "coordinator" }}
            - { name: https, containerPort: 7411 }
            {{- end }}
          startupProbe:
            httpGet: { path: /health, port: health }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 150
          # A job that allocates without end holds its worker for up to a minute, and is then failed.
          livenessProbe:
            httpGet: { path: /health, port: health }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 9
          readinessProbe:
            httpGet: { path: /health/ready, port: health }
            periodSeconds: 2
            timeoutSeconds: 6
          resources:
            limits: { cpu: {{ quote $own.cores }}, memory: {{ quote $own.memory }} }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/takt }
            - { name: keys, mountPath: /etc/takt/cluster, readOnly: true }
            - { name: tmp, mountPath: /tmp }
            {{- range $extra.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - { name: keys, secret: { secretName: {{ include "takt.keys" $ | quote }}, defaultMode: 0440 } }
        - { name: tmp, emptyDir: {} }
        {{- range $extra.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
