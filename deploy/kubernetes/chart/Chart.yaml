apiVersion: v2
name: contrail
description: Exact taint queries over recorded runs. Install one release in a namespace of its own.
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.20.0-0"
