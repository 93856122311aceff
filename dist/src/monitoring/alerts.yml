# Example Prometheus rules. The label "promise" names the promise at risk.
# They assume that the job "spongepool" scrapes every node at least every 15 s.
groups:
  - name: spongepool
    rules:
      - alert: SpongepoolNodeDown
        expr: up{job="spongepool"} == 0
        for: 30s
        labels: {severity: critical, promise: P6}
        annotations:
          summary: "{{ $labels.instance }} has been down for 30 s. After 40 s, its tasks may have to run again."
      - alert: SpongepoolMembersDown
        expr: min(spongepool_down_members > 0)
        for: 5m
        labels: {severity: warning, promise: P4}
        annotations:
          summary: "{{ $value }} nodes have stopped reporting; 'spongepool status' names them."
      - alert: SpongepoolNodeProblems
        expr: spongepool_problems > 0
        for: 5m
        labels: {severity: warning, promise: P7}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} problems; its /health lists them."
      - alert: SpongepoolDataUnreadable
        expr: spongepool_unreadable_bytes > 0
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "Tasks on {{ $labels.instance }} have unreadable data; start the nodes that are down."
      - alert: SpongepoolStripesDegraded
        expr: spongepool_degraded_stripes > 0
        for: 2m
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} stripes that would not survive another failure."
      - alert: SpongepoolDataUnavailable
        expr: increase(spongepool_failed_reads_total[10m]) > 0
        labels: {severity: critical, promise: P1}
        annotations:
          summary: "A task on {{ $labels.instance }} could not read its data."
      - alert: SpongepoolCorruptChunks
        expr: increase(spongepool_corrupt_chunks_total[1h]) > 0
        labels: {severity: warning, promise: P2}
        annotations:
          summary: "{{ $labels.instance }} detected corrupt chunks; check its log and the holders' hardware."
      - alert: SpongepoolReclaimSlow
        expr: spongepool_reclaim_elapsed_seconds > 90 and spongepool_lent_resident_bytes > spongepool_lend_limit_bytes
        labels: {severity: critical, promise: P3}
        annotations:
          summary: "{{ $labels.instance }} has been reclaiming for {{ $value }} s; the deadline is 120 s."
      - alert: SpongepoolBackingExceeded
        expr: spongepool_backing_bytes > spongepool_backing_limit_bytes
        for: 5m
        labels: {severity: warning, promise: P3}
        annotations:
          summary: "The disks of {{ $labels.instance }} are too slow for its unwritten chunks, so a reclaim may be late."
      - alert: SpongepoolDiskFailed
        expr: spongepool_failed_disk_directories > 0
        for: 5m
        labels: {severity: warning, promise: P3}
        annotations:
          summary: "{{ $labels.instance }} skips {{ $value }} disk directories; /health names them."
      - alert: SpongepoolAppendsRefused
        expr: increase(spongepool_refused_appends_total[10m]) > 0
        labels: {severity: critical, promise: P4}
        annotations:
          summary: "{{ $labels.instance }} refused writes because the cluster was full."
      - alert: SpongepoolCapacityLow
        expr: sum(spongepool_disk_lendable_bytes) < 0.25 * sum(spongepool_stored_bytes)
        for: 1m
        labels: {severity: warning, promise: P4}
        annotations:
          summary: "The cluster has room for less than a quarter of what it stores now."
      - alert: SpongepoolTrackersSilent
        expr: spongepool_tracker_silence_seconds > 60
        labels: {severity: warning, promise: P4}
        annotations:
          summary: "{{ $labels.instance }} reaches no tracker and uses a stale view of the cluster."
      - alert: SpongepoolLeasesExpired
        expr: sum(increase(spongepool_expired_leases_total[10m])) > 0
        labels: {severity: warning, promise: P5}
        annotations:
          summary: "Holders freed the chunks of an owner that was dead or cut off for a whole lease."
      - alert: SpongepoolHeapNearLimit
        expr: spongepool_heap_used_bytes > 0.8 * spongepool_heap_limit_bytes
        for: 10m
        labels: {severity: warning, promise: P6}
        annotations:
          summary: "{{ $labels.instance }} needs a larger -Xmx for its chunk metadata."
      - alert: SpongepoolCredentialsExpiring
        expr: min(spongepool_credential_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning, promise: P1}
        annotations:
          summary: "The TLS certificate expires within 30 days; rotate the credentials."
