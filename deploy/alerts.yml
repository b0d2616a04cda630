# Prometheus alert rules for a network of 20 operators (14 needed) and 13 key nodes (9 needed).
# They assume that one Prometheus scrapes /metrics of every node, as the job "veilpay", at least once a minute.
# docs/operating.md says what to do about each.
groups:
  - name: veilpay-quorum
    rules:
      - alert: OperatorQuorumLost
        # An operator without workers is ready, since it serves what it has, but it computes nothing.
        # A standby is ready too, and has no vote of its own.
        expr: >-
          (sum(veilpay_ready{role="operator"} and on (instance) veilpay_operator_slots > 0
          unless on (instance) veilpay_operator_standby > 0) or vector(0)) < 14
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} operators are ready and have workers, and 14 are needed. Nothing new is accepted."
      - alert: OperatorQuorumLost
        # Operators that lie or withhold are ready too. Only key nodes know whose votes arrive and agree.
        expr: >-
          sum(veilpay_ready{role="keynode"} and on (instance) veilpay_keynode_operators_up >= 14) >= 9
          unless sum(veilpay_ready{role="keynode"} and on (instance) veilpay_keynode_operators_up >= 14
          unless on (instance) veilpay_keynode_operators_voting < 14) >= 9
        for: 30s
        labels: { severity: page, seen_by: keynode }
        annotations:
          summary: Fewer than 9 key nodes get the right votes of 14 operators, so new payslips wait. `veilpay status` names the others.
      - alert: KeyQuorumLost
        expr: (sum(veilpay_ready{role="keynode"}) or vector(0)) < 9
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} key nodes are ready and 9 are needed. Nothing can be decrypted."
      - alert: NoGateway
        expr: (sum(veilpay_ready{role="gateway"}) or vector(0)) < 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: No gateway is ready, so clients get no answers.
      - alert: KeyNodesCutOffFromOperators
        expr: >-
          sum(veilpay_ready{role="keynode"}) >= 9
          unless sum(veilpay_ready{role="keynode"} and on (instance) veilpay_keynode_operators_up >= 14) >= 9
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Fewer than 9 key nodes have streams to 14 operators, so nothing new can be decrypted. If the operators are up, check the proxies.
      - alert: GatewayCutOffFromKeyNodes
        # A proxy that drops WebSocket upgrades leaves every node ready, and no read served.
        expr: veilpay_gateway_key_nodes_up < 9
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has streams to {{ $value }} key nodes and needs 9. Check the proxies between them."
      - alert: GatewayReachesTooFewReadyKeyNodes
        # Enough key nodes are ready, and it has streams to enough, but they are not the same ones.
        expr: >-
          sum by (instance) (veilpay_gateway_key_node_reached
          and on (key_node) (veilpay_keynode_seat and on (instance) veilpay_ready{role="keynode"} > 0
          and on (instance) veilpay_keynode_operators_up >= 14)) < 9
          and on (instance) veilpay_gateway_key_nodes_up >= 9
          and on () sum(veilpay_ready{role="keynode"} and on (instance) veilpay_keynode_operators_up >= 14) >= 9
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} key nodes that are ready, and needs 9. `veilpay status` names the others."
      - alert: OperatorSeatMarked
        # Five key nodes are more than may be bad. A ready spare would have taken the seat within seconds.
        expr: count(veilpay_keynode_seats_marked > 0) >= 5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: An operator is absent or lies, and no spare has taken its seat. `veilpay status` names it.
      - alert: SeatPassedToSpare
        expr: count(increase(veilpay_keynode_seats_reseated_total[30m]) > 0) >= 5
        labels: { severity: ticket }
        annotations:
          summary: An operator has lost its seat to a spare. Mend it or admit another spare; `veilpay committee show` lists them.
      - alert: SpareNotReady
        expr: count(veilpay_keynode_spares_ready < veilpay_keynode_spares) >= 5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: A spare could not take a seat. `veilpay status` names it.
      - alert: NodeDown
        expr: up{job="veilpay"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is down. If it exited with code 7, read its log before restarting it."

  - name: veilpay-lag
    rules:
      - alert: LedgerNotFinalizing
        # A range needs two samples, and Prometheus scrapes once a minute unless it is told otherwise. Ethereum finalizes
        # every 6.4 minutes, so a minute counts only on a ledger that has lately finalized twice within three.
        expr: >-
          max(delta(veilpay_operator_finalized[1m]) or delta(veilpay_operator_finalized[3m])) == 0
          and (
            quantile(0.5, max_over_time(changes(veilpay_operator_finalized[3m])[1h:1m])) >= 2
            or max(veilpay_operator_finalized) <= max(veilpay_operator_finalized offset 15m)
          )
        labels: { severity: page }
        annotations:
          summary: No operator has seen a block become final for a minute, or for 15 on a ledger that finalizes seldom.
      - alert: LedgerFinalityHeldBack
        expr: ledger_held_back_blocks > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has blocks that wait for witnesses. Two of the three must answer. `veilpay status` names the others."
      - alert: LedgerWitnessMissing
        expr: ledger_witnesses_missing > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} of its witnesses. Without two, nothing becomes final."
      - alert: LedgerReplicaOutOfTouch
        expr: ledger_out_of_touch_seconds > 60
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has not been level with a leader for a minute. Its /readyz says why. Restart no other replica."
      - alert: LedgerLogDamaged
        expr: ledger_log_damaged > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot read an old block. Its log says where, and what to do."
      - alert: KeyNodeKeysAtRisk
        expr: veilpay_keynode_keys_at_risk > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no second copy of a dealing key, cannot make a fresh one, or cannot keep the proof of a ceremony. Its log says why."
      - alert: OperatorBehindLedger
        expr: scalar(max(veilpay_operator_finalized)) - veilpay_operator_finalized > 30
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind its peers. Check its ledger endpoint."
      - alert: KeyNodeBehindLedger
        expr: scalar(max(veilpay_keynode_finalized)) - veilpay_keynode_finalized > 30
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind its peers. Check its ledger endpoint."
      - alert: OperatorBacklog
        # Only work that people wait for counts. Anyone can build a best-effort backlog, and it holds up nobody.
        expr: veilpay_operator_awaited_backlog_seconds > 30
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} seconds of awaited work. It needs more workers."
      - alert: OperatorStalled
        # Any backlog counts here. Idle slots take best-effort work, so it must shrink or keep a job running.
        expr: >-
          min_over_time(veilpay_operator_backlog[5m]) > 0
          and max_over_time(veilpay_operator_running_jobs[5m]) == 0
          and resets(veilpay_operator_backlog[5m]) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} operations to do and runs no job. Check its workers and its disk."
      - alert: OperatorBackfillStalled
        expr: >-
          min_over_time(veilpay_operator_backfilling[30m]) == 1
          and changes(veilpay_operator_recorded_through[30m]) == 0
          unless changes(veilpay_operator_adopted_total[30m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} votes, but gets no further with the past. Check that its ledger endpoint serves old blocks."
      - alert: OperatorBucket
        expr: veilpay_operator_bucket_trouble == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The bucket of {{ $labels.instance }} is away, slow or damaged, and its disk may fill. `veilpay status` says which."
      - alert: GatewayRefusing
        # Anyone can fill the room for best effort, so this alone is no reason to wake someone.
        expr: increase(veilpay_gateway_rate_limited_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps sending readers away. They ask again, and so only wait longer."
      - alert: CheckpointsLagging
        expr: max(veilpay_operator_finalized) - max(veilpay_operator_recorded_through) > 120
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Checkpoints are {{ $value }} blocks behind. Too few operators keep up, or they lack gas."

  - name: veilpay-lies
    rules:
      - alert: OperatorVotedWrongly
        expr: sum by (operator) (increase(veilpay_keynode_wrong_votes_total[10m])) > 0
        labels: { severity: page }
        annotations:
          summary: "Operator {{ $labels.operator }} signed a wrong vote. The key nodes keep the evidence."
      - alert: OperatorSignedWrongCheckpoint
        expr: increase(veilpay_operator_disagreements_total[10m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} holds a signed checkpoint that the ledger contradicts. Its /v1/status names the signer."
