apiVersion: v2
name: takt
description: A Takt cluster, with its metastore, coordinators and workers. Kafka is not included.
version: 0.6.0
kubeVersion: ">=1.28.0-0"
