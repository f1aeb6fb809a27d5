# Prometheus alert rules for relays and services. Scrape each relay's `metrics` address as the job `kinfold`.
# docs/monitoring.md says what to do at each.
groups:
  - name: kinfold-relays
    rules:
      - alert: KinfoldRelayDown
        expr: up{job="kinfold"} == 0 or absent(up{job="kinfold"})
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.instance }} does not answer." }
      - alert: KinfoldRelayRestarting
        expr: changes(kinfold_start_time_seconds[30m]) > 3
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.instance }} keeps starting again." }
      - alert: KinfoldMostRelaysDown
        expr: avg(up{job="kinfold"}) < 0.5
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Most relays do not answer." }
      - alert: KinfoldDiskFailing
        expr: kinfold_disk_open == 0 or increase(kinfold_disk_failures_total[15m]) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} has failed." }
      - alert: KinfoldRelayUnhealthy
        expr: avg_over_time(kinfold_healthy[5m]) < 0.5
        for: 6m
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.instance }} answers, but cannot take saves." }
      - alert: KinfoldStoreFilling
        expr: max(kinfold_held_bytes / kinfold_held_max_bytes unless kinfold_layout_number) > 0.45
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Mailboxes are near or past the half of total_bytes_max at which relays forget." }
      - alert: KinfoldOverloaded
        expr: >-
          rate(kinfold_handshakes_refused_total[5m]) > 0
          or kinfold_connections / kinfold_connections_max > 0.9
          or kinfold_backlog_bytes / kinfold_backlog_max_bytes > 0.8
        for: 15m
        labels: { severity: page }
        annotations: { summary: "Phones wait or are turned away at {{ $labels.instance }}." }
      - alert: KinfoldListsDiffer
        expr: kinfold_relay_list_version < scalar(max(kinfold_relay_list_version))
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.instance }} has an old list of relays." }
      - alert: KinfoldNoQuorums
        expr: >-
          sum(increase(kinfold_facts_stored_total[1h])) > 10000
          and sum(increase(kinfold_quorum_wait_seconds_count[1h])) == 0
        for: 15m
        labels: { severity: page }
        annotations: { summary: "Saves arrive, but none has got a quorum for an hour." }
      - alert: KinfoldSavesWaiting
        # Prometheus 3 writes a whole bound with ".0".
        expr: >-
          sum(increase(kinfold_oldest_pending_seconds_bucket{le=~"86400(\\.0)?"}[6h]))
          / sum(increase(kinfold_oldest_pending_seconds_count[6h])) < 0.9
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "Over 10% of journals have a save that has waited a day for its quorum." }
  - name: kinfold-cells
    rules:
      - alert: KinfoldCellLost
        expr: min(kinfold_cells_unserved) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No relay reaches every cell." }
      - alert: KinfoldAnswersDoubted
        expr: sum(rate(kinfold_rounds_doubted_total[5m])) > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "A cell has no two relays that have caught up, so phones' wakes fail." }
      - alert: KinfoldTwinMissing
        expr: min by (twin) (kinfold_twin_up) == 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.twin }} does not work with both its twins." }
      - alert: KinfoldTrunkDown
        expr: min by (trunk) (kinfold_trunk_up) == 0 and on () min(kinfold_twin_up) == 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Some relay cannot forward to or from {{ $labels.trunk }}." }
      - alert: KinfoldRelayBehind
        expr: kinfold_disk_sure == 0 or kinfold_mailboxes_damaged > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.instance }} has not caught up with its twins." }
      - alert: KinfoldLayoutsDiffer
        expr: kinfold_layout_number < scalar(max(kinfold_layout_number))
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "Relay {{ $labels.instance }} has an old layout." }
      # A cell drops nothing to make room, and moving partitions out of it takes days.
      - alert: KinfoldCellFilling
        expr: >-
          (kinfold_held_bytes / kinfold_held_max_bytes > 0.7
          or predict_linear(kinfold_held_bytes[1d], 30 * 86400) / kinfold_held_max_bytes > 1)
          and kinfold_disk_sure == 1
        for: 2h
        labels: { severity: ticket }
        annotations: { summary: "The cell of {{ $labels.instance }} is 70% full, or will be full within 30 days." }
  - name: kinfold-bucket-and-pushes
    rules:
      - alert: KinfoldBucketDown
        expr: min(kinfold_bucket_up) == 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "A relay cannot use the bucket." }
      - alert: KinfoldObjectsMissing
        expr: sum(increase(kinfold_bucket_missing_total[1h])) > 10
        labels: { severity: ticket }
        annotations: { summary: "The bucket lacks objects that mailboxes name." }
      - alert: KinfoldBucketFailing
        expr: sum(increase(kinfold_bucket_failures_total[3m])) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Some requests to the bucket keep failing." }
      - alert: KinfoldObjectsSpared
        expr: sum(increase(kinfold_bucket_spared_total[6h])) > 0
        labels: { severity: ticket }
        annotations: { summary: "The bucket keeps objects for another copy of the store." }
      - alert: KinfoldNeededObjectsCondemned
        expr: sum(increase(kinfold_bucket_objections_total[6h])) > 0
        labels: { severity: ticket }
        annotations: { summary: "Another copy of the store wants objects deleted that this one needs." }
      - alert: KinfoldPushesFailing
        expr: sum(rate(kinfold_pushes_delivered_total[30m])) / sum(rate(kinfold_pushes_planned_total[30m])) < 0.8
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Providers take under 80% of the pushes." }
