# Unit tests of the alert rules, for `promtool test rules`. Each series has one value a minute.
rule_files: [alerts.yml]
tests:
  - name: a restart passes, and a relay that stays down does not
    interval: 1m
    input_series:
      - { series: 'up{job="kinfold",instance="a"}', values: 1 0 0 1x6 0x20 }
      - { series: 'up{job="kinfold",instance="b"}', values: 1x19 0x10 }
    alert_rule_test:
      - { alertname: KinfoldRelayDown, eval_time: 2m, exp_alerts: [] }
      - alertname: KinfoldRelayDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: { instance: a, job: kinfold, severity: ticket }
            exp_annotations: { summary: "Relay a does not answer." }
      - { alertname: KinfoldMostRelaysDown, eval_time: 16m, exp_alerts: [] }
      - alertname: KinfoldMostRelaysDown
        eval_time: 23m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Most relays do not answer." }
  - name: one relay crashes each minute, and another is restarted twice
    interval: 1m
    input_series:
      - { series: 'kinfold_start_time_seconds{instance="a"}', values: 0+60x20 }
      - { series: 'kinfold_start_time_seconds{instance="b"}', values: 0x3 200x3 440x12 }
    alert_rule_test:
      - alertname: KinfoldRelayRestarting
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Relay a keeps starting again." }
  - name: a relay objects to a warrant
    interval: 1m
    input_series:
      - { series: 'kinfold_bucket_objections_total{instance="a"}', values: 0x9 1x10 }
    alert_rule_test:
      - { alertname: KinfoldNeededObjectsCondemned, eval_time: 9m, exp_alerts: [] }
      - alertname: KinfoldNeededObjectsCondemned
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Another copy of the store wants objects deleted that this one needs." }
  - name: a disk fails and opens again between two scrapes
    interval: 1m
    input_series:
      - { series: 'kinfold_disk_open{instance="a"}', values: 1x20 }
      - { series: 'kinfold_disk_failures_total{instance="a"}', values: 0x9 1x10 }
    alert_rule_test:
      - { alertname: KinfoldDiskFailing, eval_time: 9m, exp_alerts: [] }
      - alertname: KinfoldDiskFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "The disk of a has failed." }
  - name: a short stall passes, and a disk that stays full or hung does not
    interval: 1m
    input_series:
      - { series: 'kinfold_healthy{instance="a"}', values: 1x4 0x2 1x9 0x4 1 0x20 }
    alert_rule_test:
      - { alertname: KinfoldRelayUnhealthy, eval_time: 9m, exp_alerts: [] }
      - alertname: KinfoldRelayUnhealthy
        eval_time: 29m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Relay a answers, but cannot take saves." }
  - name: the store fills
    interval: 1m
    input_series:
      - { series: 'kinfold_held_bytes{instance="a"}', values: 0+1x90 }
      - { series: 'kinfold_held_max_bytes{instance="a"}', values: 100x90 }
    alert_rule_test:
      - { alertname: KinfoldStoreFilling, eval_time: 45m, exp_alerts: [] }
      - alertname: KinfoldStoreFilling
        eval_time: 80m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Mailboxes are near or past the half of total_bytes_max at which relays forget." }
  - name: a storm of five minutes passes, and lasting overload does not
    interval: 1m
    input_series:
      - { series: 'kinfold_handshakes_refused_total{instance="a"}', values: 0+9x5 45x24 45+9x30 }
    alert_rule_test:
      - { alertname: KinfoldOverloaded, eval_time: 17m, exp_alerts: [] }
      - alertname: KinfoldOverloaded
        eval_time: 50m
        exp_alerts:
          - exp_labels: { instance: a, severity: page }
            exp_annotations: { summary: "Phones wait or are turned away at a." }
  - name: one relay misses a list
    interval: 1m
    input_series:
      - { series: 'kinfold_relay_list_version{instance="a"}', values: 1x30 }
      - { series: 'kinfold_relay_list_version{instance="b"}', values: 1 2x30 }
    alert_rule_test:
      - { alertname: KinfoldListsDiffer, eval_time: 5m, exp_alerts: [] }
      - alertname: KinfoldListsDiffer
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Relay a has an old list of relays." }
  - name: quorums stop while saves go on
    interval: 1m
    input_series:
      - { series: 'kinfold_facts_stored_total{instance="a"}', values: 0+1000x200 }
      - { series: 'kinfold_quorum_wait_seconds_count{instance="a"}', values: 0+100x100 10000x100 }
    alert_rule_test:
      - { alertname: KinfoldNoQuorums, eval_time: 100m, exp_alerts: [] }
      - alertname: KinfoldNoQuorums
        eval_time: 190m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Saves arrive, but none has got a quorum for an hour." }
  - name: more and more journals wait
    interval: 1m
    input_series:
      - { series: 'kinfold_oldest_pending_seconds_count{instance="a"}', values: 0+100x400 }
      - { series: 'kinfold_oldest_pending_seconds_bucket{instance="a",le="86400.0"}', values: 0+98x100 9800+50x300 }
    alert_rule_test:
      - { alertname: KinfoldSavesWaiting, eval_time: 100m, exp_alerts: [] }
      - alertname: KinfoldSavesWaiting
        eval_time: 300m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Over 10% of journals have a save that has waited a day for its quorum." }
  - name: the bucket loses objects, and then goes
    interval: 1m
    input_series:
      - { series: 'kinfold_bucket_up{instance="a"}', values: 1x19 0x20 }
      - { series: 'kinfold_bucket_missing_total{instance="a"}', values: 0 1x9 1+5x30 }
      - { series: 'kinfold_bucket_failures_total{instance="a"}', values: 0+1x40 }
      - { series: 'kinfold_bucket_spared_total{instance="a"}', values: 0x9 1x30 }
    alert_rule_test:
      - { alertname: KinfoldBucketFailing, eval_time: 25m, exp_alerts: [] }
      - alertname: KinfoldBucketFailing
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Some requests to the bucket keep failing." }
      - { alertname: KinfoldObjectsSpared, eval_time: 9m, exp_alerts: [] }
      - alertname: KinfoldObjectsSpared
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The bucket keeps objects for another copy of the store." }
      - { alertname: KinfoldObjectsMissing, eval_time: 9m, exp_alerts: [] }
      - alertname: KinfoldObjectsMissing
        eval_time: 19m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "The bucket lacks objects that mailboxes name." }
      - { alertname: KinfoldBucketDown, eval_time: 25m, exp_alerts: [] }
      - alertname: KinfoldBucketDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "A relay cannot use the bucket." }
  - name: a provider stops taking pushes
    interval: 1m
    input_series:
      - { series: 'kinfold_pushes_planned_total{instance="a"}', values: 0+100x150 }
      - { series: 'kinfold_pushes_delivered_total{instance="a"}', values: 0+97x60 5820+50x90 }
    alert_rule_test:
      - { alertname: KinfoldPushesFailing, eval_time: 60m, exp_alerts: [] }
      - alertname: KinfoldPushesFailing
        eval_time: 140m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "Providers take under 80% of the pushes." }
  - name: a site is cut off, and then a cell is lost
    interval: 1m
    input_series:
      - { series: 'kinfold_cells_unserved{instance="a"}', values: 0 4x30 }
      - { series: 'kinfold_cells_unserved{instance="b"}', values: 0x19 1x10 }
      - { series: 'kinfold_twin_up{instance="b",twin="a0"}', values: 1 0x30 }
      - { series: 'kinfold_trunk_up{instance="b",trunk="a0"}', values: 1 0x30 }
    alert_rule_test:
      - { alertname: KinfoldCellLost, eval_time: 15m, exp_alerts: [] }
      - alertname: KinfoldCellLost
        eval_time: 23m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No relay reaches every cell." }
      - { alertname: KinfoldTwinMissing, eval_time: 9m, exp_alerts: [] }
      - alertname: KinfoldTwinMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: { twin: a0, severity: ticket }
            exp_annotations: { summary: "Relay a0 does not work with both its twins." }
      - { alertname: KinfoldTrunkDown, eval_time: 15m, exp_alerts: [] }
  - name: a firewall parts two cells, and a relay keeps its layout
    interval: 1m
    input_series:
      - { series: 'kinfold_twin_up{instance="b",twin="a0"}', values: 1x30 }
      - { series: 'kinfold_trunk_up{instance="b",trunk="a1"}', values: 1 0x30 }
      - { series: 'kinfold_layout_number{instance="a"}', values: 1x30 }
      - { series: 'kinfold_layout_number{instance="b"}', values: 1 2x30 }
    alert_rule_test:
      - alertname: KinfoldTrunkDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { trunk: a1, severity: ticket }
            exp_annotations: { summary: "Some relay cannot forward to or from a1." }
      - { alertname: KinfoldLayoutsDiffer, eval_time: 10m, exp_alerts: [] }
      - alertname: KinfoldLayoutsDiffer
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Relay a has an old layout." }
  - name: a relay restarts while a site is away
    interval: 1m
    input_series:
      - { series: 'kinfold_disk_sure{instance="a"}', values: 1 0x40 }
      - { series: 'kinfold_rounds_doubted_total{instance="a"}', values: 0+9x40 }
    alert_rule_test:
      - { alertname: KinfoldAnswersDoubted, eval_time: 5m, exp_alerts: [] }
      - alertname: KinfoldAnswersDoubted
        eval_time: 15m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "A cell has no two relays that have caught up, so phones' wakes fail." }
      - { alertname: KinfoldRelayBehind, eval_time: 25m, exp_alerts: [] }
      - alertname: KinfoldRelayBehind
        eval_time: 35m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "Relay a has not caught up with its twins." }
  - name: a cell that is nearly empty grows fast, and one that is half full does not
    interval: 1m
    input_series:
      - { series: 'kinfold_held_bytes{instance="a"}', values: 0+1x200 }
      - { series: 'kinfold_held_bytes{instance="b"}', values: 5000x200 }
      - { series: 'kinfold_held_max_bytes{instance="a"}', values: 10000x200 }
      - { series: 'kinfold_held_max_bytes{instance="b"}', values: 10000x200 }
      - { series: 'kinfold_disk_sure{instance="a"}', values: 1x200 }
      - { series: 'kinfold_disk_sure{instance="b"}', values: 1x200 }
      - { series: 'kinfold_layout_number{instance="a"}', values: 1x200 }
      - { series: 'kinfold_layout_number{instance="b"}', values: 1x200 }
    alert_rule_test:
      - { alertname: KinfoldCellFilling, eval_time: 60m, exp_alerts: [] }
      - alertname: KinfoldCellFilling
        eval_time: 130m
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: "The cell of a is 70% full, or will be full within 30 days." }
      - { alertname: KinfoldStoreFilling, eval_time: 130m, exp_alerts: [] }
