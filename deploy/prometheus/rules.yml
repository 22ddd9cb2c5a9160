# Example alert rules. docs/monitoring.md and docs/alerts.md say what to do about each `code`.
groups:
  - name: countersign
    rules:
      - alert: CountersignAccusation
        expr: countersign_problem{severity="critical", culprit!=""}
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.culprit }} is accused of {{ $labels.code }}; see `countersign alerts`"

      - alert: CountersignCritical
        expr: countersign_problem{severity="critical", culprit=""}
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.code }}; see `countersign health`"

      - alert: CountersignUnwatched
        expr: countersign_up == 0 or up{job="countersign"} == 0 or absent(up{job="countersign"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The console, or every approver, does not answer

      - alert: CountersignRepairStalled
        expr: countersign_ranges_under_replicated > 0 and increase(countersign_moves_total[5m]) == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} ranges are short of copies, and no move finishes; see `countersign status`"

      - alert: CountersignWarning
        expr: countersign_problem{severity="warning"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.code }} {{ $labels.culprit }}; see `countersign health`"

      - alert: CountersignSlowCommits
        expr: rate(countersign_node_commit_seconds_total[5m]) / rate(countersign_node_writes_total[5m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Writes led by {{ $labels.node }} take {{ $value | humanizeDuration }} to commit"

      - alert: CountersignRefusing
        expr: rate(countersign_node_refused_total[5m]) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} refuses requests; it is overloaded or full"
