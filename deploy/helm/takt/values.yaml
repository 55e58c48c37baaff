# Yours, built from deploy/Containerfile. Required.
image: ""
imagePullSecrets: []

# A Secret with the files of `takt cluster init`. The default is RELEASE-keys.
keys: ""

# An admission policy lets a rollout take a pod only while the others of its role are up. It needs
# Kubernetes 1.30, and the right to make one. Without it, only the start of a rollout is checked.
rolloutPolicy: true

# For coordinators and workers, in Kubernetes' own forms: an archive's endpoint and login, and
# files that jobs' addresses name, such as Kafka's settings.
env: []
envFrom: []
volumes: []
volumeMounts: []
serviceAccountName: ""

# Each role also takes storageClass, nodeSelector, tolerations and podAnnotations.
# The number of members is fixed by `takt cluster init`.
metastore:
  replicas: 3
  cores: 1
  memory: 2Gi
  disk: 10Gi
coordinator:
  replicas: 2
  cores: 2
  memory: 4Gi
  disk: 10Gi
worker:
  replicas: 6
  cores: 4
  memory: 16Gi
  disk: 100Gi
