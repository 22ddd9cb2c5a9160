# Scrapes `countersign console`. For a console on another host, add `scheme: https` and its `tls_config`.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: countersign
    basic_auth:
      username: console
      password_file: console-password
    static_configs:
      - targets: ["127.0.0.1:6390"]
