# Not tried on a real installation: see ../README.md.
apiVersion: v1
kind: Namespace
metadata:
  name: contrail
  labels:
    # store.yaml needs the machines' network and disks. Without it, `restricted` will do.
    pod-security.kubernetes.io/enforce: privileged
