# Bugs

One entry for each bug, by subject. Those that are still open are in the [known issues](../../README.md#known-issues).
An id such as `clients-3` names the search that found the bug. Searches of different versions reused some ids.

- [Version 5](#version-5)
- [The order, gossip and Byzantine nodes](#the-order-gossip-and-byzantine-nodes)
- [The client API, floods and overload](#the-client-api-floods-and-overload)
- [The ledger's rules: keys, officers and polls](#the-ledgers-rules-keys-officers-and-polls)
- [Payments and debts](#payments-and-debts)
- [Spaces and privacy](#spaces-and-privacy)
- [Spreadsheets and registers](#spreadsheets-and-registers)
- [Disks and restarts](#disks-and-restarts)
- [History and archives](#history-and-archives)
- [Rescues and upgrades](#rescues-and-upgrades)
- [Operating a node](#operating-a-node)
- [The libraries, the command, the page and the mirror](#the-libraries-the-command-the-page-and-the-mirror)
- [Tests and tools](#tests-and-tools)

## Version 5

- [An archive lost given-up blocks, and ran out of memory on pay runs](v5-archives-after-a-rescue-and-under-pay-runs.md)
- [The Java outbox paid twice if the reference spelt the debt differently](v5-clients-1-another-spelling-paid-twice.md)
- [clients-10: Rows after a move](v5-clients-10-rows-after-a-move.md)
- [A treasury's part was paid again after 1,000 later lines](v5-clients-12-a-part-after-a-thousand-lines.md)
- [clients-2: Two names stopped a mirror](v5-clients-2-two-names-stopped-a-mirror.md)
- [The TypeScript outbox paid a part of a treasury's debt twice](v5-clients-3-a-treasurys-part-in-typescript.md)
- [Exit code 3 for a treasury's payment that was done](v5-clients-4-never-for-what-was-paid.md)
- [A refused schedule kept payable wages from being sent](v5-clients-6-a-refused-schedule.md)
- [`commons pay --reference rent` never ended in the second month](v5-clients-8-next-months-rent-hung.md)
- [halts-2: the rescue died of the exception that had halted the network](v5-halts-2-a-rescue-died-of-the-same-exception.md)
- [halts-3: A plain vote on held credits was done, and paid nothing](v5-halts-3-a-plain-vote-on-held-credits.md)
- [halts-4: repeats of one paid batch made everybody wait](v5-halts-4-repeated-batches.md)
- [liars-1, halts-1, liars-4: every touch was built before the ration was asked](v5-liars-1-touches-built-before-the-ration.md)
- [An honest node passed on a liar's old answer](v5-liars-2-an-old-answer-was-relayed.md)
- [liars-3: Short rows took fifteen times their bytes](v5-liars-3-short-rows.md)
- [limits-1: A lagging node that lost its peers ran out of memory, again at each start](v5-limits-1-a-lagging-node-without-peers.md)
- [limits-2: With no seat to spare, one lagging ledger made the network crawl](v5-limits-2-a-needed-node-crawled.md)
- [limits-3: A slow disk during pay runs ran a node out of memory](v5-limits-3-a-slow-disk-in-pay-runs.md)
- [A register lost a first name, and balances under `EUR`](v5-n-101-a-lost-first-name-and-unread-balances.md)
- [n-102: Long account numbers in the mirror's tables](v5-n-102-long-numbers-in-the-tables.md)
- [n-11: A fence made each payment read the payer's lists](v5-n-11-a-fence-made-each-payment-read-lists.md)
- [Two stalled nodes a block apart passed for a running network](v5-n-17-two-stalled-nodes.md)
- [n-3: A key that got 402 counted as new](v5-n-3-a-refused-key-counted-as-new.md)
- [n-45, n-46: a rescue left history on no node](v5-n-45-a-rescue-merges-ledgers.md)
- [n-47: an erasure from a lost period can destroy the shard that a backup needs](v5-n-47-an-erasure-spoils-a-backup.md)
- [n-48: a part that came back during a repair lost its other shards](v5-n-48-a-part-that-came-back.md)
- [n-49: a removal's check of history left the last 64 blocks out](v5-n-49-a-removal-counts-every-period.md)
- [Two devices both paid one sum for several months, or a part of another's invoice](v5-n-5-sums-that-named-nothing.md)
- [n-60: Up to 80 threads for reads of old history never ended](v5-n-60-threads-for-old-history.md)
- [Made-up grants, signing without sending, and a payment during a rotation](v5-n-64-to-66-heirs-of-closed-posts.md)
- [n-95 to n-98: work that no quota counts](v5-n-95-work-that-no-quota-counts.md)
- [operate-3: the founders' folder could plant a steward in another co-op](v5-operate-3-a-planted-steward.md)
- [operate-4: `audit` passed a node whose every shard was zeros](v5-operate-4-an-audit-passed-zeroed-shards.md)
- [operate-5: An unused id was called an existing co-op](v5-operate-5-an-unused-id.md)
- [`doctor` counted the one node that takes calls as spare](v5-operate-7-doctor-counted-a-needed-node-as-spare.md)
- [outside-1: A backup of port.db paid keys again](v5-outside-1-a-torn-copy-of-the-store.md)
- [A package's upgrade dropped the heap's setting](v5-outside-10-an-upgrade-dropped-the-heap.md)
- [A release lacked encodings](v5-outside-11-a-release-lacked-encodings.md)
- [Rows that a sheet marks as held, or as another's, were paid outright](v5-outside-2-held-rows-were-paid-outright.md)
- [An old result passed the check of formulas, and sound workbooks were called out of date](v5-outside-3-an-old-result-passed-the-check.md)
- [Percentages were rescaled, and units were told apart without their capitals](v5-outside-4-percentages-were-rescaled.md)
- [Of two columns that could be the rent or the weight, one was read without a word](v5-outside-5-a-rival-column-was-passed-over.md)
- [outside-6: An upgrade dropped the trial balance](v5-outside-6-an-upgrade-dropped-a-view.md)
- [The calculator died of the user's Java options](v5-outside-8-the-calculator-died-of-java-options.md)
- [Sheets that the guide allows were refused](v5-outside-9-sheets-that-the-guide-allows.md)
- [Four wrong answers that stay open](v5-payments-that-name-nothing.md)
- [A statement "up to now" lacked payments of its own period](v5-record-1-a-statement-up-to-now.md)
- [After a stall, a payment that had lost its number hung for two minutes](v5-record-2-a-displaced-payment-hung.md)
- [Reads went backward after a statement, or after a proof that an action was closed](v5-record-3-reads-went-backward.md)
- [The receipt of a skipped row was lost to its payer](v5-record-4-a-skipped-rows-receipt.md)
- [A member left during another's recovery, and the posts were locked for good](v5-review-1-leaving-during-a-recovery.md)
- [rules-1: Two spellings of a name halted every node](v5-rules-1-two-spellings-halted-every-node.md)
- [rules-2: An outage moved a recovery that had taken effect](v5-rules-2-an-outage-moved-a-past-recovery.md)
- [rules-3 and halts-5: A settled month was owed again](v5-rules-3-a-settled-month-was-owed-again.md)
- [rules-4: An operator who accepted a rent could neither cancel it nor seat new keys](v5-rules-4-an-operator-accepted-a-rent.md)
- [rules-5: Forgiving a far month made every month before it owed](v5-rules-5-forgiving-a-far-month.md)
- [A space's feed never resumed after a few minutes away](v5-scale-1-a-spaces-feed-never-resumed.md)
- [scale-3: A pay run filled a mirror's heap](v5-scale-3-a-pay-run-filled-a-mirror.md)
- [Three faults in taking over a store of version 4](v5-taking-over-a-store-of-version-4.md)
- [The port guessed which keys it had lost](v5-the-port-guessed-its-lost-keys.md)
- [user-1: Accepting a cheaper rent for later stopped the collection](v5-user-1-a-cheaper-rent-stopped-the-collection.md)
- [user-2, user-3 and user-7: What the commands for rents said](v5-user-2-3-7-what-the-rent-commands-said.md)
- [user-4 and user-6: An approval that no longer counted, and an export without months](v5-user-4-6-an-approval-and-an-export.md)
- [user-5: A landlord's mirror did not return a lapsed deposit](v5-user-5-a-lapsed-deposit.md)
- [What is left at the port](v5-what-is-left-at-the-port.md)
- [Of a batch that crossed a rotation, only 256 references reached the new key](bug-v5-a-batch-crossed-a-rotation.md)
- [A late round served all returning nodes at once](bug-v5-a-late-round-served-returners-unpaced.md)
- [The simulator gave a restarted node 0.6 s to come back](bug-v5-a-restart-at-the-end-of-the-patience.md)
- [A silent death cost seconds more than a kill](bug-v5-a-silent-death-cost-more-than-a-kill.md)
- [At a change of epoch, some actions waited two seconds more](bug-v5-an-epochs-last-round-was-not-carried-again.md)
- [In a blackout reads were given up, and receipts resumed late (blackout-1)](bug-v5-blackout-1.md)
- [A node without a state relayed nothing, and left its clients unanswered](bug-v5-no-relay-without-a-state.md)
- [page-1, page-2 and page-6: The words about a rent disagreed with its arrears](bug-v5-page-1-2-6-the-words-about-a-rent.md)
- [page-11: A member's reader could not read on the page](bug-v5-page-11-a-members-reader.md)
- [page-12: The Account tab left out unsent wages, lapsed deposits and changes of rent](bug-v5-page-12-what-waits.md)
- [page-14: Another spelling, or a renamed register, opened second accounts](bug-v5-page-14-second-accounts.md)
- [page-15: A vouched name did not follow to a new device, and nothing said so](bug-v5-page-15-a-name-on-a-new-device.md)
- [page-16: A rent was overdue before it began](bug-v5-page-16-overdue-before-it-began.md)
- [page-3 and page-13: A schedule moved money without saying so, and showed nothing in a stall](bug-v5-page-3-13-a-schedule-moved-money-in-silence.md)
- [page-4 and page-10: A swap was "Approved" too early, and "stays owed" when it bounced](bug-v5-page-4-10-a-swap.md)
- [page-5: Closing an account said that its monthly payments end](bug-v5-page-5-closing-an-account.md)
- [page-7: A reference to a treasury was sealed from its officers](bug-v5-page-7-a-reference-to-a-treasury.md)
- [page-8: A device that was being removed was not told so](bug-v5-page-8-a-leaving-device.md)
- [page-9: A bookkeeper heard "No mandate allows that" for two different causes](bug-v5-page-9-a-bookkeepers-refusal.md)
- [operate-1, operate-2: a restored node that takes no calls did not find its peers](v5-operate-1-2-peers-that-a-restored-node-missed.md)

## The order, gossip and Byzantine nodes

- [616](616-made-up-forks-crowd-a-poll.md) One liar of four stalled the network with forks that do not exist
- [623](623-a-node-that-is-behind-never-caught-up.md) A node that was behind never caught up
- [705](705-one-liar-set-the-beat.md) One liar set the beat, and a restart could be dropped
- [908](908-a-distant-node-stopped-listening.md) A distant node stopped listening for good
- [k-41](bug-k-41-rounds-with-no-seat-to-spare.md) At 300 real nodes, the p99 was 7.3 s under crashes
- [k-48](bug-k-48-full-allowances-of-forks.md) 99 forkers with full allowances stop receipts for about 40 s
- [k-50](bug-k-50-liars-raise-their-own-quota.md) On thin links, liars raised their own quota of pulls
- [k-64](bug-k-64-what-liars-can-make-a-node-hold.md) Among 300 nodes, liars could fill a node's heap
- [k-66](bug-k-66-too-few-links.md) A node with too few links waits
- [k-71](bug-k-71-a-third-could-spend.md) A third of the nodes could spend from any account
- [k-89](bug-k-89-a-liar-used-up-relaying.md) One liar could use up a node's share for relaying
- [k-96](bug-k-96-a-lost-proof-of-a-fork.md) The proof of a fork was lost if all who held it restarted
- [known-3](known-3-an-enemy-that-reads-and-delays.md) An enemy that both reads tickets and delays honest witnesses keeps an election open. Open
- [load-17](load-17-a-liar-that-replays-for-ever.md) One liar could keep the network at three fifths of its capacity
- [order-1](order-1-a-rescue-misses-an-early-count.md) One more event in a liar's offer made a rescue lose a receipt
- [order-1](bug-order-1-one-poll-halts-all.md) One message from one seat halted every honest node
- [order-2](order-2-a-hoard-beyond-a-sponsors-means.md) One liar of four stopped the network for good, with 700 empty events
- [order-3](order-3-costly-items.md) One liar of four made every honest node run out of memory, and again after a restart
- [order-4](order-4-calling-again.md) Calling again and again filled a node's heap
- [order-5](order-5-a-hoard-larger-than-the-buffer.md) A hoard that was larger than one sender's room in the buffer stopped the network for good
- [order-6](order-6-sponsored-forks-fill-the-heap.md) In a stall, sponsored forks filled the heap in four minutes. Mended
- [order-7](order-7-a-lost-disk-at-a-change-of-epoch.md) A node that lost its disk just after a change of epoch signed a slot twice
- [order-8](order-8-a-pledge-after-a-restart.md) One liar and one restart of an honest node stopped the network for good
- [order-9](order-9-a-restart-backs-junk.md) A node that restarted backed junk, and gave the liars their room again
- [order-10](order-10-a-withheld-bottom.md) A chain whose lowest event came last was admitted beyond its creator's room
- [order-11](order-11-a-side-branch-starves-a-node.md) One liar's side branch keeps a node off its peers' tips. Mended
- [order-12](order-12-a-hoard-behind-a-thin-uplink.md) Behind thin uplinks a hoard stopped the rounds for minutes
- [order-13](order-13-a-forker-finds-no-forwardee.md) A node that had forked could not hand on its members' actions
- [order-14](order-14-a-busy-node-is-taken-for-costly.md) Under an overload at one node, its peers took it for a liar
- [order-15](order-15-well-signed-junk.md) At the peak, one liar's well signed junk made the median wait nine times as long
- [order-16](order-16-a-stale-node-and-its-debtors.md) A node that had fallen behind would not build on its honest peers
- [order-17](order-17-left-out-for-good.md) An honest node that was passed over for a second was left out for good
- [order-18](order-18-a-forgery-too-long-for-its-evidence.md) One liar, with one item, halted every honest node for good
- [Leads of order-1](bug-order-leads-relayed-questions-and-carried-proofs.md) Liars could use up an honest relay's ration, and fill events with proofs
- [promises-2](bug-promises-2-a-distant-node-is-needed.md) One slow node and one crash stopped receipts for minutes
- [review-1](bug-review-1-a-decoy-starves-pulls.md) One liar's decoy stopped all blocks
- [thin-1](thin-1-a-long-page-holds-up-a-connection.md) On a thin uplink, a long page of posts held up all other answers on its connection
- [A countersigner that miscalculated once stayed halted](bug-v4-a-countersigner-stayed-halted.md)
- [A made-up chain kept a needed node out of the graph](bug-v4-a-made-up-chain-held-a-needed-node.md)
- [A node whose ledger lagged found honest creators costly](bug-v4-a-laggard-found-honest-creators-costly.md), and held up the rounds
- [A needed node's graph waited for its ledger](bug-v4-a-needed-node-waited-for-its-ledger.md)
- [Skipped blocks filled a voter's link](bug-v4-skipped-blocks-filled-a-voters-link.md)

## The client API, floods and overload

- [door-1](bug-door-1-a-killed-mirror-lost-warnings.md) A killed mirror lost the warning that keys had changed
- [door-1](door-1-feed-subjects.md) Eight requests for a feed killed a node
- [door-2](door-2-key-updates.md) TLS key updates stopped a node's links, and filled its heap
- [door-3](door-3-calls-passed-on.md) One seat's address could take over the links between honest nodes
- [door-4](door-4-split-hello.md) TLS records of one byte cut a node off
- [door-5](door-5-slow-names.md) Slow host names kept honest nodes from calling each other
- [door-6](door-6-json-names.md) The names in refused JSON stayed in the heap
- [door-7](door-7-replayed-batches.md) One node filled every other node's events with the same six posts
- [door-8](door-8-repeats-starve.md) A swamped node shut out repeats, even from a receipt that exists
- [door-9](door-9-free-actions.md) A member could have any number of actions carried, charged to nobody
- [door-10](door-10-reads-from-archives.md) A few bytes to a node drew whole blocks from an archive, without limit
- [door-11](door-11-an-archives-port.md) 64 half-sent requests kept every node from an archive
- [door-12](door-12-many-prefixes.md) Forgeries from many prefixes kept newcomers out
- [door-13](door-13-feed-resume.md) A feed that was cut off before its first position skipped entries
- [door-14](door-14-pipelined-refusal.md) A payment that was made was answered "too large, refused"
- [door-15](door-15-long-numbers.md) JSON could not look up a number of 19 digits
- [door-16](door-16-outsiders.md) An operator could have every node call an outsider for ever
- [door-20](door-20-strangers-hold-the-guides-places.md) Four strangers could keep a lost node from every guide
- [door-30](door-30-handshakes-of-calls-that-have-ended.md) A stranger filled a node's heap through the peers' port
- [door-31](door-31-a-closed-proof-before-catching-up.md) A node that was catching up gave a proof from its old state
- [The door did not notice that a client had hung up](bug-hang-up-unnoticed.md)
- [k-42](bug-k-42-retries-keep-starved-nodes-down.md) Retries kept starved nodes down long after the load had fallen
- [A busy member behind a payroll](bug-v4-a-busy-member-behind-a-payroll.md) A payroll's first transfers stood in the line of busy members
- [k-53](bug-k-53-a-receipt-for-each-copy.md) Goodput falls in an overload
- [k-63](bug-k-63-a-storm-of-handshakes.md) A stall starts a storm of TLS handshakes that lasts as long as the load
- [k-83](bug-k-83-actions-carried-for-nothing.md) A member had each node carry 5 MiB an hour for nothing
- [k-84, k-85 and k-88 to k-90](bug-k-84-floods-that-stay.md) Floods that stay
- [A forgery in the first batch](v4-a-forgery-in-the-first-batch.md) was charged to the other connections
- [k-85](bug-k-85-a-flood-pushed-peers-out.md) A flood from hundreds of networks kept peers from linking
- [k-86, k-83, k-92 and k-95](bug-k-86-crowded-blocks-and-small-leaks.md) Crowded blocks, small leaks and nuisances
- [k-86](bug-k-86-pay-runs-crowded-out.md) A dozen co-ops kept all others' pay runs out of every block
- [k-87 and k-91](bug-k-87-long-json-and-key-updates.md) Long JSON and TLS key updates held the clients' thread
- [k-88](bug-k-88-pages-fetched-for-junk.md) Nodes fetched pages for actions that take no position
- [k-90](bug-k-90-a-forgery-charged-its-batch.md) Honest connections paid for the time that another's forgery took
- [known-4](known-4-the-long-run.md) A member whose copies were all repeats was never served in an overload
- [load-1](load-1-live-connections-dropped.md) In an overload the library cut connections that were answering
- [load-2](load-2-recruits-take-the-door.md) One steward with 64 prefixes took the door from every proxy
- [load-3](load-3-repeats-shut-out.md) One co-op's flood shut out members whose first node was down
- [load-12](load-12-a-dawdler-holds-an-archive-back.md) A node that dawdled could hold an archive back for good
- [load-13](load-13-a-return-into-an-overload.md) A node that returned into an overload did not catch up until it ended. Open
- [load-14](load-14-a-few-members-spend-the-coops-budget.md) A few members could spend their co-op's whole budget
- [load-15](load-15-a-steward-spends-the-coops-budget.md) A steward, or many members, can spend their own co-op's budget
- [load-16](load-16-repeats-took-the-doors.md) In an overload repeats took the doors' time, and the oldest actions were given up

## The ledger's rules: keys, officers and polls

- [attack2-2](bug-attack2-2-a-second-webhook-got-nothing.md) Of two webhooks that differed only in their user, the second got nothing
- [Four leads on the fixes of k-28, k-75 and k-81](bug-attack4-leads-removals-and-keys.md)
- [attack7-2](bug-attack7-2-a-lost-withdrawal.md) A lost withdrawal hit a proposal that was made after the rescue
- [core2-1](bug-core2-1-late-ballots-after-an-outage.md) After an outage, a ballot that was signed after the close was counted
- [core3-1](bug-core3-1-quota-stayed-spent-while-idle.md) On a quiet network, a spent quota never came back
- [core3-2](bug-core3-2-a-board-voided-an-election.md) A board could void an election that it was losing
- [core3-3](bug-core3-3-full-memory-stopped-payments.md) A co-op's full memory stopped a member's payments
- [core4-1](bug-core4-1-late-ballots-in-slow-rounds.md) While rounds were slow, late ballots were counted
- [core4-2 and core4-3](bug-core4-2-a-spare-approval-stayed.md) What bylaws left behind
- [k-26](bug-k-26-block-time-stays-ahead.md) After clocks ran ahead, block time stays there
- [k-29](bug-k-29-a-ballot-changed-with-the-keys.md) A voter can change a ballot by changing keys
- [k-73 and k-76](bug-k-73-stewards-and-thieves.md) What a steward or a thief can take
- [k-74, k-75 and k-101](bug-k-74-what-an-old-board-keeps.md) What an old board keeps
- [k-76](bug-k-76-a-delay-ran-on-in-a-stall.md) A delay ran on in a stall
- [k-106](bug-k-106-an-unused-roll-and-a-position-beyond-the-order.md) An unused roll, and a position beyond the order
- [ledger-1](ledger-1-locked-guardians.md) One guardian's key locked two accounts for good
- [ledger-2](ledger-2-two-officers.md) A treasury with two officers lost its credits with one phone
- [ledger-3](ledger-3-many-posts.md) Every node ran out of memory at 2^30 pages of posts
- [ledger-4](ledger-4-former-trustees.md) A trustee's replaced key kept its vote, and still counted
- [ledger-5](ledger-5-planted-mandate.md) A mandate from before the officers paid from the treasury
- [ledger-6](ledger-6-silenced-owner.md) A thief kept the owner from voting
- [ledger-7](ledger-7-account-memory.md) No vote helped a treasury after 2,882 runs
- [ledger-8](ledger-8-crowded-out-rent.md) Rent by mandate had no reserve
- [ledger-9](ledger-9-failed-batches.md) A failed batch was charged 86 times its size
- [ledger-10](ledger-10-a-leading-motion-outlives-its-key.md) A recovery that already led went through, though a guardian had replaced the key that voted
- [ledger-11](ledger-11-a-halt-over-budget.md) An officer with a vote open could not halt a treasury whose memory was spent
- [ledger-12](ledger-12-a-late-guardian-locks.md) A guardian who voted for a recovery that was over locked the account
- [ledger-13](ledger-13-a-delay-that-never-started-again.md) A delay that was stopped did not start again when the key was kept after all
- [ledger-14](ledger-14-one-key-filled-the-list-of-wards.md) A stolen key filled a guardian's list of wards, and no other key could empty it
- [ledger-15](ledger-15-a-recovery-that-is-put-off.md) A thief with a guardian's other key could put a recovery off again and again
- [ledger-16](ledger-16-an-officers-fifth-vote.md) An officer who backed four motions could not vote to remove a key
- [ledger-17](ledger-17-votes-that-count-many-wards.md) One guardian's votes stopped everybody's receipts for over a minute
- [ledger-18](ledger-18-an-owners-vote-for-what-is-so.md) The repeat of `access guardians` opened a vote, which blocked new devices and a recovery
- [ledger-19](ledger-19-one-motions-pause-for-another.md) The pause of one motion shortened another's delay, so an account could be taken almost at once
- [ledger-20](ledger-20-a-pause-beside-a-key-that-has-left.md) A recovery could still be put off while the vote of a key that had left backed it
- [ledger-21](ledger-21-what-the-price-of-wards-kept-out.md) The bound on wards held up a first halt, and their price silenced a frozen guardian
- [rules-1](bug-rules-1-the-last-account-leaves.md) Every node halted after a co-op's last account had left
- [rules-9](bug-rules-9-a-frozen-accounts-halt.md) A frozen account's first halt was refused
- [rules-10](bug-rules-10-a-treasurys-key-named-a-reader.md) A treasury's own key named a reader

## Payments and debts

- [640](640-a-request-paid-under-version-1.md) A request that was paid under version 1
- [776](776-a-strangers-rent.md) A stranger's rent stood among a landlord's arrears
- [904](904-a-sealed-reference-paid-twice.md) A sealed reference could pay twice
- [core5-1 and core5-2](bug-core5-1-and-2-a-run-paid-a-retired-number.md) A run paid a retired number
- [core6-1](bug-core6-1-a-checked-payment-missed-its-invoice.md) A treasury's checked payment missed its invoice
- [core6-2](bug-core6-2-an-approval-outlived-its-debt.md) An officer's approval outlived its debt
- [k-5](bug-k-5-months-of-rent-lapsed.md) Months of rent lapsed for want of room
- [k-17 and k-18](bug-k-17-a-forgotten-request.md) A request that the ledger did not remember was paid again
- [k-20](bug-k-20-rent-under-another-name.md) Rent under another name
- [k-23](bug-k-23-a-second-folder-paid-again.md) An equal transfer from a second folder was paid again
- [member-11](member-11-mandates-that-nobody-answers-for.md) Mandates that nobody answers for
- [member-12](member-12-a-rent-paid-by-hand-and-collected.md) A rent that was paid by hand, and collected as well
- [model-1 to 3](bug-model-1-to-3-rents-without-room-and-after-an-upgrade.md) Rents without room, and after an upgrade
- [model](model-1-what-people-owe-each-other.md) A plain model of what people owe each other
- [model-4 and 6](bug-model-4-and-6-parts-and-held-arrears.md) Parts and held arrears
- [model-5](bug-model-5-no-sealed-payment-after-a-forgiven-rent.md) No sealed payment went to a landlord whose rent was forgiven and had ended
- [model-7](bug-model-7-a-bare-row-reached-an-invoice.md) A row without a reference reached an invoice
- [model-8](bug-model-8-an-inherited-refund.md) An invoice from version 2 inherited an old refund
- [rules-2 and rules-8](bug-rules-2-and-8-a-settled-month-came-back.md) A settled month of rent was owed again
- [rules-3](bug-rules-3-a-month-paid-again-after-its-mandate.md) A collected month was paid again once its mandate had ended
- [rules-4 and rules-5](bug-rules-4-and-5-invoices-forgotten-by-chance.md) Invoices and refunds were forgotten by chance
- [rules-6 and k-22](bug-rules-6-a-due-month-skipped-as-paid.md) A run called a row paid that was still owed
- [rules-7](bug-rules-7-arrears-under-a-long-name.md) Arrears under a long name could not be paid
- [Two leads about `commons claim pay`](bug-rules-leads-claim-pay.md)
- [Leads from the test of the ledger's rules](bug-rules-leads-closed-accounts.md)
- [Version 1's spellings of a rent](bug-spellings-rents-of-version-1.md)
- [user-1](bug-user-1-a-first-rent-paid-ahead.md) A first rent that was paid ahead was collected again
- [A collection threw after the year 9999](bug-v4-a-collection-after-9999.md)
- [A row paid a link's terms again after 400 days](v4-a-links-terms-stay.md)
- [A pay run into a gap](v4-a-pay-run-into-a-gap.md)
- [A row repeated a request that version 1 had paid](v4-a-row-after-version-1.md)
- [A rent that a delayed motion had stopped stayed in its landlord's arrears](v4-a-stop-that-no-action-brings.md)
- [A payment by hand and a link, at once](v4-by-hand-and-by-link-at-once.md)

## Spaces and privacy

- [674](674-a-removed-device-read-on.md) A removed device read a closed space's later posts
- [675](675-three-faults-of-a-private-door.md) Three faults of a private door
- [676](676-a-spaces-hash-confirms-its-members.md) A space's hash confirms a guess at its members
- [attack2-1](bug-attack2-1-a-join-stopped-half-way.md) A failed hand-over kept a new member from her account
- [clients2-3 and k-12](bug-clients2-3-a-refusal-was-taken-for-proof.md) A change of keys lost closed spaces and sealed references
- [clients2-4](bug-clients2-4-the-seventeenth-key.md) An account's seventeenth key lost its sealed references
- [clients2-6](bug-clients2-6-a-closed-spaces-feed-hung.md) The TypeScript feed of a closed space hung
- [clients2-7](bug-clients2-7-a-rescue-wiped-a-former-member.md) A rescue wiped a former member from the mirror
- [clients4-5](bug-clients4-5-a-reader-read-private-posts.md) An account's reader could read its posts in private spaces
- [clients5-5](bug-clients5-5-a-leaving-key-heard-of-payments.md) A key that was being removed still got pushes about payments
- [door-2](bug-door-2-a-removed-key-kept-hearing.md) A key that had left an account still got its pushes
- [k-28](bug-k-28-a-removal-lifts-a-ban.md) A removal could lift a ban that had just been made
- [k-52](bug-k-52-a-closed-space-without-its-key-notes.md) A closed space took no more posts once its key notes were gone
- [k-72 and others](bug-k-71-thefts-and-leaks-that-stay.md) Thefts, leaks and floods that stay
- [k-79](bug-k-79-a-removed-device-in-a-large-space.md) A removed device read on in a large closed space
- [k-81](bug-k-81-a-leaving-key-read-on.md) A stolen key read on until its removal was due
- [k-82](bug-k-82-an-overheard-pass.md) Whoever overheard a pass could read with it for an hour
- [k-92](bug-k-92-small-leaks.md) Small leaks
- [k-93](bug-k-93-a-forger-learns-used-numbers.md) A forger learns which numbers an account has used
- [k-94](bug-k-94-erased-texts-that-stay.md) Erased texts that stay
- [k-95 and k-30](bug-k-95-sealing-and-bounces.md) Sealing and bounces
- [Closed posts were lost with a removed device](v4-hand-over.md)
- [Closed posts were lost with a key that others removed](v4-keys-that-have-left.md)
- [attack11-1: An older mirror kept samples of erased texts](v4-samples-of-erased-texts.md)

## Spreadsheets and registers

- [clients3-1](bug-clients3-1-a-namesake-without-details.md) A new namesake without details got the first one's link
- [clients3-2](bug-clients3-2-summaries-became-members.md) A register's summary rows still became members
- [clients3-3](bug-clients3-3-a-hidden-column-of-accounts.md) A hidden column of accounts was paid in place of the visible one
- [clients3-4](bug-clients3-4-a-text-with-a-format.md) A text's format was ignored
- [clients3-5](bug-clients3-5-a-sorted-list-lost-names.md) A list that was sorted with its heading still lost names
- [clients3-6](bug-clients3-6-another-columns-format.md) The command gave a cell another column's format
- [clients6-1](bug-clients6-1-a-column-called-credits.md) A column called Credits was paid in place of the balance
- [clients6-2](bug-clients6-2-a-placeholder-for-a-value.md) A formula's placeholder was read as its value
- [clients-5](bug-clients-5-namesakes-swapped-links.md) Namesakes in a register got each other's links
- [clients-8](clients-8-hidden-row.md) The page paid a row that no spreadsheet shows
- [clients-21](clients-21-formula-after-a-semicolon.md) A reference became a formula in spreadsheets that cut at semicolons
- [k-38](bug-k-38-accounts-that-became-dates.md) Excel made dates of the accounts 1 to 12 in our exports
- [outside-1](bug-outside-1-a-formatted-invoice-number.md) A formatted invoice number paid an invoice twice
- [outside-2](bug-outside-2-a-hidden-worksheet.md) A hidden worksheet was paid in place of the visible one
- [outside-9](bug-outside-9-escapes-and-dates.md) The command misread escapes and some dates
- [user-2](bug-user-2-a-total-became-a-member.md) A register's total became a member, and was paid
- [A register's footers, and columns that only look like its balance](v4-rows-and-columns-of-a-register.md)

## Disks and restarts

- [603](603-the-gate-opened-before-the-ledger.md) A node said that it answered before its readers had the last blocks
- [697](697-one-block-a-round-trip.md) Old ledgers fetched one block a round trip from the only sound one
- [740](740-a-read-error-cost-a-seat-its-shards.md) A read error that passed cost a seat its shards
- [891](891-a-lost-table-file.md) A lost table file kept a node from starting
- [attack1-2](bug-attack1-2-a-cut-manifest-dropped-a-table.md) Cutting a damaged manifest dropped a table unnoticed
- [attack3-1](bug-attack3-1-paused-during-the-vote-on-its-keys.md) A node that was paused during the vote on its new keys stayed out
- [attack3-2](bug-attack3-2-a-copy-took-the-old-key.md) A copy of a node took the old key, and an honest seat was convicted
- [attack5-1](bug-attack5-1-a-silent-spares-keys.md) A repaired machine took the old keys of a silent spare
- [attack5-2](bug-attack5-2-a-copy-from-a-backup-signed.md) A copy from a backup signed beside its original
- [core2-2](bug-core2-2-receipts-forgotten-early.md) Receipts were forgotten early when snapshots were frequent
- [core3-4](bug-core3-4-restarts-in-turn-lose-texts.md) Nodes that restarted in turn lost the texts of posts with receipts
- [fulldisk-1](bug-fulldisk-1-full-disks-on-every-node.md) Full disks on every node lost all receipts
- [k-54](bug-k-54-a-ledger-that-gained-nothing.md) A node that returned into an overload stayed behind
- [k-59](bug-k-59-one-bad-checksum.md) One bad checksum made a node distrust its whole disk
- [known-2](known-2-an-undeclared-rollback.md) A machine that is rolled back in a stall, undeclared, forks and is convicted
- [operate3-1](bug-operate3-1-a-failed-repair-wrote-zeros.md) A failed repair wrote zeros over a sound shard
- [operate3-2](bug-operate3-2-a-bad-sector.md) A bad sector kept a node out for good
- [What was left of operate3-2](bug-operate3-2b-a-sector-goes-bad-under-a-running-node.md) A sector that goes bad under a running node
- [operate3-3](bug-operate3-3-a-restart-before-the-vote-on-new-keys.md) A node that restarted before the vote on its new keys stayed out
- [operate4-2](bug-operate4-2-new-keys-and-a-lost-ledger.md) A node that lost its ledger before the vote on its new keys stayed out
- [operate5-1](bug-operate5-1-a-second-outage-lost-texts.md) A second outage lost the texts of posts with receipts
- [promises-1](promises-1-old-posts-lost.md) Disks that were replaced as soon as a node said `serving` lost old posts, and the next erasure stopped the network
- [promises-5](promises-5-answers-from-the-past.md) Emptied nodes said `serving`, and answered from the past
- [returns-1](bug-returns-1-false-outlines-cost-nothing.md) False outlines cost their sender nothing
- [returns-2](bug-returns-2-a-declared-rollback-forgotten.md) A node signed twice, since `--restored` was noted only in its data folder
- [storage-1](bug-storage-1-a-hung-disk-said-serving.md) A node whose disk hung said that it served
- [storage-1](storage-1-skipped-blocks.md) Disks that were replaced one at a time lost every block that no archive had
- [What was left of storage-1](bug-storage-1b-a-ledger-that-hangs-alone.md) A ledger that hangs alone
- [storage-2](bug-storage-2-snapshots-out-of-step.md) After a change of `snapshot-blocks`, no two nodes offered one snapshot
- [storage-3](bug-storage-3-damaged-lines-were-never-mended.md) Damaged statement lines were logged, and never mended
- [storage-5](bug-storage-5-zeros-in-the-manifest.md) Zeros at the end of RocksDB's manifest passed for damage
- [storage-6](bug-storage-6-a-hole-in-the-log.md) RocksDB went on after a hole in its log
- [storage-6](storage-6-planted-blocks.md) A founder could plant blocks in the copy of `founded/` that a newcomer starts from
- [storage-7](storage-7-a-flipped-bit-in-a-founding-copy.md) One flipped bit in a copy of `founded/` stopped the network when somebody read that post
- [storage-7](bug-storage-7-a-manifest-that-was-cut-short.md) A manifest that was cut short dropped a table unnoticed
- [storage-8](bug-storage-8-a-failed-sync-was-read-back.md) What a sync had failed to write was read back
- [storage-12](storage-12-long-block.md) One lying node could make a block that no node could read from an archive
- [storage-14](storage-14-founders-have-left.md) A node on an empty disk never came back once too few founders were left
- [storage-16](storage-16-audit-after-coming-back.md) `commons audit` failed an honest node that had just come back
- [storage-17](storage-17-audit-after-a-vote.md) `commons audit` failed every honest archive that came after a vote to release
- [storage-20](storage-20-lost-snapshot.md) A node waited for ever for a snapshot that its peers had lost
- [storage-22](storage-22-unread-progress.md) One failed read of `progress` sent an archive back to the genesis
- [A damaged cache stopped every start](bug-v4-a-damaged-cache-stopped-every-start.md)
- [A flipped bit in an old founding post cost a running node its ledger](bug-v4-a-flipped-bit-in-an-old-founding-post.md)
- [Nodes that returned into a stall waited for their ledgers](bug-v4-a-stall-waited-for-ledgers.md)
- [Four gaps in the note of a declared rollback](bug-v4-gaps-in-a-declared-rollback.md)

## History and archives

- [656](656-one-removal-too-many.md) one removal too many lost all released history
- [700](700-pruning-overtook-the-repair-of-shards.md) Pruning overtook the repair of shards
- [840](840-the-last-copy-and-the-remains-of-a-lost-period.md) The last copy, and the remains of a lost period
- [archive-1](bug-archive-1-a-young-archives-genesis.md) A flipped bit in a young archive's genesis kept it from starting
- [archive-1](archive-1-lines-after-a-vote-and-new-disks.md) A first archive that came after a vote to release and new disks stopped, and those statements were lost
- [archive-2](archive-2-a-node-that-was-away.md) What only an absent node had of an archive's gap waited for a slow round
- [archive-3](archive-3-an-audit-without-lines.md) `audit` passed an archive that had lost its lines, and a flipped bit in `genesis` kept one from starting
- [archive-4](archive-4-a-wasteful-archive.md) One lying archive spent a node's whole ration for archives
- [archive-5](archive-5-a-seed-from-before-an-erasure.md) One erasure made a seed useless for that page
- [archive-6](archive-6-an-audit-across-a-change-of-roster.md) `audit` failed a sound archive that had rewritten a page after a change of roster
- [archive-7](archive-7-attesting-past-holes.md) An archive that was put back from a copy attested past its holes
- [archive-8](archive-8-a-second-gap.md) Only an archive's first gap got its lines
- [archive-9](archive-9-a-bad-sector.md) One bad sector stopped an archive's attestations for good
- [archive-10](archive-10-other-digits.md) An archive on a Persian machine named its objects with other digits
- [archive-11](archive-11-an-audit-of-damaged-lines.md) `commons audit` passed an archive with damage beside its lines
- [archive-12](archive-12-blamed-for-an-erasure.md) A node that stood still blamed an honest archive for an erasure
- [archive-13](archive-13-an-unsynced-deletion.md) A loss of power could bring back what an archive had deleted
- [archive-14](archive-14-zeros-for-a-failed-read.md) The first fix of archive-9 destroyed blocks whose reads failed for a while
- [archive-15](archive-15-unreadable-roots.md) An unreadable file of a volume's roots stopped an archive's attestations for good
- [archive-16](archive-16-attesting-to-what-a-rescue-gave-up.md) An archive attested to blocks that a rescue had given up, and the true ones were lost
- [archive-17](archive-17-the-block-in-a-restarts-place.md) The block whose place a restart had taken was still believed
- [archive-18](archive-18-an-audit-of-a-damaged-catalogue.md) `commons audit` passed an archive whose catalogue of lines was damaged
- [archive-19](archive-19-an-abandoned-epoch-in-an-archive.md) An archive kept the blocks of an epoch that a rescue had abandoned, and attested to them
- [archive-20](archive-20-a-block-of-an-abandoned-epoch.md) A block of an epoch that a rescue has abandoned was still believed
- [history-1](history-1-new-disks-have-no-lines.md) Disks that were replaced in turn took every statement off the nodes
- [history-1](history-1-shards-over-a-thin-link.md) Shards came too slowly over a thin link
- [history-2](history-2-a-gap-and-then-new-disks.md) An archive with a gap stopped for good if all disks were replaced while it was away
- [history-2](bug-history-2-ready-without-shards.md) A running node without its shards stayed ready
- [history-3](history-3-a-snapshot-hid-released-posts.md) A snapshot hid the released volumes of posts that a node still had
- [history-4](history-4-a-read-overtaken-by-a-snapshot.md) A read that a snapshot overtook was taken for damage
- [history-5](history-5-three-repairs-for-life.md) After three repairs in a row a node never mended itself again
- [history-6](history-6-a-lost-log.md) A node that had lost one of its ledger's logs said `serving` without the blocks that were in it
- [history-7](history-7-a-founding-copy-cut-short.md) A copy of `founded/` that lacked a file made the node exit
- [history-8](history-8-a-lower-limit-on-a-full-disk.md) On a full disk, a lower `history` freed nothing
- [history-9](history-9-an-audit-and-a-damaged-founding-state.md) `audit` failed a node that had mended itself, if the damaged file came from the founding state
- [history-10](history-10-liars-save-up-their-turns.md) Liars that began late could keep a returning node from its chains
- [history-11](history-11-a-manifest-too-long.md) After six and a half years no snapshot could be fetched
- [history-12](history-12-an-audit-without-blocks.md) `commons audit` passed a node that had lost blocks
- [history-13](history-13-a-killed-audit.md) A killed audit left erased texts in the data folder for good
- [history-14](history-14-blocks-wait-for-long-texts.md) A returning node's blocks waited for long texts, and it fetched each text again and again
- [history-15](history-15-long-texts-on-thin-links.md) On thin links that are full, the last page of long texts could take over two minutes
- [history-16](history-16-a-liar-blocks-a-removal.md) A seat that held no shards blocked the removal of another, and admissions outran the coding
- [k-8](bug-k-8-a-text-counted-as-erased-while-a-seat-was-away.md) A text counted as erased while a seat that might hold it was away
- [k-10](bug-k-10-lines-behind-a-gap.md) Lines behind a gap could not be imported
- [k-14](bug-k-14-an-unreadable-part-with-a-lost-stripe.md) An unreadable part with a lost stripe was never mended
- [k-35](bug-k-35-an-audit-failed-a-sound-page.md) An audit could fail a sound page that was being written
- [k-44 and k-45](bug-k-45-repairs-that-waited.md) Repairs and editions that waited, and motions that waited for them
- [k-68, k-94, and a slow start](bug-k-68-slow-pages-slow-starts-and-texts-that-stay.md)
- [k-69](bug-k-69-an-archives-first-address.md) A node read an archive only at its name's first address
- [known-1](known-1-pages-in-31-bits.md) The count of pages ended at 2^31, and the heap grew by 400 MB a year
- [operate4-1](bug-operate4-1-a-full-disk-of-shards-kept-erased-texts.md) A full disk of shards kept erased texts
- [operate6-1](bug-operate6-1-a-backup-of-an-earlier-edition.md) A backup of the shards did not bring back a period that was coded again since
- [promises-7](promises-7-far-archive.md) With an archive 30 ms away, no action of the last hours was found by its number
- [promises-8](promises-8-neither-receipt-nor-proof.md) While no archive answered, a resubmitted action got neither its receipt nor a proof
- [shards-1 and history-1](bug-shards-1-a-newcomer-claimed-what-it-never-fetched.md) A newcomer claimed shards that it never fetched
- [shards-2](bug-shards-2-what-waits-for-the-scrub.md) What waits for the scrub
- [storage-2](storage-2-attested-but-left-out.md) After a vote to release, an archive attested to up to 63 later blocks that it had left out
- [storage-3](storage-3-a-vote-ends-the-care-of-history.md) After a vote to release, one failed request made an archive give up all earlier history
- [storage-4](bug-storage-4-a-full-disk-cost-the-ledger.md) A full disk cost a node its ledger
- [storage-4](storage-4-a-volume-with-a-lost-page.md) After a vote to release, later posts of that volume could not be read, and erasing one stopped the archive
- [storage-5](storage-5-receipts-after-a-gap.md) After a vote to release, receipts that the archive held were not found
- [storage-9](storage-9-unreleased-in-an-archive.md) A node did not ask an archive for a block that was not released
- [storage-10](storage-10-a-full-archive.md) An archive that could not write filled its heap
- [storage-11](storage-11-an-endless-archive.md) One lying archive took all of a node's threads for archives
- [storage-13](storage-13-a-lost-text.md) A post whose text no node held stopped every archive, and could not be erased
- [storage-15](storage-15-audit-of-false-lines.md) `commons audit` passed an archive whose lines were false
- [storage-18](storage-18-damaged-lines.md) One damaged volume of lines took all later statements off an archive
- [storage-21](storage-21-erased-texts-stay.md) An erased text stayed in evidence, in the founding state, and in folders that were set aside
- [storage-23](storage-23-statements-after-a-gap.md) After a vote to release, most members got no statement of the next period
- [Sound backups of different times restored nothing](v4-backups-of-different-times.md)
- [Periods that were lost for good kept a restorable one waiting](v4-lost-periods-wait-for-nobody.md)

## Rescues and upgrades

- [attack4-1](bug-attack4-1-retired-numbers-came-back.md) Retired account numbers came back, and halted the network
- [attack7-3](bug-attack7-3-a-retired-number-as-an-officer.md) A retired number became an officer, and the treasury's credits were stuck
- [disasters-1](bug-disasters-1-a-copy-replaced-the-only-history.md) A rescue's advice replaced the only copy of old history
- [A rescue from a follower](v4-a-rescue-from-a-follower.md) left a period that no node could give (open)
- [k-1](bug-k-1-every-operator-gives-too-low-an-epoch.md) A rescue in which every operator gives too low an epoch
- [k-2, k-7, k-4 and k-60](bug-k-2-beyond-a-third.md) Losses once over a third of the disks are gone
- [k-3](bug-k-3-a-signed-restart-is-final.md) A restart that was signed and dropped can be revived
- [k-9](bug-k-9-a-late-disks-list-is-incomplete.md) After a loss of power, a late disk's list of lost actions is incomplete
- [k-11, k-10, k-55, k-57 and k-61](bug-k-11-what-a-rescue-and-the-move-still-leave.md) What a rescue and the move still leave to people
- [k-16](bug-k-16-abandoned-blocks-of-version-1.md) A liar could show a receipt of an epoch that a rescue under version 1 had abandoned
- [k-19](bug-k-19-a-liar-hides-the-move.md) A liar who hid the move from version 1 could have a request paid twice
- [k-25](bug-k-25-old-evidence-accuses-an-honest-node.md) Version 1's evidence could accuse an honest node
- [k-27](bug-k-27-a-mirrors-first-balance-after-a-rescue.md) A rescue during a mirror's first load gave a wrong balance
- [k-32](bug-k-32-forecasts-before-the-move.md) Before the move, a change of keys was forecast to keep the rent that it ended
- [k-56](bug-k-56-a-slow-peer-holds-up-the-move.md) One slow peer could hold up a node's move for hours
- [k-57](bug-k-57-nobody-saved-the-last-block.md) If no node had saved version 1's last block, the move needed a rescue
- [k-58](bug-k-58-a-rescue-can-be-held-up.md) A rescue can be held up
- [known-6](known-6-abandoned-blocks-of-version-1.md) Blocks of an epoch that a rescue under version 1 abandoned still verify. Open
- [move-1](move-1-the-last-blocks-on-one-disk.md) Version 1's last blocks could be lost with one disk
- [move-2](move-2-new-clients-on-old-nodes.md) The new command could not pay rents, requests or some runs before the move
- [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md) After a rescue, resent actions erased another post, voted in another poll and paid another member
- [operate2-2 and clients2-8](bug-operate2-2-a-folder-keeps-a-given-up-account.md) After a rescue, `commons pay dana` paid a stranger
- [operate2-3](bug-operate2-3-a-half-paid-run-at-the-move.md) A treasury's half-paid run could not cross the move from version 1
- [operate-2](operate-2-a-lying-planner.md) A lying planner had honest operators sign receipts away
- [operate-5](operate-5-split-signatures.md) Split signatures ended the network for good
- [operate-7](operate-7-a-late-offer.md) After a late offer all finished, and the network stayed down
- [operate-9](operate-9-a-rescued-post-without-its-text.md) A rescue threw away the texts of posts that were in its own logs
- [operate-11](operate-11-spoiled-evidence.md) A rescue stored a block whose evidence a liar had spoiled
- [operate-20](operate-20-a-backup-of-retired-keys.md) A rescue with retired keys said "Signed", and the others had given up their epoch
- [rescue-1](rescue-1-a-hoarder-takes-a-sponsors-place.md) A hoarder counted among its own sponsors, and kept a needed node from following
- [rescue-2](rescue-2-a-planner-chooses-the-roster.md) A lying planner chose which roster had to endorse
- [rescue-3](rescue-3-going-without-a-signer.md) Going without a node that had signed could split a rescue's signatures
- [rescue-4](rescue-4-a-change-of-roster-in-the-last-blocks.md) All signed a restart that could never be certified, if the last blocks replaced a key
- [rescue-5](rescue-5-events-after-a-restart.md) Late events of an epoch that a restart had ended broke the next rescue
- [rescue-6](rescue-6-new-too-early.md) An emptied node counted as new in the next epoch as soon as it had signed a restart
- [rescue-7](rescue-7-an-emptied-node-as-its-own-witness.md) An emptied node counted itself among those who knew how far the network had come
- [rescue-8](rescue-8-told-and-forgotten.md) A node that was told that its disk was old forgot that when the epoch ended
- [rescue-9](rescue-9-a-node-that-missed-the-rescue.md) A node that missed a rescue, and whose log decided more than it saved, halted for good
- [rescue-10](rescue-10-a-planner-leaves-out-a-text.md) A lying planner could still have a rescue throw away the text of a post
- [rescue-11](rescue-11-the-leads-on-operating.md) The leads on restoring, rescue and the operator's tools, and what came of each
- [rescue-12](rescue-12-emptied-behind-a-router.md) An emptied node that lacked one link did not come back
- [rescue-13](rescue-13-a-fast-clock-releases-locks.md) What a node had endorsed by a fast clock released a rescue's locks
- [rescue-14](rescue-14-a-state-without-its-newest-page.md) A node that had a snapshot's state, but not the newest page of posts, could not take part in a rescue
- [rescue-15](rescue-15-a-replaced-key-backs-a-hoard.md) A key that did not hold its seat could back a hoard
- [rescue-16](rescue-16-a-damaged-note-of-ended-epochs.md) One flipped bit in a note kept a node from its seat
- [rescue-17](rescue-17-an-old-ledger-beside-a-new-log.md) Nodes that had lost only their ledgers began an ended epoch again
- [rescue-18](rescue-18-one-link-and-no-pulls.md) A node with one link left pulled no events, and the network stopped
- [rescue-19](rescue-19-a-restart-with-one-link.md) A node that only dials out did not come back from a restart while it lacked a link and the network needed it
- [rescue-20](rescue-20-a-damaged-file-of-a-rescue.md) Damage to what a rescue keeps in the data folder was believed, or not named
- [rescue-21](rescue-21-lost-ledgers-answer-from-the-past.md) Nodes that had lost only their ledgers answered from the past
- [rescue-22](rescue-22-a-late-disk-keeps-an-abandoned-branch.md) A disk that turned up after a rescue served the blocks which that had given up
- [rescue-23](rescue-23-a-new-ledgers-folder.md) A ledger on a new disk did not outlast a loss of power
- [rescue-24](rescue-24-a-late-disk-in-another-epoch-of-the-same-number.md) A late disk whose abandoned blocks change the roster took its epoch for the network's
- [rescue-25](rescue-25-lost-ledgers-in-a-later-epoch.md) After a change of epoch, one sound ledger was not enough without a rescue
- [rescue-26](rescue-26-a-late-disk-lists-too-little.md) A late disk that lost power lists too little of what a rescue gave up
- [After two rescues, a stranger's account passed for an old one](bug-rescue-links-after-two-rescues.md)
- [A rescue's lock kept erased texts until a fast clock's date](bug-rescue-lock-of-a-plan-from-the-future.md)
- [upgrade-1](bug-upgrade-1-a-slow-clock-blocks-the-outbox.md) In a private network, a device whose clock was an hour behind could never settle an expired action
- [A rescue gave up blocks that a surviving disk had signed](v4-signed-blocks-given-up.md)

## Operating a node

- [core5-3](bug-core5-3-evidence-replaced-a-key.md) `roster export-evidence` replaced any file, even a key
- [k-70](bug-k-70-slow-leaks.md) Slow leaks
- [k-106](bug-k-106-a-stale-pid-and-old-rescue-papers.md) A stale `pid` file, and version 1's rescue papers
- [operate4-4](bug-operate4-4-audit-and-prune-after-a-torn-write.md) `audit` and `prune` called a torn ledger corrupt
- [operate4-5](bug-operate4-5-a-change-of-keys-stalls-the-network.md) A change of keys with one node down stopped the network for a minute
- [operate5-2 and 3](bug-operate5-2-and-3-a-runs-rows-without-receipts.md) Rows of a resumed run had no position or receipt
- [operate5-4](bug-operate5-4-audit-after-a-lost-text.md) `audit` failed a sound folder after a text was given up
- [operate-1](operate-1-emptied-nodes-as-witnesses.md) Nodes on empty disks took each other's word, and the network went on from an old block
- [operate-1](bug-operate-1-prune-before-the-move.md) `prune` locked a node of version 1 out of its network
- [operate-2](bug-operate-2-an-unpaid-rent-called-paid.md) In the month of the move, an unpaid rent was called paid
- [operate-3](operate-3-a-replayed-offer.md) An offer from an earlier occasion passed for a node's last word
- [operate-3](bug-operate-3-no-new-node-key.md) `coop init --new-node-key` made no key
- [operate-4](operate-4-a-forged-founding-state.md) A newcomer believed any founding state that it was handed
- [operate-6](operate-6-the-founders-lose-their-disks.md) Founders on empty disks linked only to each other, and never came back from a rescue
- [operate-8](operate-8-garbled-imports.md) Imports garbled texts, and took a space's only admin
- [operate-10](operate-10-a-block-key-changes-hands.md) A proposal that handed a seat's block key to another was described as no change
- [operate-12](operate-12-the-doctors-count.md) `doctor` said "can lose 1 more" of a network that had stopped
- [operate-13](operate-13-no-inodes.md) A disk that ran out of inodes halted the node for good
- [operate-14](operate-14-the-doctor-passes-a-halted-node.md) `doctor` passed a node that had halted
- [operate-15](operate-15-moved-peers.md) A node that only dials out never came back from a lost disk once its peers had moved
- [operate-16](operate-16-damaged-write-ahead-log.md) One flipped bit in the ledger's log dropped later blocks without a word, and `audit` passed it
- [operate-17](operate-17-ready-without-blocks.md) A node that was removed while silent said `serving` for ever
- [operate-18](operate-18-a-quote-that-is-not-closed.md) A stray quote in `posts.csv` swallowed the rows after it
- [operate-19](operate-19-seventeenth-proposal.md) An operator's 17th proposal closed its oldest, and nobody was told
- [operate-21](operate-21-a-new-operators-key.md) `coop init --new-node-key` silently made a new operator's key
- [operate-22](operate-22-the-doctor-and-tls.md) With TLS, `doctor` never saw its own node, and passed one that had halted
- [operate-23](operate-23-a-founding-copy-cut-short.md) A copy of `founded/` that lacked a file made the node exit
- [operate-24](operate-24-a-halt-forgotten.md) A node that had broken an invariant started again once its disk had filled and emptied
- [operate-25](operate-25-two-states-in-the-heap.md) A node that started again in its process held two states at once
- [operate-26](operate-26-one-operators-key-for-two-seats.md) A seat could be given another seat's operator's key
- [operate-27](operate-27-a-former-id.md) A proposal to seat a node under a former id did not say whose members it would get
- [operate-28](operate-28-a-rescue-as-root.md) `rescue` and `audit`, run as root, wrote in a service's data folder
- [operate-29](operate-29-texts-of-posts-to-come.md) A copy of the founding state could bring texts for posts that were still to come
- [operate-31](operate-31-root-makes-the-data-folder.md) `rescue`, run as root for a service that had lost its disk, locked the node out
- [operate-32](operate-32-texts-in-a-rescues-lock.md) Erased texts stayed in the lock of a finished rescue
- [operate-33](operate-33-root-starts-a-services-node.md) Root could still lock a service out, by starting its node once or giving it new keys
- [operate-34](operate-34-a-port-that-does-not-exist.md) `coop init` and `roster move` took a port that does not exist
- [operate-35](operate-35-files-that-a-start-needs.md) The genesis and `node.conf` were not synced, and a damaged `version` was not named
- [operate-36](operate-36-a-restart-that-said-halted.md) A node that started again of itself said that it had halted
- [operate-37](operate-37-ordinary-machines.md) Renewed certificates, names with several addresses, proxies, and disks that run no programs
- [The manual's backup did not restore a node with TLS](v4-a-backup-without-tls.md)
- [A starved node never got its vectors](bug-v4-a-starved-node-had-no-vectors.md)
- [Small packets after any stall](bug-v4-small-packets-after-any-stall.md)
- [`status` called a healthy node dead](v4-status-called-a-node-dead.md)
- [Turning on TLS broke the operator's own commands](v4-tls-broke-own-commands.md)

## The libraries, the command, the page and the mirror

- [clients2-1](bug-clients2-1-a-killed-rotation.md) A killed `key rotate` could not be finished
- [clients2-2](bug-clients2-2-a-feed-skips-after-a-rescue.md) The TypeScript feed skipped entries after a rescue
- [clients2-5](bug-clients2-5-a-new-mirror-lacks-closed-accounts.md) A new mirror lacked closed accounts
- [clients2-9 and clients2-10](bug-clients2-9-a-recovery-silenced-a-closed-space.md) A member's recovery silenced a closed space
- [clients4-1 and 2](bug-clients4-1-and-2-the-page-paid-a-rent-twice.md) In the next month, the page paid twice
- [clients4-3 and 4](bug-clients4-3-and-4-a-liar-held-a-mirror-back.md) One liar held a mirror back for good
- [clients5-3, 4 and 7](bug-clients5-3-and-4-gaps-in-the-second-folders-guard.md) A second folder still paid a part, an unread reference or a link again
- [clients5-6](bug-clients5-6-ended-bylaws-refund-too-much.md) Ended bylaws gave back too much memory, which halted every node
- [clients6-3](bug-clients6-3-a-treasury-and-an-invoice-to-anybody.md) A treasury was told that an open invoice is not open
- [clients6-4](bug-clients6-4-a-liar-that-refuses-every-pass.md) One liar made the Java client ask it until memory ran out
- [clients6-5](bug-clients6-5-a-trusted-reader-on-a-slow-link.md) A mirror on a slow link never caught up, and blamed its key
- [clients6-6](bug-clients6-6-a-record-paid-twice.md) The page paid for one record twice, with no warning
- [clients-1](clients-1-page-forgets-after-a-crash.md) A browser that was killed forgot its new key, and its waiting payment
- [clients-1](bug-clients-1-the-feed-stopped-at-a-bounce.md) The TypeScript feed stopped for good at a bounced rent
- [clients-2](bug-clients-2-a-true-statement-was-rejected.md) `commons verify` rejected the TypeScript library's true statement
- [clients-2](clients-2-overlapping-repeats.md) A payment that was repeated in two terminals was made twice
- [clients-3](bug-clients-3-a-request-was-paid-twice.md) A request was paid twice, by the command's own advice
- [clients-3](clients-3-old-action-stands-in.md) An action whose answer was once lost stood in for a later one
- [clients-4](clients-4-old-run-called-paid.md) The page called this month's wages paid, when it was last month's
- [clients-4](bug-clients-4-sealed-for-the-invitation.md) A new member could not read what was paid to her before she joined
- [clients-5](clients-5-nothing-was-done.md) The page said "nothing was done" of a run that was paid
- [clients-6](bug-clients-6-an-export-lacked-a-paid-record.md) An export left out a record that was put with a payment
- [clients-6](clients-6-half-paid-run.md) `pay` said "nothing was sent" of a run that was half paid
- [clients-7](bug-clients-7-a-poll-was-opened-twice.md) A repeated `poll open` opened a second poll
- [clients-7](clients-7-old-tab.md) A tab that was left open threw away another key, or mixed two accounts' statements
- [clients-9](bug-clients-9-a-run-never-ended.md) A pay run sent a refused batch without end
- [clients-9](clients-9-feed-counts-twice.md) Books that were kept from the feed counted every pay run twice
- [clients-10](bug-clients-10-three-sheets-misread.md) A time, a formula and a title were misread in silence
- [clients-10](clients-10-unproved-balances.md) A statement gave balances for a moment that nothing proved
- [clients-11](bug-clients-11-hidden-files-of-macos.md) A folder that was copied on macOS could not be listed
- [clients-11](clients-11-lost-output.md) A statement or an invitation that could not be written exited with 0
- [clients-12](clients-12-reads-go-backward.md) Reads went backward, in three ways
- [clients-13](clients-13-runs-share-a-folder.md) A pay run overwrote the folder of another payer's run, or of an enrolment
- [clients-14](clients-14-pings.md) One node that pinged and never read ended an archive, or any Java client
- [clients-15](clients-15-long-lists.md) One answer from a lying node crashed the page, or a TypeScript program
- [clients-16](clients-16-false-headers.md) False headers from one node hung a Java client
- [clients-17](clients-17-stopped-key-vouches.md) A steward's stolen key went on vouching for names after it was stopped
- [clients-18](clients-18-nodes-words.md) A node could write on the member's terminal
- [clients-19](clients-19-foreign-link.md) The co-op's own page joined a stranger's network
- [clients-20](clients-20-enrolled-twice.md) A code that was enrolled twice caught the page in the first account
- [clients-22](clients-22-garbled-text.md) Without a UTF-8 locale, a garbled reference was signed
- [clients-23](clients-23-dripped-statement.md) A node that gave a statement a line at a time was never left
- [clients-24](clients-24-two-odd-answers.md) Two small answers let a liar spoil what honest nodes gave, in TypeScript
- [clients-25](clients-25-two-new-keys.md) Two `key new` at once both showed a code, and one of the keys was lost
- [clients-26](clients-26-equal-payments-side-by-side.md) Of two equal payments made side by side, one said "done" and was not made
- [clients-27](clients-27-statement-cut-short.md) A statement of a period that was over lacked its last payments
- [clients-28](clients-28-text-taken-for-options.md) A post that began with "-h" was not made, and the command exited with 0
- [clients-29](clients-29-symbolic-link-replaced.md) `--out` replaced a symbolic link
- [clients-30](clients-30-finished-run-exits-with-0.md) A finished run exited with 0, and paid nobody
- [clients-31](clients-31-were-not-made.md) `mandate collect` said "were not made" of a payment that was made
- [clients-32](clients-32-wrong-number.md) A newcomer who typed a wrong account number was shut out of her own account
- [clients-33](clients-33-feed-of-many-accounts.md) A feed of some hundreds of accounts gave nothing, and no error
- [clients-34](clients-34-nothing-is-due.md) `mandate collect` said "Nothing is due" from an old answer
- [clients-35](clients-35-enrolment-left-unknown.md) An enrolment that was resumed left a member out for good
- [clients-50](clients-50-rent-collected-twice.md) A rent that was set up again after a change of key was collected twice in that month
- [clients-51](clients-51-link-seems-used.md) A node that lagged behind a fresh invitation made it seem used
- [clients-52](clients-52-repeat-with-another-key.md) A payment that was repeated with another key of the account was made twice
- [clients-53](clients-53-sent-by-hand.md) A payment that was sent by hand was made again by the job that still retried
- [clients-54](clients-54-invitation-only-in-memory.md) An invitation's key was lost with the answer
- [clients-55](clients-55-up-on-anothers-port.md) `commons up` said "is up" while another network had its port
- [clients-56](clients-56-old-run-after-a-kill.md) A run that was finished long ago passed for a new one after a kill
- [clients-57](clients-57-link-that-leads-nowhere.md) Half a file was left behind a symbolic link
- [clients-58](clients-58-json-old-key-and-position.md) The JSON API showed a replaced key, and ignored a statement's `min_position`
- [clients-59](clients-59-page-says-more-than-its-lines.md) The page said more of payments than their lines showed
- [clients-60](clients-60-the-pages-invitation.md) The page kept an invitation's key only in memory
- [clients-61](clients-61-a-repeat-that-fails-beside-one-that-succeeds.md) A repeat that failed beside one that succeeded advised a repeat that paid again
- [clients-62](clients-62-again-removes-a-jobs-file.md) `--again` removed the file that a retrying job needs
- [clients-63](clients-63-a-new-payment-is-taken-for-a-repeat.md) After `send pending/FILE`, an equal payment said "done" and was not made
- [clients-64](clients-64-an-enrolment-after-a-change-of-key.md) An enrolment that was repeated with a new key called its own rows not done
- [clients-65](clients-65-a-vote-lost-twice.md) A vote whose answer was lost twice said "NOT done", though the first was done
- [clients-66](clients-66-too-low-a-sum.md) "You have been paid" could name too low a sum
- [clients-67](clients-67-repeats-that-miss-their-action.md) Three repeats missed the action that was done
- [clients-68](clients-68-a-search-drawn-out.md) One liar held a search for spaces for minutes
- [clients-69](clients-69-no-lines-without-the-archive.md) While the archive was away, a new device showed no payment at all
- [clients-70](clients-70-done-and-undone.md) A repeat said "done" of what had been undone since
- [clients-71](clients-71-all-that-was-due.md) `mandate collect` said that all was paid by an old answer
- [clients-72](clients-72-an-upgrade-proposed-twice.md) A repeated `roster upgrade` was not equal to the first
- [clients-73](clients-73-an-old-receipt-for-a-rotation.md) An old receipt passed for a rotation, or a withdrawal, that had been undone
- [clients-74](clients-74-an-invitation-discarded-unshown.md) The page discarded an invitation that it had not shown
- [clients-75](clients-75-killed-at-its-very-end.md) A `pay` that was killed after its receipt looked finished, so a retry paid again
- [clients-76](clients-76-a-rent-that-ends-after-the-check.md) A rent that ended just after the check could be set up again for a month that was paid
- [clients-77](clients-77-a-slow-hosts-offer.md) The page gave up on a slow host's offer, and left a newcomer an empty form
- [clients-78](clients-78-a-rent-from-an-earlier-month.md) A rent that was set up again with an earlier `--from` was collected twice in the month
- [clients-79](clients-79-a-lagging-node-and-an-old-receipt.md) With a node that lagged, an old receipt still passed for a rotation that had been undone
- [clients-80](clients-80-a-cancel-that-did-not-cancel.md) The page's "Cancel" closed a payment that was being signed, and it was then made
- [clients-81](clients-81-a-payment-with-an-invitations-number.md) After a reload the page gave a payment the number of its own waiting invitation
- [clients-82](clients-82-a-refused-run-without-a-position.md) A pay run was called unapproved, by an answer whose position was not given
- [clients-83](clients-83-replies-of-a-call-that-failed.md) A `RunPayer` that was called again took the replies of the call that had failed
- [clients-84](clients-84-a-removal-beside-a-new-invitation.md) An old receipt passed for a removal from a space, though the member had been invited again
- [clients-85](clients-85-agreeing-to-a-paid-month.md) An officer's "Agree" could grant a month's rent that was paid already
- [clients-86](clients-86-two-tabs-and-one-that-hangs.md) The page paid twice if one tab hung while it signed, and the member paid in another
- [clients-87](clients-87-the-payments-of-another-network.md) A payment of another network passed for done, and `--again` then paid at every repeat
- [clients-88](clients-88-a-collection-shown-as-not-done.md) The repeat of `mandate collect` collected the rent, and showed only "NOT done"
- [clients-89](clients-89-a-repeated-grant-and-a-node-that-lags.md) Through a node that lagged, the repeat of `mandate monthly` granted a paid month again
- [clients-90](clients-90-equal-payments-at-once.md) Two equal payments side by side both got a receipt, and one was made
- [clients-91](clients-91-json-without-a-limit.md) 64 KB from an operator's public address ended a TypeScript program, and froze the page
- [clients-92](clients-92-rosters-without-end.md) A liar froze the page for seconds at every read, and was not blamed
- [clients-93](clients-93-a-dripping-feed.md) A node that dripped a feed was never left
- [clients-94](clients-94-a-refusal-that-went-by-itself.md) The page showed only "Saved" after collecting a rent that was not paid
- [clients-95](clients-95-two-tabs-without-locks.md) On a page without HTTPS, two tabs could make the same payment at one moment
- [clients-96](clients-96-a-month-that-the-read-missed.md) A rent was granted for a paid month if the check's read had missed the payment
- [clients-97](clients-97-a-read-forgotten-in-a-crash.md) The page's reads went backward after the browser was killed
- [clients-98](clients-98-nothing-was-sent-of-two-rents.md) "Collect" said "Nothing was sent" when one of two rents was sent and paid
- [clients-99](clients-99-a-repeat-that-is-not-the-same.md) The command said that repeating a vote sends the same action, but it signs a new one
- [Leads about the TypeScript outbox, pushes and registers](bug-clients-leads-a-full-disk-and-pushes.md)
- [Leads about the command, registers and webhooks](bug-clients-leads-late-repeats-and-links.md)
- [`--json` failed in the real command](bug-json-lost-its-writer.md) A writer that was made late replaced it
- [k-15](bug-k-15-out-replaced-any-file.md) `--out` and `--receipt` replaced any file
- [k-31](bug-k-31-a-feed-left-entries-out.md) A node could leave entries out of an account's feed in TypeScript
- [outside-3](bug-outside-3-a-pay-run-blocked-a-webhook.md) One pay run blocked a webhook
- [outside-4](bug-outside-4-a-new-address-lost-events.md) A new webhook address lost the waiting events
- [outside-5](bug-outside-5-postgres-as-people-run-it.md) Two common PostgreSQL set-ups failed
- [outside-6](bug-outside-6-retry-after-was-ignored.md) `Retry-After` was ignored
- [outside-7](bug-outside-7-a-webhooks-password.md) A webhook's password was stored, and not sent
- [outside-8](bug-outside-8-ofx-in-half-hour-zones.md) OFX times were read wrongly in half-hour zones
- [page-1](bug-page-1-a-request-named-like-an-invoice.md) A request that was named like an invoice was paid from two devices
- [page-2](bug-page-2-an-invoice-ignored-an-equal-payment.md) Paying an invoice ignored an equal payment
- [page-3](bug-page-3-one-invoices-amount-in-anothers-field.md) One invoice's typed amount appeared in another's field
- [page-4](bug-page-4-four-small-faults.md) The page offered what could not be done, and lost a refused post
- [The page hid what a budget vote changes](v4-a-budget-vote-in-words.md)
- [A lost key whose payment was on its way](bug-v4-a-lost-key-in-flight.md)
- [A mirror that was taken for dead passed its successor's fence](bug-v4-a-mirror-passed-its-successors-fence.md)
- [A treasury's paid key got 402](bug-v4-a-treasurys-paid-key-got-402.md)
- [Weights as people write them were refused](bug-v4-weights-as-people-write-them.md)
- [A treasury's old terms paid a debt of another kind](bug-v4-old-terms-paid-another-kind-of-debt.md)
- [The port became slow](bug-v4-the-port-became-slow.md)
- [A later inventory failed two simulations](bug-v4-a-later-inventory-failed-two-simulations.md)
- [Rs.500 weighed half a rupee](bug-v4-a-point-after-a-currency.md)
- [The page went on saying what had stopped being true](v4-notices-that-outlived-their-facts.md)
- [Notifications came back on after they were turned off](bug-v4-notifications-came-back-on.md)
- [Two devices opened one poll twice](v4-one-poll-from-two-devices.md)
- [The JSON list of tenants showed ceilings, and mandates that had ended](bug-v4-tenants-in-json.md)

## Tests and tools

- [693](693-a-wait-for-the-upgrade-that-never-ended.md) A wait for the upgrade that never ended
- [841](841-three-failed-disasters-and-their-cost.md) Three failed disasters, and what a disaster costs
- [k-44 and k-46](bug-k-44-seeds-whose-history-stood-still.md) Seeds in which motions failed, or a node did not keep up
- [k-103](bug-k-103-a-hoard-signs-for-a-probe.md) The simulator's hoards forged a probe's action
- [known-5](known-5-seeds-that-fail-p6.md) Random seeds failed P6 now and then
- [load-4](load-4-verdict.md) The runner said "every promise kept" when nobody was served
- [load-5](load-5-partitions-leak.md) The runner's partitions healed by themselves
- [load-10](load-10-the-runner-collapsed.md) In an overload the runner collapsed, and the nodes stood idle
- [load-11](load-11-archives-went-unchecked.md) The runner did not look at its archives
- [Seed 9200490](bug-seed-9200490-shards-came-too-late.md) On thin links, repairs of history threw away what they had fetched
- [Seed 10100180](bug-seed-10100180-a-flood-that-outlasted-its-window.md) An emptied node lacked its shards two minutes after all had healed
- [Seed 10101983](bug-seed-10101983-a-liar-that-tripped.md) A simulated liar failed on an empty item
- [tests-1](bug-tests-1-a-first-read-missed-a-tests-limit.md) A first read from an archive missed a test's limit
- [tests-2](bug-tests-2-a-failure-without-its-cause.md) `Version1NetworksTest` failed once, and its cause was not printed
- [tests-2](bug-tests-2-two-that-failed-on-a-busy-machine.md) Two tests failed on a busy machine
- [tests-3](bug-tests-3-a-resent-action-was-called-used.md) An action that was sent again got "already used" in place of its receipt
- [Three observations that had no explanation](bug-three-old-observations.md)
- [Disasters that never ended: a coder waited in real time](v4-a-coder-that-waited-in-real-time.md)
- [A quota that began late](v4-a-quota-that-began-late.md)
- [A warning after the rehearsal](bug-v4-a-warning-after-the-rehearsal.md)
- [The generator had one lane for a storm](bug-v4-one-lane-for-a-storm.md)
- [The upgrade's test stalled: its later build missed a way out of a link](bug-v4-the-later-build-missed-slices.md)
- [Three tests that failed once each on a crowded machine](v4-three-tests-that-failed-once.md)
