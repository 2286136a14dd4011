groups:
  - name: commons
    rules:
      - alert: CommonsNodeDown
        expr: up{job="commons"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The node does not answer. Look at its log, and run 'commons doctor'."

      - alert: CommonsNodeHalted
        expr: commons_halted == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The node has halted. Its log and 'commons status' say why. Keep the data folder."

      - alert: CommonsRuleFailed
        expr: increase(commons_rule_failures_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A rule of the ledger has thrown an exception. Its action was refused, and the network goes on. Report the lines in the log."

      - alert: CommonsThreadStuck
        expr: commons_threads_stuck > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A working thread is stuck, and /ready names it. Check the disks, and restart the node."

      - alert: CommonsLogNotRead
        expr: increase(commons_stderr_dropped_lines_total[10m]) > 0
        labels: {severity: warn}
        annotations:
          summary: "Nothing reads the node's standard error, so lines of its log are lost."

      - alert: CommonsForgeryVouchedFor
        expr: commons_spot_check_forgeries_total > 0
        labels: {severity: page}
        annotations:
          summary: "A third of the nodes vouched for a forged signature, and this node has halted. Tell every operator. Do not restart it."

      - alert: CommonsBatchVerifierWrong
        expr: commons_signature_batches_wrong > 0
        labels: {severity: page}
        annotations:
          summary: "A batch of signatures got a wrong verdict, and the node now checks them one by one. Report the line in its log, and test the machine."

      - alert: CommonsNodeNotServing
        expr: commons_serving == 0 and commons_halted == 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "The node is still catching up, is stalled, or has no seat. 'commons status' says what it waits for."

      - alert: CommonsNodeNotBack
        expr: commons_back == 0 and commons_serving == 1
        for: 1h
        labels: {severity: warn}
        annotations:
          summary: "The node still lacks some history that only the nodes keep. Nobody should replace a disk or leave until it is back."

      - alert: CommonsNoNewBlocks
        expr: commons_phase{phase="stalled"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Nothing is being ordered. This node is cut off, or a third of the nodes are down."

      - alert: CommonsTooFewPeers
        expr: 3 * (commons_peers + 1) <= 2 * commons_roster_size
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The node reaches too few others to order anything. Check the firewall and the uplink."

      - alert: CommonsDiskNearlyFull
        expr: commons_disk_free_bytes < 5e9
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.folder }} is nearly full. The node will then pause, or keep no new shards. Make room, or lower the setting 'history'."

      - alert: CommonsDiskNotWritable
        expr: commons_disk_writable == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The node cannot write in its folder {{ $labels.folder }}. Check that the disk is mounted, and the unit's ReadWritePaths."

      - alert: CommonsLedgerWritesStall
        expr: rate(commons_ledger_write_stall_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The ledger's disk is too slow for this load."

      - alert: CommonsNodeLags
        expr: commons_network_height - commons_certified_height > 100
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "The node does not keep up. The dashboard's backlogs show with what."

      - alert: CommonsReceiptsAreSlow
        expr: histogram_quantile(0.99, rate(commons_api_receipt_wait_seconds_bucket[5m])) > 5
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "One member in a hundred waits more than five seconds."

      - alert: CommonsClockIsOff
        expr: abs(timestamp(commons_block_time_seconds) - commons_block_time_seconds) > 30 and changes(commons_certified_height[2m]) > 0 and commons_serving == 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "Prometheus's machine and the network disagree about the time. Turn on NTP."

      - alert: CommonsShortOfMemory
        expr: sum without (gc) (rate(jvm_gc_collection_seconds_sum{gc!~".*Cycles"}[5m])) > 0.25
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The node spends a quarter of its time collecting garbage. Give it more memory, and above 8 GB raise -Xmx."

      - alert: CommonsQuotaNearlySpent
        expr: commons_quota_used_bytes / commons_quota_limit_bytes > 0.85
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "A co-op has used 85% of a quota, and the last eighth is only for modest accounts. 'commons status' names its heaviest account; 'commons roster budget' proposes more."

      - alert: CommonsProposalAwaitsYou
        expr: commons_proposal_approvals_lacking{approved_here="false"} > 0
        labels: {severity: warn}
        annotations:
          summary: "Proposal {{ $labels.proposal }} ({{ $labels.change }}) needs {{ $value }} more approvals, and lacks yours. 'commons status' says what it would change."

      - alert: CommonsYourProxyHasApproved
        expr: commons_proposal_approvals_lacking{approved_here="by proxy"}
        labels: {severity: warn}
        annotations:
          summary: "Your proxy has approved proposal {{ $labels.proposal }} ({{ $labels.change }}). That counts as your vote after your waiting time, unless you run 'commons roster object {{ $labels.proposal }}'."

      - alert: CommonsProposalIsCarried
        expr: commons_proposal_approvals_lacking == 0
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "Proposal {{ $labels.proposal }} ({{ $labels.change }}) has its approvals. Any operator can carry it out: 'commons roster enact {{ $labels.proposal }}'."

      - alert: CommonsHistoryIsThin
        expr: commons_history_margin < floor((commons_roster_size - 1) / 3)
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "Some history could not lose a third of the seats any more. Bring back the seats that the node's log names, and replace no disk meanwhile."

      - alert: CommonsHistoryIsNotSealed
        expr: commons_history_unsealed > 2
        for: 3h
        labels: {severity: page}
        annotations:
          summary: "Too few seats store their shards, so nodes drop nothing, and posts will be refused within hours. Look for full disks."

      - alert: CommonsArchiveIsFailing
        expr: commons_archives_failing > 0
        for: 5m
        labels: {severity: warn}
        annotations:
          summary: "An archive does not give what it has attested to; the node's log names it. Tell its co-op; if it cannot be mended, replace it with 'commons archive remove' and 'admit'."

      - alert: CommonsArchivesHaveStalled
        expr: commons_archives_stalled == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Too few archives attest, so nodes drop nothing, and posts will be refused within hours. See 'commons archive show'."

      - alert: CommonsSeatIsSlow
        expr: (commons_seat_lateness_seconds > 0.25 or commons_seat_missed_ratio > 0.2) * on (instance, seat) group_left (name, contact) commons_seat_card
        for: 30m
        labels: {severity: warn}
        annotations:
          summary: "Seat {{ $labels.seat }}{{ with $labels.name }} {{ printf `%q` . }}{{ end }} signs late or not at all, and so uses up some of the network's slack. Tell its operator{{ with $labels.contact }}: {{ printf `%q` . }}{{ end }}."
