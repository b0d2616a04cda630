# Evaluates every rule of alerts.yml: `make test-alerts`. Each case names all the alerts that fire.
# One series stands for a whole quorum, so `veilpay_ready` is 14 for the operators and 9 for the key nodes.
# Nodes are scraped once a minute, which is Prometheus's default, unless a case says otherwise.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy network raises nothing
    interval: 1m
    input_series:
      - &operators { series: 'veilpay_ready{role="operator",instance="o"}', values: 14x60 }
      - &slots { series: 'veilpay_operator_slots{instance="o"}', values: 8x60 }
      - &key_nodes { series: 'veilpay_ready{role="keynode",instance="k"}', values: 9x60 }
      - &streams { series: 'veilpay_keynode_operators_up{instance="k"}', values: 14x60 }
      - &gateway { series: 'veilpay_ready{role="gateway",instance="g"}', values: 1x60 }
      - &finalized { series: 'veilpay_operator_finalized{instance="o"}', values: 100+60x60 }
      - { series: 'veilpay_gateway_key_nodes_up{instance="g"}', values: 9x60 }
      - { series: 'veilpay_operator_recorded_through{instance="o"}', values: 90+60x60 }
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples: []
      - expr: *firing
        eval_time: 40m
        exp_samples: []

  - name: a ledger that stops is noticed at one scrape a minute
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - { series: 'veilpay_operator_finalized{instance="o"}', values: 100+60x4 340x20 }
    promql_expr_test:
      - expr: *firing
        eval_time: 4m30s
        exp_samples: []
      - expr: *firing
        eval_time: 7m30s
        exp_samples:
          - { labels: '{alertname="LedgerNotFinalizing"}', value: 1 }
      - expr: *firing
        eval_time: 15m45s
        exp_samples:
          - { labels: '{alertname="LedgerNotFinalizing"}', value: 1 }

  - name: and within a minute and a quarter at one every 5 s
    interval: 5s
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - { series: 'veilpay_operator_finalized{instance="o"}', values: 100+5x11 155x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m30s
        exp_samples: []
      - expr: *firing
        eval_time: 2m15s
        exp_samples:
          - { labels: '{alertname="LedgerNotFinalizing"}', value: 1 }

  - name: Ethereum's pace raises nothing until it stops
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - { series: 'veilpay_operator_finalized{instance="o"}', values: 0x5 32x6 64x5 96x6 128x30 }
    promql_expr_test:
      - expr: group by (alertname) (count_over_time(ALERTS[40m]))
        eval_time: 40m
        exp_samples: []
      - expr: *firing
        eval_time: 42m
        exp_samples:
          - { labels: '{alertname="LedgerNotFinalizing"}', value: 1 }

  - name: too few nodes are ready
    interval: 1m
    input_series:
      - { series: 'veilpay_ready{role="operator",instance="o"}', values: 14 14 13x10 }
      - *slots
      - { series: 'veilpay_ready{role="keynode",instance="k"}', values: 9 9 8x10 }
      - *streams
      - { series: 'veilpay_ready{role="gateway",instance="g"}', values: 1 1 0x10 }
      - *finalized
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="OperatorQuorumLost"}', value: 1 }
          - { labels: '{alertname="KeyQuorumLost"}', value: 1 }
          - { labels: '{alertname="NoGateway"}', value: 1 }

  - name: a standby does not make up the quorum until it takes over
    interval: 1m
    input_series:
      - { series: 'veilpay_ready{role="operator",instance="o"}', values: 13x10 }
      - { series: 'veilpay_ready{role="operator",instance="s"}', values: 1x10 }
      - { series: 'veilpay_operator_slots{instance="s"}', values: 8x10 }
      - { series: 'veilpay_operator_standby{instance="s"}', values: 1x3 0x6 }
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="OperatorQuorumLost"}', value: 1 }
      - expr: *firing
        eval_time: 6m
        exp_samples: []

  - name: ready operators lie or withhold, which four key nodes can neither claim nor hide
    interval: 1m
    input_series:
      - *operators
      - *slots
      - { series: 'veilpay_ready{role="keynode",instance="k"}', values: 9x10 }
      - { series: 'veilpay_ready{role="keynode",instance="bad"}', values: 4x10 }
      - *streams
      - { series: 'veilpay_keynode_operators_up{instance="bad"}', values: 20x10 }
      - { series: 'veilpay_keynode_operators_voting{instance="k"}', values: 14x3 13x6 }
      - { series: 'veilpay_keynode_operators_voting{instance="bad"}', values: 0x3 20x6 }
      - *gateway
      - *finalized
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: []
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="OperatorQuorumLost"}', value: 1 }

  - name: five key nodes see a swap, a spare that is not ready and a marked seat, and four do not suffice
    interval: 1m
    input_series:
      - { series: 'veilpay_keynode_seats_marked{instance="k0"}', values: 1x40 }
      - { series: 'veilpay_keynode_seats_marked{instance="k1"}', values: 1x40 }
      - { series: 'veilpay_keynode_seats_marked{instance="k2"}', values: 1x40 }
      - { series: 'veilpay_keynode_seats_marked{instance="k3"}', values: 1x40 }
      - { series: 'veilpay_keynode_seats_marked{instance="k4"}', values: 0x14 1x25 }
      - { series: 'veilpay_keynode_seats_reseated_total{instance="k0"}', values: 0 1x39 }
      - { series: 'veilpay_keynode_seats_reseated_total{instance="k1"}', values: 0 1x39 }
      - { series: 'veilpay_keynode_seats_reseated_total{instance="k2"}', values: 0 1x39 }
      - { series: 'veilpay_keynode_seats_reseated_total{instance="k3"}', values: 0 1x39 }
      - { series: 'veilpay_keynode_seats_reseated_total{instance="k4"}', values: 0x14 1x25 }
      - { series: 'veilpay_keynode_spares{instance="k0"}', values: 1x40 }
      - { series: 'veilpay_keynode_spares{instance="k1"}', values: 1x40 }
      - { series: 'veilpay_keynode_spares{instance="k2"}', values: 1x40 }
      - { series: 'veilpay_keynode_spares{instance="k3"}', values: 1x40 }
      - { series: 'veilpay_keynode_spares{instance="k4"}', values: 1x40 }
      - { series: 'veilpay_keynode_spares_ready{instance="k0"}', values: 0x40 }
      - { series: 'veilpay_keynode_spares_ready{instance="k1"}', values: 0x40 }
      - { series: 'veilpay_keynode_spares_ready{instance="k2"}', values: 0x40 }
      - { series: 'veilpay_keynode_spares_ready{instance="k3"}', values: 0x40 }
      - { series: 'veilpay_keynode_spares_ready{instance="k4"}', values: 1x14 0x25 }
    promql_expr_test:
      - expr: &of_spares count by (alertname) (ALERTS{alertstate="firing", alertname=~".*(Seat|Spare).*"})
        eval_time: 14m
        exp_samples: []
      - expr: *of_spares
        eval_time: 26m
        exp_samples:
          - { labels: '{alertname="OperatorSeatMarked"}', value: 1 }
          - { labels: '{alertname="SeatPassedToSpare"}', value: 1 }
          - { labels: '{alertname="SpareNotReady"}', value: 1 }

  - name: operators are ready, and have no workers
    interval: 1m
    input_series:
      - *operators
      - { series: 'veilpay_operator_slots{instance="o"}', values: 0x10 }
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="OperatorQuorumLost"}', value: 1 }

  - name: nodes are ready, and lack streams
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - { series: 'veilpay_keynode_operators_up{instance="k"}', values: 13x10 }
      - *gateway
      - *finalized
      - { series: 'veilpay_gateway_key_nodes_up{instance="g"}', values: 8x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="KeyNodesCutOffFromOperators"}', value: 1 }
          - { labels: '{alertname="GatewayCutOffFromKeyNodes"}', value: 1 }

  - name: a gateway has just enough streams, and one leads to a key node that is not ready
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
      - { series: 'veilpay_keynode_seat{instance="k",key_node="0"}', values: 1x10 }
      - { series: 'veilpay_keynode_seat{instance="behind",key_node="1"}', values: 1x10 }
      - { series: 'veilpay_ready{role="keynode",instance="behind"}', values: 0x10 }
      - { series: 'veilpay_keynode_operators_up{instance="behind"}', values: 14x10 }
      - { series: 'veilpay_gateway_key_nodes_up{instance="g"}', values: 9x10 }
      - { series: 'veilpay_gateway_key_node_reached{instance="g",key_node="0"}', values: 8x10 }
      - { series: 'veilpay_gateway_key_node_reached{instance="g",key_node="1"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="GatewayReachesTooFewReadyKeyNodes"}', value: 1 }

  - name: it has one more
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
      - { series: 'veilpay_keynode_seat{instance="k",key_node="0"}', values: 1x10 }
      - { series: 'veilpay_keynode_seat{instance="behind",key_node="1"}', values: 1x10 }
      - { series: 'veilpay_ready{role="keynode",instance="behind"}', values: 0x10 }
      - { series: 'veilpay_keynode_operators_up{instance="behind"}', values: 14x10 }
      - { series: 'veilpay_gateway_key_nodes_up{instance="g"}', values: 10x10 }
      - { series: 'veilpay_gateway_key_node_reached{instance="g",key_node="0"}', values: 9x10 }
      - { series: 'veilpay_gateway_key_node_reached{instance="g",key_node="1"}', values: 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []

  - name: single nodes are down or behind
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
      - { series: 'up{job="veilpay",instance="x"}', values: 0x10 }
      - { series: 'ledger_out_of_touch_seconds{instance="l"}', values: 0+60x10 }
      - { series: 'veilpay_operator_finalized{instance="p"}', values: 100x10 }
      - { series: 'veilpay_keynode_finalized{instance="k"}', values: 100+60x10 }
      - { series: 'veilpay_keynode_finalized{instance="m"}', values: 100x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="NodeDown"}', value: 1 }
          - { labels: '{alertname="LedgerReplicaOutOfTouch"}', value: 1 }
          - { labels: '{alertname="OperatorBehindLedger"}', value: 1 }
          - { labels: '{alertname="KeyNodeBehindLedger"}', value: 1 }

  - name: work piles up
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
      - { series: 'veilpay_operator_awaited_backlog_seconds{instance="o"}', values: 31x40 }
      - { series: 'veilpay_operator_backlog{instance="o"}', values: 5+1x40 }
      - { series: 'veilpay_operator_running_jobs{instance="o"}', values: 0x40 }
      - { series: 'veilpay_operator_backfilling{instance="o"}', values: 1x40 }
      - { series: 'veilpay_operator_recorded_through{instance="o"}', values: 90x40 }
      - { series: 'veilpay_operator_bucket_trouble{instance="o"}', values: 1x40 }
      - { series: 'veilpay_gateway_rate_limited_total{instance="g"}', values: 0+1x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="OperatorBacklog"}', value: 1 }
          - { labels: '{alertname="OperatorStalled"}', value: 1 }
          - { labels: '{alertname="OperatorBackfillStalled"}', value: 1 }
          - { labels: '{alertname="OperatorBucket"}', value: 1 }
          - { labels: '{alertname="GatewayRefusing"}', value: 1 }
          - { labels: '{alertname="CheckpointsLagging"}', value: 1 }

  - name: an operator that is idle, runs a job or works off its backlog is not stalled
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
      - { series: 'veilpay_operator_backlog{instance="idle"}', values: 0x40 }
      - { series: 'veilpay_operator_running_jobs{instance="idle"}', values: 0x40 }
      - { series: 'veilpay_operator_backlog{instance="busy"}', values: 5+1x40 }
      - { series: 'veilpay_operator_running_jobs{instance="busy"}', values: 1x40 }
      - { series: 'veilpay_operator_backlog{instance="quick"}', values: 50-1x40 }
      - { series: 'veilpay_operator_running_jobs{instance="quick"}', values: 0x40 }
    promql_expr_test:
      - expr: *firing
        eval_time: 35m
        exp_samples: []

  - name: an operator lies once
    interval: 1m
    input_series:
      - *operators
      - *slots
      - *key_nodes
      - *streams
      - *gateway
      - *finalized
      - { series: 'veilpay_keynode_wrong_votes_total{instance="k",operator="3"}', values: 0 0 1x10 }
      - { series: 'veilpay_operator_disagreements_total{instance="o"}', values: 0 0 1x10 }
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: []
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="OperatorVotedWrongly"}', value: 1 }
          - { labels: '{alertname="OperatorSignedWrongCheckpoint"}', value: 1 }

  - name: one missing witness is a ticket, and finality that is held back pages
    interval: 1m
    input_series:
      - { series: 'ledger_witnesses_missing{instance="ledger"}', values: "0 1x4 2x3" }
      - { series: 'ledger_held_back_blocks{instance="ledger"}', values: "0x5 54+60x3" }
    alert_rule_test:
      - eval_time: 4m
        alertname: LedgerWitnessMissing
        exp_alerts:
          - exp_labels: { severity: ticket, instance: ledger }
            exp_annotations: { summary: "ledger lacks 1 of its witnesses. Without two, nothing becomes final." }
      - { eval_time: 4m, alertname: LedgerFinalityHeldBack }
      - eval_time: 8m
        alertname: LedgerFinalityHeldBack
        exp_alerts:
          - exp_labels: { severity: page, instance: ledger }
            exp_annotations:
              summary: "ledger has blocks that wait for witnesses. Two of the three must answer. `veilpay status` names the others."
