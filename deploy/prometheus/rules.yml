# Example alert rules. docs/operate/monitoring.md and docs/operate/alerts.md say what to do about each `code`.
groups:
  - name: countersign
    rules:
      - alert: CountersignAccusation
        expr: countersign_problem{severity="critical", culprit!="", code!~"certificate-expired|log-failing|no-users"}
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.culprit }} is accused of {{ $labels.code }}; see `countersign alerts`"

      - alert: CountersignCritical
        # A problem that has fired stays open while it can be neither confirmed nor ruled out.
        expr: >-
          countersign_problem{severity="critical", culprit=""}
          or countersign_problem{code=~"certificate-expired|log-failing|no-users"}
          or (countersign_problem_unconfirmed{severity="critical"}
              and on (job, instance, code) ALERTS{alertname="CountersignCritical", alertstate="firing"})
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.code }}; see `countersign health`"

      - alert: CountersignUnwatched
        expr: countersign_health == 3 or countersign_up == 0 or up{job="countersign"} == 0 or absent(up{job="countersign"})
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The cluster's state is not known; see `countersign health`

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
          summary: "{{ $labels.code }} {{ $labels.culprit }}{{ $labels.rack }}; see `countersign health`"

      - alert: CountersignSlowCommits
        expr: rate(countersign_node_commit_seconds_total[5m]) / rate(countersign_node_writes_total[5m]) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Writes led by {{ $labels.node }} take {{ $value | humanizeDuration }} to commit"

      - alert: CountersignFillingUp
        expr: predict_linear(countersign_node_free_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "At this pace {{ $labels.node }} has no space left within three days"

      - alert: CountersignRefusing
        expr: rate(countersign_node_refused_total[5m]) > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} refuses requests; it is overloaded or full"
