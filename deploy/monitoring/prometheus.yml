# Scrapes a cluster. docs/operators/monitoring.md says where the files come from. The rules rely on the jobs' names.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [rules.yml]

scrape_configs:
  - job_name: contrail-node
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: token }
    file_sd_configs: [{ files: [nodes.json] }]

  - job_name: contrail-etcd
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: etcd-metrics-token }
    file_sd_configs: [{ files: [etcd.json] }]

  # Each host's node exporter, which serves what `contrail cluster status --metrics` wrote.
  - job_name: contrail-host
    file_sd_configs: [{ files: [hosts.json] }]
