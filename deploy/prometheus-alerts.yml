# Alert rules for Prometheus. They assume that every node is scraped under the job name "tenure".
# "critical" means that clients are affected now, and "warning" that somebody should look soon.
groups:
  - name: tenure
    rules:
      - alert: TenureNodeDown
        expr: up{job="tenure"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
          description: "Run tenure status on another node, and restart this one. If it is running, check the scraper's token."
      - alert: TenureCallsFailing
        expr: >-
          sum(rate(tenure_edge_answers_total{code=~"unavailable|timeout"}[5m]))
          / sum(rate(tenure_edge_answers_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of calls end as unavailable or timed out."
          description: "Run tenure status, which names the shards that are not served."
      - alert: TenureOverloaded
        # A call that an edge sheds on arrival is not counted among its answers.
        expr: >-
          (sum(rate(tenure_edge_shed_total[5m])) + sum(rate(tenure_edge_answers_total{code="overloaded"}[5m])))
          / (sum(rate(tenure_edge_shed_total[5m])) + sum(rate(tenure_edge_answers_total[5m]))) > 0.01
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of calls are refused as overload."
          description: "Look for a host under pressure or a single flooded object, and add hosts or edges."
      - alert: TenureCallsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tenure_edge_wait_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of waits is above one second."
          description: "Look at the hosts' pressure, the stores' disks and the links between regions."
      - alert: TenureMethodFailing
        expr: >-
          sum by (type, method) (rate(tenure_method_calls_total{code="object_failed"}[5m]))
          / sum by (type, method) (rate(tenure_method_calls_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of the calls of {{ $labels.type }}.{{ $labels.method }} throw an exception."
          description: "Read the hosts' logs, which have the stack trace."
      - alert: TenureReplicaWaiting
        expr: tenure_store_replicas_waiting > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that cannot stand in for a peer."
          description: "Its /readyz says what they wait for. Do not restart another region meanwhile."
      - alert: TenureDiskFillingUp
        expr: tenure_store_disk_free_bytes / tenure_store_disk_size_bytes < 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than a fifth of its disk left."
          description: "Enlarge the disk, or add stores. A shard stops when two of its three disks are full."
      - alert: TenureRepeatedFailovers
        expr: >-
          sum by (instance) (increase(tenure_host_tenancies_lost_total[30m])) > 0
          and sum by (instance) (increase(tenure_host_tenancies_lost_total[30m] offset 30m)) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost objects to a failover in both of the last two half hours."
          description: "Look for long pauses of the process, or a bad link to its stores."
      - alert: TenurePartialPartition
        expr: tenure_net_detours > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches some peers only through a third node."
          description: "Run tenure status to see the cut, and repair the network."
      - alert: TenureHostOutOfMemory
        expr: sum by (instance) (increase(tenure_host_memory_refusals_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses calls because its objects fill its memory."
          description: "Give it a larger heap, or add hosts."
      - alert: TenureObjectEndangersHost
        expr: sum by (instance) (increase(tenure_host_strikes_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "An object on {{ $labels.instance }} ran out of time or memory."
          description: "If that goes on, the object is quarantined. The host's log names it, and the console can end its quarantine."
      - alert: TenureMessageGap
        expr: sum by (instance) (increase(tenure_host_message_gaps_total[30m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Two objects disagree about the messages between them, as after a restore."
          description: "The log of {{ $labels.instance }} names them. Reconcile their state."
      - alert: TenureMapDiverged
        expr: increase(tenure_map_divergences_total[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A change to the cluster's map did not fit the copy on {{ $labels.instance }}."
          description: "This should never happen. Keep the node's log, and report it."
      - alert: TenureCertificateExpiring
        expr: tenure_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of the {{ $labels.port }} port of {{ $labels.instance }} expires within three weeks."
          description: "Replace its files. The node needs no restart."
      - alert: TenureArchiveBehind
        expr: tenure_archive_lag_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been able to write the archive for a minute."
          description: "Writes go on, and the stores keep the changes up to --archive-waiting-bytes. ./tenure status says why."
      - alert: TenureArchiveGap
        expr: tenure_archive_gaps > 0 or tenure_archive_waiting_ratio > 0.8
        labels: {severity: critical}
        annotations:
          summary: "The archive of a shard that {{ $labels.instance }} leads has a gap, or soon will."
          description: "No moment in a gap can be restored. Mend the archive's place, and a new base ends the gap."
