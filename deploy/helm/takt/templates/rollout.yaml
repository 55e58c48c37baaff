{{- /* A StatefulSet's rollout heeds neither a disruption budget nor an unready pod with a lower number. */}}
{{- $api := "admissionregistration.k8s.io/v1" }}
{{- $name := printf "takt.%s.%s" .Release.Namespace .Release.Name }}
{{- $hasPolicy := and .Values.rolloutPolicy (.Capabilities.APIVersions.Has (print $api "/ValidatingAdmissionPolicy")) }}
{{- if not (and $hasPolicy (lookup $api "ValidatingAdmissionPolicy" "" $name)) }}
  {{- $down := "" }}
  {{- range $index := until (int .Values.metastore.replicas) }}
    {{- $pod := printf "%s-metastore-%d" $.Release.Name $index }}
    {{- $isReady := false }}
    {{- range dig "status" "conditions" list (lookup "v1" "Pod" $.Release.Namespace $pod) }}
      {{- $isReady = or $isReady (and (eq .type "Ready") (eq .status "True")) }}
    {{- end }}
    {{- if not $isReady }}
      {{- $down = $pod }}
    {{- else if $down }}
      {{- fail (printf "%s is not ready, and a rollout would stop %s too; bring it back first" $down $pod) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if $hasPolicy }}
apiVersion: {{ $api }}
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  # An API server that has seen the last such policy go reads no StatefulSet for a later one.
  annotations: { helm.sh/resource-policy: keep }
  labels: {{- include "takt.labels" . | nindent 4 }}
spec:
  paramKind: { apiVersion: apps/v1, kind: StatefulSet }
  matchConstraints:
    resourceRules:
      - { apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods] }
    namespaceSelector:
      matchLabels: { kubernetes.io/metadata.name: {{ quote .Release.Namespace }} }
  variables:
    - name: serves
      expression: >-
        !has(oldObject.metadata.deletionTimestamp)
        && oldObject.status.?conditions.orValue([]).exists(it, it.type == 'Ready' && it.status == 'True')
    - name: isWanted
      expression: >-
        oldObject.metadata.?ownerReferences.orValue([]).exists(it, dyn(it).uid == dyn(params.metadata).uid)
        && !has(params.metadata.deletionTimestamp)
        && int(oldObject.metadata.labels['apps.kubernetes.io/pod-index']) < params.spec.replicas
    - name: isForced
      expression: dyn(request.options).?gracePeriodSeconds.orValue(1) == 0
  validations:
    - expression: >-
        !variables.serves || !variables.isWanted || variables.isForced
        || params.status.?availableReplicas.orValue(0) >= params.spec.replicas
      message: another pod of this role is down or has only just come back; wait for it, or use --force
{{- range $role := list "metastore" "coordinator" "worker" }}
---
apiVersion: {{ $api }}
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}.{{ $role }}
  annotations: { helm.sh/resource-policy: keep }
  labels: {{- include "takt.labels" $ | nindent 4 }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef:
    name: {{ $.Release.Name }}-{{ $role }}
    namespace: {{ quote $.Release.Namespace }}
    parameterNotFoundAction: Allow
  matchResources:
    objectSelector:
      matchLabels: {{- include "takt.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $role }}
{{- end }}
{{- end }}
