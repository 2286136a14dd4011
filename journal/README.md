# The journal

One entry for each key decision: the problem, what was tried, the figures, and what was guessed wrong. An entry is history, and uses the names of its day;
[docs/](../docs) says what is true now. A higher number is later, though neighbours were often written side by side.

## The order

- [001](001-resume-from-a-round-number.md) Resume from a round number alone
- [002](002-rows-of-bits-for-the-order.md) Rows of bits, and skipping parents
- [003](003-a-memo-that-cannot-change-an-answer.md) A memo that cannot change an answer
- [004](004-testing-the-order-by-twins-and-mutants.md) Testing the order by twins and mutants
- [005](005-wide-pushed-events.md) Wide, pushed events, ordered by any judge
- [148](148-eight-rounds-deep.md) Eight rounds deep, and no waiting for the floor
- [195](195-the-rule-apart-from-its-tables.md) The rule apart from its tables
- [231](231-a-depth-that-changes-at-a-seam.md) A depth that changes at a seam
- [370](370-a-draw-for-open-elections.md) A draw for open elections
- [371](371-slowing-down-in-an-open-election.md) Slowing down in an open election
- [372](372-counting-votes-early.md) Counting votes early
- [610](610-one-step-and-one-judge-a-round.md) One step and one judge a round
- [615](615-a-review-of-the-rule-allowances-and-batches.md) A review of the one-step rule, the allowances and the batch verifier

## Gossip and its pace

- [008](008-jams.md) Jams that feed themselves
- [012](012-a-nodes-links-and-threads.md) A node's links and threads
- [093](093-the-replicas-thread.md) The replica's one thread
- [146](146-slack-instead-of-a-cliff.md) Slack instead of a cliff
- [196](196-the-replica-in-seven-packages.md) The replica in seven packages
- [220](220-the-replica-knows-each-links-key.md) The replica knows each link's key
- [241](241-when-a-third-turns-slow.md) When a third turns slow
- [242](242-rations-for-the-link-that-is-there.md) Rations for the link that is there
- [243](243-a-holder-that-does-not-hold.md) A holder that does not hold
- [380](380-one-mechanism-for-each-concern.md) One mechanism for each concern
- [381](381-a-beat-without-a-clock.md) A beat without a clock
- [402](402-near-peers-repair-a-lost-packet.md) Near peers repair a lost packet
- [404](404-three-hundred-real-nodes-again.md) Three hundred real nodes again
- [490](490-the-replica-is-not-shorter.md) The replica is not shorter than it was
- [611](611-the-beat-of-one-step-rounds.md) The beat of one-step rounds
- [722](722-a-round-as-long-as-its-jitter.md) A round as long as its jitter
- [723](723-a-push-overflowed-the-uplink.md) A push overflowed the uplink
- [820](820-applying-before-the-decision.md) Applying before the decision
- [821](821-tickets-that-arrive-in-time.md) Tickets that arrive in time
- [822](822-one-wish-for-each-seat.md) One wish for each seat
- [823](823-long-rounds-fed-themselves.md) Long rounds fed themselves
- [730](730-bounded-work-for-a-node-that-is-behind.md) Bounded work for a node that is behind
- [732](732-what-the-replicas-thread-spends.md) What the replica's thread spends
- [733](733-pulls-in-vain.md) Pulls in vain
- [831](831-a-link-that-is-too-thin-for-the-events.md) A link that is too thin for the events
- [908](908-a-distant-node-stopped-listening.md) A distant node stopped listening for good
- [909](909-a-review-of-the-nodes-last-mechanisms.md) A review of the node's last mechanisms

## Liars

- [080](080-creators-pay-for-their-events.md) Creators pay for their events
- [081](081-what-the-liars-found.md) One liar for the simulator and for real nodes, and what it found
- [082](082-why-liars-were-slow.md) Why liars were slow
- [130](130-attacks-found-by-reading.md) Attacks found by reading, and what held
- [149](149-a-parent-that-everyone-has-dropped.md) A parent that everyone has dropped
- [151](151-a-proof-that-outlives-its-epoch.md) A proof that outlives its epoch, and a status that can be counted on
- [160](160-name-only-what-came-in-turn.md) Name only what came in turn
- [200](200-a-vouch-belongs-to-a-key.md) A vouch belongs to a key, and not to a seat
- [222](222-overdue-slices-go-first.md) Overdue slices go first
- [230](230-two-ways-round-the-toll.md) Two ways round the toll
- [232](232-a-share-that-is-owed.md) A share that is owed
- [382](382-hoarded-chains-and-what-a-heuristic-is-worth.md) Hoarded chains, and what each heuristic is worth
- [383](383-what-twenty-thousand-seeds-found.md) What 20,000 seeds found, and a stall that is not mended
- [403](403-hashes-alone-and-three-heuristics-less.md) The hashes alone, and three heuristics less
- [731](731-where-forks-and-hoards-lose-their-time.md) Where forks and hoards lose their time
- [830](830-what-real-liars-cost.md) What real liars cost
- [832](832-batches-that-are-only-looked-up.md) Batches that are only looked up

## Signatures

- [007](007-vouching.md) Signatures are checked by a third of the nodes, plus one
- [010](010-one-signature-rule.md) One signature rule, at the speed of the fastest library
- [092](092-who-checks-which-signature.md) Who checks which signature
- [351](351-spot-checks.md) Spot checks of what is taken on trust
- [630](630-signatures-in-batches.md) Signatures are checked in batches
- [631](631-shares-the-log-and-a-warm-start.md) Shares, the event log, and a warm start
- [741](741-links-that-survive-a-slow-peer.md) Links that survive a slow peer
- [742](742-fewer-and-cheaper-checks.md) Fewer and cheaper checks
- [743](743-keys-still-travel-whole.md) Keys still travel whole
- [810](810-a-quicker-start.md) A quicker start
- [811](811-events-without-keys.md) Events without their keys
- [812](812-why-the-doors-checks-stay-dear.md) Why the door's checks stay dear
- [622](622-lean-events.md) Lean events

## Admission, forwarding and overload

- [006](006-handing-on-against-relaying.md) A busy node hands actions on
- [095](095-overload-and-the-retry-storm.md) Overload: refuse early, and at random
- [145](145-each-action-once.md) Each action enters the graph once
- [221](221-what-a-client-can-make-a-node-hash.md) What a client can make a node hash, and which actions are braked
- [223](223-the-copies-that-were-left.md) The copies that were left
- [330](330-one-fair-queue-for-everything.md) One fair queue for everything at the door
- [331](331-a-window-for-overload.md) Overload: a deep, fair queue behind a window
- [721](721-a-release-rate-without-memory.md) A release rate without memory
- [824](824-what-a-backlog-waits-for.md) What a backlog waits for
- [332](332-credit-that-events-earn.md) Forwarding on credit that events earn
- [333](333-a-proxy-that-fell-behind.md) Shorter answers, and a proxy that fell behind
- [410](410-one-queue-out-of-three-hundred.md) One queue out of three hundred
- [411](411-checks-by-age-and-ring.md) Which signature is checked next
- [412](412-the-door-and-the-generator.md) What four real nodes were waiting for
- [413](413-twice-the-peak.md) Twice the peak, and a gentler pay run
- [540](540-the-pledges-stopped-honest-nodes.md) The pledges stopped honest nodes
- [541](541-copies-in-a-backlog.md) Copies in a backlog
- [542](542-nobody-waits-for-a-slow-node.md) Nobody waits for a slow node
- [543](543-a-slow-nodes-members.md) A slow node's members
- [544](544-turns-lost-twice.md) A creator lost its turns twice
- [545](545-what-was-run-after-the-collapse.md) What was run after the collapse was mended
- [620](620-one-allowance-against-hoards.md) One allowance against hoards
- [621](621-the-only-holder-and-erratic-pushes.md) The only holder, and erratic pushes
- [616](616-made-up-forks-crowd-a-poll.md) One liar of four stalled the network with forks that do not exist
- [623](623-a-node-that-is-behind-never-caught-up.md) A node that was behind never caught up

## The ledger

- [557](557-kinds-and-tables-describe-themselves.md) Kinds of action and tables describe themselves
- [020](020-used-numbers-as-ranges.md) At most once: used numbers as a bounded set of ranges
- [021](021-the-state-is-dense-arrays.md) The state is dense arrays, each with a tree and a trailing copy
- [022](022-checkpoints-and-replay.md) Blocks go to disk at once, the state at checkpoints
- [023](023-receipts-again.md) Finding a receipt again
- [024](024-membership-and-suspension.md) Membership by ordinary actions, suspension by recorded evidence
- [094](094-the-ledger-on-the-receipts-path.md) The ledger on the receipt's path: the store, hot accounts and proofs
- [120](120-a-pay-run-is-a-range-of-numbers.md) A pay run is a range of numbers
- [210](210-an-old-receipt-costs-one-page.md) An old receipt costs one page
- [310](310-keys-approvals-and-sanctions.md) New keys, approvals, sanctions, and one state for each position
- [312](312-many-payments-to-a-signature.md) Many payments to a signature
- [320](320-quotas-in-the-ledger.md) Quotas: one memory budget, and allowances by kind of action
- [321](321-used-numbers-in-pages.md) Used numbers move to pages
- [322](322-a-network-with-full-quotas.md) A network with every memory budget spent
- [641](641-the-state-once-off-the-heap.md) The state once, off the heap: ten million members fit, and it is no faster
- [701](701-applying-with-less-work.md) Applying with less work, and its roofline
- [702](702-a-larger-window-for-pay-runs.md) A larger window for pay runs
- [642](642-salts-cards-and-the-conversion.md) Salts, cards, and the conversion of version 1's state
- [643](643-a-returning-node-fetches-what-changed.md) A returning node fetches what changed
- [710](710-a-state-that-outgrows-memory.md) A state that outgrows memory
- [711](711-bulk-goes-straight-into-files.md) Bulk goes straight into files
- [712](712-ten-million-at-the-peak.md) Ten million at the peak
- [713](713-a-snapshot-or-the-blocks.md) A snapshot, or the blocks
- [800](800-replaying-a-minute.md) Replaying a minute
- [801](801-installing-a-snapshot.md) Installing a snapshot
- [802](802-a-snapshot-into-the-cells.md) A snapshot, written into the cells

## Disks and coming back

- [Coming back](v4-coming-back.md) Outlines of blocks, one filler, no checks while far behind, and 48 million missed actions really run
- [009](009-one-way-back.md) A round number is all that a node needs to resume
- [011](011-an-event-log-that-tells-a-tear-from-corruption.md) An event log that tells a tear from corruption
- [060](060-snapshots-are-frozen-checkpoints.md) A snapshot is a frozen checkpoint, fetched in whole pieces
- [061](061-a-missing-page-never-changes.md) Posts fill in behind, and a block waits for the page that it changes
- [062](062-mending-is-starting-again.md) Mending is starting again
- [101](101-a-newcomer-says-so.md) A newcomer says that it is new
- [111](111-finding-peers-whose-keys-have-all-changed.md) Finding peers whose keys have all changed
- [112](112-what-a-node-may-say-after-coming-back.md) What a node may say after coming back
- [170](170-a-third-comes-back-at-once.md) A third of the nodes come back at once
- [212](212-clients-crowded-out-the-returning-node.md) Clients crowded out the node that would relieve them
- [240](240-a-start-reads-side-by-side.md) A start reads the accounts side by side
- [420](420-every-answer-in-slices.md) Every answer in slices, and blocks one by one
- [421](421-voting-before-the-ledger-is-back.md) Voting before the ledger is back
- [422](422-relaying-for-a-node-that-lags.md) Relaying for a node that lags
- [423](423-starting-and-four-nodes.md) Starting quickly, and four nodes on one machine
- [311](311-snapshot-chunks-and-staging.md) Snapshots in bounded chunks, beside a good state
- [440](440-room-on-the-disks.md) Room on the disks
- [441](441-archives.md) Archives
- [442](442-erasing-for-real.md) Erasing for real
- [500](500-an-epoch-is-named-by-the-block-that-began-it.md) An epoch is named by the block that began it
- [501](501-which-history-wins.md) Which history wins after a rescue
- [502](502-an-alarm-and-old-keys.md) A forgery's alarm, and the end of old keys
- [503](503-a-window-that-opens-too-fast.md) A release window that opens too fast
- [530](530-how-many-archives-release.md) How many archives release history
- [531](531-four-wrong-answers-about-history.md) Four wrong answers about history: an erasure that was given up, fast clocks, a space's feed, and an audit
- [532](532-an-attestation-names-its-epoch.md) An attestation names its epoch
- [533](533-archives-on-ordinary-machines.md) Archives on ordinary machines: old posts, buckets and RocksDB
- [534](534-an-erasure-code-in-bit-planes.md) An erasure code in bit planes
- [535](535-a-design-for-history-on-every-seat.md) A design for history on every seat: periods, holds and a reconciler
- [660](660-history-on-every-seat.md) History on every seat, as built: certificates, editions, and why the protocols for gaps stay
- [661](661-a-text-that-nobody-has.md) A text that nobody has counts as erased
- [662](662-a-seal-releases.md) A seal releases: readmitted holders, doubts, and one whole copy
- [655](655-a-review-of-shards-and-state.md) A review of the shards and the state
- [656](656-one-removal-too-many.md) One removal too many lost all released history
- [740](740-a-read-error-cost-a-seat-its-shards.md) A read error that passed cost a seat its shards
- [750](750-what-the-review-of-the-shards-left.md) Erased texts in a period that never seals, and what else that review had left
- [891](891-a-lost-table-file.md) A lost table file kept a node from starting
- [840](840-the-last-copy-and-the-remains-of-a-lost-period.md) Pruning deleted the last copy, and a lost period kept erased texts
- [842](842-history-rescue-and-sheets-against-their-aims.md) Old reads, the long run, the move and sheets, against their aims
- [history-1](history-1-shards-over-a-thin-link.md) Shards came too slowly over a thin link
- [752](752-coding-waits-at-the-peak.md) Coding waits at the peak
- [753](753-why-the-protocols-for-gaps-stay.md) Why the protocols for gaps and the archiver stay
- [755](755-old-reads-waited-in-a-line.md) Old reads waited in a line at their holder
- [697](697-one-block-a-round-trip.md) Old ledgers fetched one block a round trip from the only sound one
- [700](700-pruning-overtook-the-repair-of-shards.md) Pruning overtook the repair of shards
- [705](705-one-liar-set-the-beat.md) One liar set the beat, and a restart could be dropped
- [706](706-a-review-of-the-node.md) A review of the node's new mechanisms

## Operating a network

- [460](460-the-last-slot-beside-the-key.md) The last signed slot, beside the key
- [461](461-a-version-in-the-roster.md) A version in the roster, raised by a proposal
- [462](462-a-rescue-is-a-change-of-epoch.md) A rescue is an ordinary change of epoch
- [510](510-version-1-is-frozen.md) Version 1 is frozen in a module of its own, and its fixtures
- [511](511-sound-data-is-not-damage.md) Data that a release cannot explain is not damage
- [520](520-the-move-to-version-2.md) The move to version 2
- [521](521-what-a-rescue-names.md) What a rescue names, what a late disk keeps, and one sound ledger

## The API, the clients and the page

- [030](030-one-stream-that-carries-its-own-trust.md) One stream per node, which carries its own rosters and headers
- [031](031-read-memory-on-the-io-thread.md) Lanes for fairness, and reads of memory on the I/O thread
- [032](032-refused-is-not-unknown.md) What "refused" may mean
- [070](070-a-second-client-from-the-page-alone.md) A second client, from the page alone
- [071](071-onlookers-pay-their-own-way.md) Onlookers pay their own way
- [072](072-one-file-that-is-committed.md) The page is one file, and it is committed
- [122](122-tls-and-alerts-that-are-held-to-a-node.md) TLS in the node, and deployment files that are held to one
- [300](300-what-a-client-believes.md) What a client believes of a refusal, and of an old answer
- [301](301-one-failover-policy.md) One failover policy
- [302](302-a-quick-start-on-a-phone.md) A quick start on a phone, and what open pages cost
- [303](303-a-page-and-addresses-that-belong-to-nobody.md) A page that belongs to no node, and members who belong to none
- [450](450-a-chain-in-every-account.md) A chain in every account, and lines on every node
- [451](451-what-the-lines-cost.md) What the lines cost
- [452](452-a-feed-that-keeps-up.md) A feed that keeps up
- [430](430-a-hedge-must-not-be-carried-twice.md) A hedge must not be carried twice
- [431](431-a-device-begins-in-its-own-zone.md) A device begins in its own zone
- [432](432-a-first-visit-after-many-rosters.md) A first visit after many rosters
- [433](433-hedges-that-keep-up-a-queue.md) Hedges that keep up a queue

## A node's processor and memory

- [090](090-one-real-node-among-played-ones.md) One real node among 299 played ones
- [091](091-the-collector.md) The collector, and native keys
- [140](140-more-nodes-than-cores.md) More nodes than cores
- [180](180-a-fixed-heap-touched-in-advance.md) A fixed G1 heap, touched in advance
- [181](181-compile-less.md) Compile less
- [182](182-what-is-left-of-a-nodes-cost.md) What is left of a node's cost
- [400](400-what-a-node-of-300-costs.md) What a node of 300 costs, and a tenth taken off
- [401](401-the-collector-stays.md) The collector stays

## The benchmark, and runs on many machines

- [040](040-a-proxy-that-polls.md) A wide-area network as a proxy that polls
- [041](041-an-open-loop-generator.md) One script, signed ahead, played by one thread
- [042](042-check-where-the-record-is.md) Check the record where it is
- [043](043-no-warm-up-and-what-overload-showed.md) No warm-up, and what overload showed
- [097](097-three-hundred-machines.md) 300 real machines did not hold the peak at first
- [100](100-losing-power-on-one-machine.md) Losing power on one machine
- [102](102-how-faults-are-staged.md) How the benchmark stages leaving, old disks and lies
- [147](147-three-hundred-machines-again.md) Three hundred nodes hold the peak, and what still does not hold
- [190](190-a-timetable-for-separate-machines.md) A timetable for separate machines
- [211](211-the-generator-shares-the-machine.md) The generator shares the machine
- [340](340-abusers-beside-the-relay.md) Abusers share a node's link without going through the relay
- [341](341-one-client-model.md) The simulator runs the benchmark's clients
- [342](342-a-fleets-node-restarts-without-the-population.md) A fleet's node restarts without drawing the population
- [343](343-real-devices.md) Devices, each with its own HTTPS connections
- [362](362-the-benchmarks-up-to-b8db2d5.md) The benchmarks up to `b8db2d5`
- [795](795-the-benchmarks-up-to-34531005.md) The benchmarks up to `34531005`
- [796](796-version-2-timed-against-version-1.md) Version 2 timed against version 1

## Members

- [575](575-one-reader-for-sheets.md) One reader for sheets, accounts that survive a spreadsheet, and a reference for each row
- [576](576-names-stay-with-their-coop.md) Members' names stay with their co-op at a founding
- [577](577-one-outbox.md) One outbox in the Java library: requests, lists that have grown, and a folder after a rescue
- [555](555-what-has-a-name-happens-once.md) What has a name happens once: folded names, requests, one account for a key, and named months
- [650](650-a-tree-for-each-owner.md) A tree for each owner, and what stays in the record
- [651](651-the-ration-of-touches.md) Who may touch the trees
- [652](652-a-share-for-each-account.md) One quota for the state, and a share for each account
- [653](653-a-treasurys-invoice.md) A treasury pays one invoice
- [760](760-the-unit.md) A unit with decimals, and amounts as people write them
- [761](761-mutual-credit.md) Mutual credit
- [762](762-a-statement-with-its-proof.md) A saved statement and its proof
- [763](763-a-register-of-names.md) A register of names becomes invitations
- [770](770-claims.md) Claims: invoices, missed rents and refunds
- [850](850-polls.md) Polls on a published roll, and the election of officers
- [851](851-records.md) Records in a space, with a payment
- [852](852-an-assembly-and-a-race.md) An assembly of 300,000, and a race for one slot
- [900](900-cheating-at-polls-and-records.md) Cheating at polls, elections and records
- [901](901-what-was-run-on-polls-records-and-money.md) What was run on polls, records and money, and their times
- [771](771-moving-and-closing.md) Moving and closing an account
- [775](775-three-months-of-books.md) Three months of a housing co-op's and a bakery's books, and the eight faults that they showed
- [776](776-a-strangers-rent.md) A stranger's rent stood among a landlord's arrears
- [640](640-a-request-paid-under-version-1.md) A request that was paid under version 1 is found on the statement
- [556](556-what-outlives-a-phone.md) Mandates and offices belong to accounts
- [670](670-one-key-votes-for-a-trustee.md) One key votes for a trustee
- [671](671-an-invitation-lapses.md) An invitation lapses
- [672](672-closed-spaces.md) Closed spaces: key epochs, groups, and keys that travel as posts
- [673](673-references-are-not-sealed-yet.md) Why references are not sealed yet
- [The page asks](v4-the-page-asks.md) It offers the debts to a payee, in place of guessing from amounts and dates
- [v4-notices](v4-notices-that-outlived-their-facts.md) The page went on saying what had stopped being true
- [The first check of the promises](v4-first-check-of-the-promises.md) The second reading of version 4, and its runs under faults
- [674](674-a-removed-device-read-on.md) A removed device read a closed space's later posts
- [675](675-three-faults-of-a-private-door.md) Three faults of a private door
- [676](676-a-spaces-hash-confirms-its-members.md) A space's hash confirmed a guess at its members
- [member-11](member-11-mandates-that-nobody-answers-for.md) Mandates that nobody answers for
- [member-12](member-12-a-rent-paid-by-hand-and-collected.md) A rent that was paid by hand, and collected as well
- [565](565-one-confirmation.md) One confirmation, which no second tap can reach
- [566](566-a-first-key-is-a-file.md) A first key is a file too
- [680](680-every-key-is-a-file.md) Every key that the page makes is a file
- [681](681-the-doors-core.md) The door has a core without sockets, and one table
- [682](682-passes.md) An honest node shows an account only to those who may read it
- [683](683-the-cost-at-the-door.md) What a receipt and a read cost at the door
- [567](567-the-typescript-outbox.md) The TypeScript outbox, numbers, and a page after a rescue
- [568](568-the-reader-of-sheets-waits.md) The reader of sheets waits until it is needed
- [470](470-one-vote-for-keys-guardians-and-officers.md) One kind of vote for keys, guardians and officers
- [471](471-names-and-invitations-stay-off-the-ledger.md) Names and invitations stay off the ledger
- [472](472-a-list-in-the-space.md) Bans and strangers' invitations are a list in the space

## The simulator

- [050](050-one-simulation-on-many-threads.md) One simulation on many threads
- [051](051-what-the-simulator-found.md) What the simulator found
- [150](150-a-link-that-heals.md) A simulated link that heals, and a cheaper sweep
- [153](153-two-checks-that-saw-too-little.md) Two checks that did not know the world they judged
- [224](224-two-alarms-that-were-not-the-nodes.md) Two alarms that were not the node's
- [352](352-harder-seeds.md) Harder seeds
- [360](360-an-honest-simulator.md) A simulator that charges for the processor
- [361](361-limits-and-stages.md) Scenarios with limits, and the stages of the wait
- [586](586-busy-hosts.md) Busy hosts
- [720](720-a-simulator-that-waits-for-cores.md) A simulator that waits for cores
- [690](690-whole-nodes-in-the-simulator.md) Whole nodes in the simulator
- [751](751-one-lifecycle.md) One lifecycle, and nodes that said `serving` while 200 blocks behind
- [698](698-more-traffic-on-a-weak-uplink.md) More traffic in `weak-uplink`
- [699](699-planted-bugs-that-survived.md) Planted bugs that survived the new order
- [754](754-a-second-reading-and-cheaper-disasters.md) A second reading of the late changes to tests, and cheaper disasters
- [691](691-version-2-on-three-hundred-real-nodes.md) Version 2 on three hundred real nodes
- [841](841-three-failed-disasters-and-their-cost.md) Three failed disasters, and what a disaster costs

## Other checks

- [912](912-old-signatures-on-real-nodes.md) Old signatures of every kind, offered to real nodes after rescues and the move
- [110](110-a-checker-that-shares-nothing.md) A checker that shares nothing
- [121](121-fuzzing-with-three-rules.md) Fuzzing with three rules
- [152](152-each-mutant-names-its-test.md) Each planted bug names its test
- [350](350-mutants-that-do-not-rot.md) Mutants that do not rot
- [390](390-an-hour-of-attacks.md) An hour of attacks as a client, a member, a steward and an operator
- [391](391-an-attack-on-the-changes.md) An attack on the changes since `b8db2d5`
- [394](394-the-check-from-outside-after-the-rewrite.md) The check from outside, after the rewrite
- [480](480-seeds-that-aim-at-the-pacing.md) Seeds that aim at the pacing, and P8 from outside
- [600](600-the-runs-from-outside-on-version-1.md) The runs from outside on version 1
- [601](601-the-runs-from-outside-on-version-2.md) The runs from outside on version 2
- [602](602-a-second-reading-of-the-changed-tests.md) A second reading of the tests and checks that version 2 changed
- [585](585-ci-side-by-side.md) CI side by side
- [587](587-a-run-that-says-what-it-knows.md) A run that says what it knows
- [603](603-the-gate-opened-before-the-ledger.md) A node said that it answered before its readers had the last blocks
- [692](692-the-runs-from-outside-on-the-new-core.md) The runs from outside on the new order, state and history
- [890](890-the-promises-that-were-left.md) The promises that 790 left unchecked, the new shortcuts, and what the rewrite of the manual lost
- [790](790-sixteen-nodes-and-the-worst-third.md) Sixteen real nodes against the worst third, both moves, and a second reading of history's tests
- [693](693-a-wait-for-the-upgrade-that-never-ended.md) A wait for the upgrade that never ended
- [870](870-a-manual-instead-of-a-notebook.md) A manual instead of a notebook
- [875](875-a-first-day-with-the-manual.md) A first day with the manual

## Version 4

- [First figures](v4-first-figures.md) One node of 300, and four in an overload, against version 3 on a quiet machine
- [Where the time goes](v4-where-the-time-goes.md) 300 real nodes against the limit, phase by phase, and hosts that are throttled
- [Which threads get the processor first](v4-thread-priorities.md)
- [A starved node](v4-a-starved-node.md) Compilers that got no time, threads that woke late, larger batches, and why little cost is left to remove
- [Signatures](v4-signatures-near-their-limit.md) Two kinds of arithmetic and their proof, forgeries found by lane, lone events, and copies
- [A window at the gateway](v4-a-window-at-the-gateway.md) Excess waits at the client, in turns between accounts, and only evidence causes a copy
- [A slow entry node](v4-a-slow-entry-node.md) Who the slowest 1% are, the most that steering can gain, and controls that fed slow nodes
- [The client API](v4-the-client-api.md) Several I/O threads, one table of classes, copies, handshakes, and what a request costs
- [The ledger's costs](v4-the-ledgers-costs.md) A fetched block's certificate waits for the disk, and the writer goes on; the frozen rules; the upgrade's pass
- [Trying rents](v4-trying-rents.md) A model of days, a held rent that could not be confirmed, and rents in JSON
- [A quick start](v4-a-quick-start.md) Voting before the state loads, caches, the full size as far as it fits, and why there is no image of the cells
- [bug](bug-v4-a-damaged-cache-stopped-every-start.md) A damaged cache stopped every start
- [bug](bug-v4-a-flipped-bit-in-an-old-founding-post.md) A flipped bit in an old founding post cost a running node its ledger
- [A quicker command](v4-a-quicker-command.md) A second name set up every subcommand, and what caches and compilers gain
- [Operation](v4-faults-in-operation.md) A stuck log, redialling, a small MTU, BBR, disks, memory limits, and jblst
- [bug](v4-a-coder-that-waited-in-real-time.md) Disasters never ended, since a coder waited for peers in real time; and so did a node that stopped
- [returns-2](bug-returns-2-a-declared-rollback-forgotten.md) A node signed twice, since `--restored` was noted only in its data folder
- [bug](bug-v4-gaps-in-a-declared-rollback.md) A rescue and version 1's log overlooked that note
- [returns-1](bug-returns-1-false-outlines-cost-nothing.md) False outlines cost their sender nothing
- [bug](bug-v4-notifications-came-back-on.md) Notifications came back on after they were turned off
- [bug](bug-v4-the-later-build-missed-slices.md) The upgrade's test stalled, since its later build did not invert slices
- [v4-cards](v4-cards-and-a-secret.md) Cards that do not show payments, and a secret that only the state holds
- [v4-compartments](v4-compartments.md) A voter outside a private space reads their poll, and nothing beside it
- [ci](v4-ci.md) CI from one queue
- [v4-debts](v4-one-book-of-debts.md) One book of debts: a payment names what it pays, and nothing that can be named is forgotten
- [v4-trying](v4-trying-the-book-of-debts.md) A treasury paid a part twice: what broke and what held when the debts were tried across an upgrade
- [v4-a-stop](v4-a-stop-that-no-action-brings.md) A rent that a delayed motion had stopped stayed in its landlord's arrears
- [v4-a-rent](v4-a-rent-is-a-repeating-invoice.md) A rent is its landlord's repeating invoice, and a mandate only the permission to collect it
- [On a date, together, and held](v4-on-a-date-and-together.md) A schedule is a pay run that the ledger keeps, and anybody sends
- [Trying schedules](v4-trying-schedules.md) Two names with one mark destroyed a deposit, a mistyped year paid at once, and a payee can stop a short list
- [Books for an accountant](v4-books-for-an-accountant.md) A treasury's readers, exact shares, sheets of invoices, and which debt a line paid
- [A link's terms stay](v4-a-links-terms-stay.md) A row paid them again after 400 days
- [A row after version 1](v4-a-row-after-version-1.md) It repeated a request that a plain transfer had paid
- [By hand and by link at once](v4-by-hand-and-by-link-at-once.md) A payment's number comes from the reading that it was checked against
- [v4-clients-ask](v4-clients-ask.md) A rent that was paid ahead was taken again: the library and the command offer debts, and guess nothing
- [v4-fixtures](v4-fixtures-of-version-3.md) What version 3 stored, how encodings are pinned, and the upgrade that gave up at an expired vote
- [Formulas](v4-formulas-are-evaluated.md) A workbook's formulas are evaluated, and its formats are shown
- [Registers](v4-rows-and-columns-of-a-register.md) A register's footers, and columns that only look like its balance
- [status](v4-status-called-a-node-dead.md) `status` called a healthy node dead
- [A backup](v4-a-backup-without-tls.md) The manual's backup did not restore a node with TLS
- [Turning on TLS](v4-tls-broke-own-commands.md) It broke the operator's own commands
- [A budget vote](v4-a-budget-vote-in-words.md) The page hid what it changes
- [attack11-1](v4-samples-of-erased-texts.md) An older mirror kept samples of erased texts
- [signed blocks](v4-signed-blocks-given-up.md) A rescue gave up blocks that a surviving disk had signed
- [backups](v4-backups-of-different-times.md) Sound backups of different times restored nothing
- [Trying backups of shards](v4-trying-backups-of-shards.md) All four restored everything, but lost periods keep a restorable one waiting
- [Lost periods](v4-lost-periods-wait-for-nobody.md) The seats, and not the ledger, choose which doubted periods to try
- [Three tests that failed once](v4-three-tests-that-failed-once.md) One counted turns while it waited for a thread. Two are not traced
- [disasters](v4-disasters-of-every-version.md) Two open disasters, and disasters of every version
- [Numbers in series](v4-numbers-in-series.md) No rescue gives an account's number out again, and the table stays dense
- [Running time](v4-running-time.md) Polls and delays end by it, and no name changes a rule
- [One decision, one vote](v4-one-decision-one-vote.md) Lists of changes, proxies, and why they lie outside the governance record
- [An operator mends its own seat](v4-an-operator-mends-its-own-seat.md) New node keys without a vote, and their limits
- [Trying lists, proxies and new keys](v4-trying-lists-proxies-and-new-keys.md) Five faults, what held, and 99 of 300 in the simulator
- [`--json` failed in the real command](bug-json-lost-its-writer.md) A writer that was made late replaced it
- [Seats have names](v4-seats-have-names.md) Cards, and how their text stays text
- [Install like any server](v4-install-like-any-server.md) The Debian package, its libraries, and the alerts' receiver
- [Officers and their voters](v4-officers-and-their-voters.md) Amendments are polls, ballots can be replaced, and voters can read
- [Packages and codecs](v4-packages-and-declared-codecs.md) Five flat packages split, and codecs declared once
- [v4-frozen-rules](v4-frozen-rules.md) The rules of versions 2 and 3 as one frozen copy, joined to the live ledger by bytes
- [v4-histories](v4-an-action-names-its-history.md) A rescue makes every earlier action expire
- [v4-space-feeds](v4-a-chain-for-each-space.md) A space's actions are linked in their receipts, so that its feed can omit none
- [Trying votes, keys and sheets](v4-trying-votes-keys-and-sheets.md) What held across outages and the upgrade, and four ways in which a workbook was misread
- [v4-hand-over](v4-hand-over.md) Closed posts were lost with a removed device: who was given what is read from the ledger
- [v4-keys-that-have-left](v4-keys-that-have-left.md) Closed posts were lost with a key that others removed: the new key takes over from it afterwards
- [Trying the gate](v4-trying-the-gate.md) Leaving a space and a made-up grant lost closed posts, and long numbers got no pushes
- [Trying the mended leaks](v4-trying-the-leaks.md) No note is believed before a key or a member goes, and two slips of the mirror's texts
- [v4-one-poll-from-two-devices](v4-one-poll-from-two-devices.md) Two devices opened one poll twice: the ledger knows a convener's open questions
- [One approval, and all invitations](v4-one-approval-and-all-invitations.md) Three things that the page could not say, because the ledger could not
- [v4-notices](v4-notices-that-outlived-their-facts.md) The page went on saying what had stopped being true
- [The first check of the promises](v4-first-check-of-the-promises.md) The second reading of version 4, and its runs under faults
- [The second check of the promises](v4-second-check-of-the-promises.md) The speed work under faults, twins and copies, and promise 217 restored
- [The third check of the promises](v4-third-check-of-the-promises.md) A bare supermajority in hardship, tills, the council, and older clients through the upgrade
- [Trying rescues and feeds](v4-trying-rescues-and-feeds.md) An amendment's poll was in no feed, a folder made dead links, and what held
- [What still stands](v4-what-stands-before-speed-work.md) The wrong answers that are left, and the checks that are owed
- [The generator](v4-generator.md) A load generator on lanes, what it costs, and what it still cannot offer; visits, slow hosts, and faults among played nodes
- [A quota that began late](v4-a-quota-that-began-late.md) The fault `throttle` let a process run freely until its own thread had started
- [A pay run into a gap](v4-a-pay-run-into-a-gap.md) After a rescue, one row to a number that was given up threw on every node
- [Nobody whom a round needs](v4-nobody-whom-a-round-needs.md) After a kill, stalled nodes were shunned and retries made creators seem wasteful
- [Countersigning](v4-countersigning.md) Certificates need only a majority of the ledgers
- [A vote for all sources](v4-a-vote-for-all-sources.md) A round sooner while no seat is spare
- [Trying countersigning, panels and joining first](v4-trying-countersigning.md) Nothing was lost, and two faults cost time
- [A countersigner stayed halted](bug-v4-a-countersigner-stayed-halted.md) One miscalculation waited for the operator
- [A stall waited for ledgers](bug-v4-a-stall-waited-for-ledgers.md) Nodes that returned together did not vote first
- [Throttled hosts](v4-throttled-hosts.md) The simulator's third kind of host, and what it was fitted to
- [Long rounds](v4-long-rounds.md) With 201 up, events were sized for rounds half as long as they were
- [A needed node comes back](v4-a-needed-node-comes-back.md) Nine seconds of a freeze were round trips and timers, and three are left
- [Trying long rounds and returns](v4-trying-long-rounds-and-returns.md) Nothing was lost on real nodes, and reading found a stall and four gaps
- [A made-up chain held a needed node](bug-v4-a-made-up-chain-held-a-needed-node.md) One liar could keep it from pulling
- [No early shares](v4-no-early-shares.md) A tenth of a second was not worth three attacks
- [The cost of an event](v4-the-cost-of-an-event.md) Cache misses among 300 parents, and what is left
- [Trying the speed work](v4-trying-the-speed-work.md) Fetched blocks under loss of power, junk beside a lagging node, and repeated keys
- [A collection after 9999](bug-v4-a-collection-after-9999.md) A rule threw at an absurd clock
- [Tenants in JSON](bug-v4-tenants-in-json.md) The list showed ceilings, and mandates that had ended
- [bug](bug-v4-a-starved-node-had-no-vectors.md) A starved node checked signatures one by one for good
- [bug](bug-v4-small-packets-after-any-stall.md) Links got small packets after any stall
- [bug](bug-v4-one-lane-for-a-storm.md) The generator had one lane for a storm of retries
- [bug](bug-v4-a-warning-after-the-rehearsal.md) A start could log warnings as its rehearsal ended

## Bugs

One entry for each, by its id. Those that are still open are in the README's [known issues](../README.md#known-issues).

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
- [clients-1](clients-1-page-forgets-after-a-crash.md) A browser that was killed forgot its new key, and its waiting payment
- [clients-2](clients-2-overlapping-repeats.md) A payment that was repeated in two terminals was made twice
- [clients-3](clients-3-old-action-stands-in.md) An action whose answer was once lost stood in for a later one
- [clients-4](clients-4-old-run-called-paid.md) The page called this month's wages paid, when it was last month's
- [clients-5](clients-5-nothing-was-done.md) The page said "nothing was done" of a run that was paid
- [clients-6](clients-6-half-paid-run.md) `pay` said "nothing was sent" of a run that was half paid
- [clients-7](clients-7-old-tab.md) A tab that was left open threw away another key, or mixed two accounts' statements
- [clients-8](clients-8-hidden-row.md) The page paid a row that no spreadsheet shows
- [clients-9](clients-9-feed-counts-twice.md) Books that were kept from the feed counted every pay run twice
- [clients-10](clients-10-unproved-balances.md) A statement gave balances for a moment that nothing proved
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
- [clients-21](clients-21-formula-after-a-semicolon.md) A reference became a formula in spreadsheets that cut at semicolons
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
- [history-1](history-1-new-disks-have-no-lines.md) Disks that were replaced in turn took every statement off the nodes
- [history-2](history-2-a-gap-and-then-new-disks.md) An archive with a gap stopped for good if all disks were replaced while it was away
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
- [history-16](history-16-a-liar-blocks-a-removal.md) A seat that held no shards blocked the removal of another, and admissions outran the coding
- [history-15](history-15-long-texts-on-thin-links.md) On thin links that are full, the last page of long texts could take over two minutes
- [known-1](known-1-pages-in-31-bits.md) The count of pages ended at 2^31, and the heap grew by 400 MB a year
- [known-2](known-2-an-undeclared-rollback.md) A machine that is rolled back in a stall, undeclared, forks and is convicted
- [known-3](known-3-an-enemy-that-reads-and-delays.md) An enemy that both reads tickets and delays honest witnesses keeps an election open. Open
- [known-4](known-4-the-long-run.md) A member whose copies were all repeats was never served in an overload
- [known-5](known-5-seeds-that-fail-p6.md) Random seeds failed P6 now and then
- [known-6](known-6-abandoned-blocks-of-version-1.md) Blocks of an epoch that a rescue under version 1 abandoned still verify. Open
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
- [load-1](load-1-live-connections-dropped.md) In an overload the library cut connections that were answering
- [load-2](load-2-recruits-take-the-door.md) One steward with 64 prefixes took the door from every proxy
- [load-3](load-3-repeats-shut-out.md) One co-op's flood shut out members whose first node was down
- [load-4](load-4-verdict.md) The runner said "every promise kept" when nobody was served
- [load-5](load-5-partitions-leak.md) The runner's partitions healed by themselves
- [load-10](load-10-the-runner-collapsed.md) In an overload the runner collapsed, and the nodes stood idle
- [load-11](load-11-archives-went-unchecked.md) The runner did not look at its archives
- [load-12](load-12-a-dawdler-holds-an-archive-back.md) A node that dawdled could hold an archive back for good
- [load-13](load-13-a-return-into-an-overload.md) A node that returned into an overload did not catch up until it ended. Open
- [load-14](load-14-a-few-members-spend-the-coops-budget.md) A few members could spend their co-op's whole budget
- [load-15](load-15-a-steward-spends-the-coops-budget.md) A steward, or many members, can spend their own co-op's budget
- [load-16](load-16-repeats-took-the-doors.md) In an overload repeats took the doors' time, and the oldest actions were given up
- [load-17](load-17-a-liar-that-replays-for-ever.md) One liar could keep the network at three fifths of its capacity
- [operate-1](operate-1-emptied-nodes-as-witnesses.md) Nodes on empty disks took each other's word, and the network went on from an old block
- [operate-2](operate-2-a-lying-planner.md) A lying planner had honest operators sign receipts away
- [operate-3](operate-3-a-replayed-offer.md) An offer from an earlier occasion passed for a node's last word
- [operate-4](operate-4-a-forged-founding-state.md) A newcomer believed any founding state that it was handed
- [operate-5](operate-5-split-signatures.md) Split signatures ended the network for good
- [operate-6](operate-6-the-founders-lose-their-disks.md) Founders on empty disks linked only to each other, and never came back from a rescue
- [operate-7](operate-7-a-late-offer.md) After a late offer all finished, and the network stayed down
- [operate-8](operate-8-garbled-imports.md) Imports garbled texts, and took a space's only admin
- [operate-9](operate-9-a-rescued-post-without-its-text.md) A rescue threw away the texts of posts that were in its own logs
- [operate-10](operate-10-a-block-key-changes-hands.md) A proposal that handed a seat's block key to another was described as no change
- [operate-11](operate-11-spoiled-evidence.md) A rescue stored a block whose evidence a liar had spoiled
- [operate-12](operate-12-the-doctors-count.md) `doctor` said "can lose 1 more" of a network that had stopped
- [operate-13](operate-13-no-inodes.md) A disk that ran out of inodes halted the node for good
- [operate-14](operate-14-the-doctor-passes-a-halted-node.md) `doctor` passed a node that had halted
- [operate-15](operate-15-moved-peers.md) A node that only dials out never came back from a lost disk once its peers had moved
- [operate-16](operate-16-damaged-write-ahead-log.md) One flipped bit in the ledger's log dropped later blocks without a word, and `audit` passed it
- [operate-17](operate-17-ready-without-blocks.md) A node that was removed while silent said `serving` for ever
- [operate-18](operate-18-a-quote-that-is-not-closed.md) A stray quote in `posts.csv` swallowed the rows after it
- [operate-19](operate-19-seventeenth-proposal.md) An operator's 17th proposal closed its oldest, and nobody was told
- [operate-20](operate-20-a-backup-of-retired-keys.md) A rescue with retired keys said "Signed", and the others had given up their epoch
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
- [order-1](order-1-a-rescue-misses-an-early-count.md) One more event in a liar's offer made a rescue lose a receipt
- [order-2](order-2-a-hoard-beyond-a-sponsors-means.md) One liar of four stopped the network for good, with 700 empty events
- [order-3](order-3-costly-items.md) One liar of four made every honest node run out of memory, and again after a restart
- [order-4](order-4-calling-again.md) Calling again and again filled a node's heap
- [order-5](order-5-a-hoard-larger-than-the-buffer.md) A hoard that was larger than one sender's room in the buffer stopped the network for good
- [order-6](order-6-sponsored-forks-fill-the-heap.md) In a stall, sponsored forks filled the heap in four minutes. Mended
- [order-7](order-7-a-lost-disk-at-a-change-of-epoch.md) A node that lost its disk just after a change of epoch signed a slot twice
- [order-8](order-8-a-pledge-after-a-restart.md) One liar and one restart of an honest node stopped the network for good
- [order-9](order-9-a-restart-backs-junk.md) A node that restarted backed junk, and gave the liars their room again
- [order-10](order-10-a-withheld-bottom.md) A chain whose lowest event came last was admitted beyond its creator's room
- [move-1](move-1-the-last-blocks-on-one-disk.md) Version 1's last blocks could be lost with one disk
- [order-11](order-11-a-side-branch-starves-a-node.md) One liar's side branch keeps a node off its peers' tips. Mended
- [order-12](order-12-a-hoard-behind-a-thin-uplink.md) Behind thin uplinks a hoard stopped the rounds for minutes
- [order-13](order-13-a-forker-finds-no-forwardee.md) A node that had forked could not hand on its members' actions
- [order-14](order-14-a-busy-node-is-taken-for-costly.md) Under an overload at one node, its peers took it for a liar
- [order-15](order-15-well-signed-junk.md) At the peak, one liar's well signed junk made the median wait nine times as long
- [order-16](order-16-a-stale-node-and-its-debtors.md) A node that had fallen behind would not build on its honest peers
- [order-17](order-17-left-out-for-good.md) An honest node that was passed over for a second was left out for good
- [order-18](order-18-a-forgery-too-long-for-its-evidence.md) One liar, with one item, halted every honest node for good
- [promises-1](promises-1-old-posts-lost.md) Disks that were replaced as soon as a node said `serving` lost old posts, and the next erasure stopped the network
- [promises-5](promises-5-answers-from-the-past.md) Emptied nodes said `serving`, and answered from the past
- [promises-7](promises-7-far-archive.md) With an archive 30 ms away, no action of the last hours was found by its number
- [promises-8](promises-8-neither-receipt-nor-proof.md) While no archive answered, a resubmitted action got neither its receipt nor a proof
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
- [move-2](move-2-new-clients-on-old-nodes.md) The new command could not pay rents, requests or some runs before the move
- [rescue-26](rescue-26-a-late-disk-lists-too-little.md) A late disk that lost power lists too little of what a rescue gave up
- [storage-1](storage-1-skipped-blocks.md) Disks that were replaced one at a time lost every block that no archive had
- [storage-2](storage-2-attested-but-left-out.md) After a vote to release, an archive attested to up to 63 later blocks that it had left out
- [storage-3](storage-3-a-vote-ends-the-care-of-history.md) After a vote to release, one failed request made an archive give up all earlier history
- [storage-4](storage-4-a-volume-with-a-lost-page.md) After a vote to release, later posts of that volume could not be read, and erasing one stopped the archive
- [storage-5](storage-5-receipts-after-a-gap.md) After a vote to release, receipts that the archive held were not found
- [storage-6](storage-6-planted-blocks.md) A founder could plant blocks in the copy of `founded/` that a newcomer starts from
- [storage-7](storage-7-a-flipped-bit-in-a-founding-copy.md) One flipped bit in a copy of `founded/` stopped the network when somebody read that post
- [storage-9](storage-9-unreleased-in-an-archive.md) A node did not ask an archive for a block that was not released
- [storage-10](storage-10-a-full-archive.md) An archive that could not write filled its heap
- [storage-11](storage-11-an-endless-archive.md) One lying archive took all of a node's threads for archives
- [storage-12](storage-12-long-block.md) One lying node could make a block that no node could read from an archive
- [storage-13](storage-13-a-lost-text.md) A post whose text no node held stopped every archive, and could not be erased
- [storage-14](storage-14-founders-have-left.md) A node on an empty disk never came back once too few founders were left
- [storage-15](storage-15-audit-of-false-lines.md) `commons audit` passed an archive whose lines were false
- [storage-16](storage-16-audit-after-coming-back.md) `commons audit` failed an honest node that had just come back
- [storage-17](storage-17-audit-after-a-vote.md) `commons audit` failed every honest archive that came after a vote to release
- [storage-18](storage-18-damaged-lines.md) One damaged volume of lines took all later statements off an archive
- [storage-20](storage-20-lost-snapshot.md) A node waited for ever for a snapshot that its peers had lost
- [storage-21](storage-21-erased-texts-stay.md) An erased text stayed in evidence, in the founding state, and in folders that were set aside
- [storage-22](storage-22-unread-progress.md) One failed read of `progress` sent an archive back to the genesis
- [storage-23](storage-23-statements-after-a-gap.md) After a vote to release, most members got no statement of the next period
- [thin-1](thin-1-a-long-page-holds-up-a-connection.md) On a thin uplink, a long page of posts held up all other answers on its connection
- [780](780-three-hundred-real-nodes-again.md) Three hundred real nodes again
- [880](880-three-hundred-real-nodes-after-quick-returns.md) Three hundred real nodes, after the work on returns
- [881](881-the-promises-on-the-last-code.md) The promises on the last code
- [885](885-four-nodes-beside-older-versions-and-hiero.md) Four nodes, beside older versions and Hiero
- [886](886-one-node-of-300-on-a-starved-host.md) One node of 300, on a starved host
- [882](882-twenty-thousand-fresh-seeds.md) Twenty thousand fresh seeds, of which fourteen failed
- [781](781-collectors-of-shares.md) Collectors of shares
- [782](782-hedging-in-turn.md) Hedging in turn
- [783](783-arrears-for-a-stopped-network.md) Arrears for the months in which version 1 stood still
- [860](860-the-mirror.md) The mirror
- [861](861-whom-the-mirror-calls.md) Whom the mirror calls
- [862](862-sealed-references-and-plain-names.md) Sealed references, and plain names
- [904](904-a-sealed-reference-paid-twice.md) A sealed reference could pay twice
- [905](905-testing-the-mirror-and-sealed-references.md) Testing the mirror and sealed references

## Bugs of version 2

- [920](920-a-verdict-for-every-known-bug.md) A verdict for every known bug
- [921](921-what-the-fixes-cost.md) What the fixes cost at the peak
- [model](model-1-what-people-owe-each-other.md) A plain model of what people owe each other
- [archive-1](bug-archive-1-a-young-archives-genesis.md) A flipped bit in a young archive's genesis kept it from starting
- [attack1-2](bug-attack1-2-a-cut-manifest-dropped-a-table.md) Cutting a damaged manifest dropped a table unnoticed
- [attack2-1](bug-attack2-1-a-join-stopped-half-way.md) A failed hand-over kept a new member from her account
- [attack2-2](bug-attack2-2-a-second-webhook-got-nothing.md) Of two webhooks that differed only in their user, the second got nothing
- [attack3-1](bug-attack3-1-paused-during-the-vote-on-its-keys.md) A node that was paused during the vote on its new keys stayed out
- [attack3-2](bug-attack3-2-a-copy-took-the-old-key.md) A copy of a node took the old key, and an honest seat was convicted
- [attack4-1](bug-attack4-1-retired-numbers-came-back.md) Retired account numbers came back, and halted the network
- [Four leads on the fixes of k-28, k-75 and k-81](bug-attack4-leads-removals-and-keys.md)
- [attack5-1](bug-attack5-1-a-silent-spares-keys.md) A repaired machine took the old keys of a silent spare
- [attack5-2](bug-attack5-2-a-copy-from-a-backup-signed.md) A copy from a backup signed beside its original
- [attack7-2](bug-attack7-2-a-lost-withdrawal.md) A lost withdrawal hit a proposal that was made after the rescue
- [attack7-3](bug-attack7-3-a-retired-number-as-an-officer.md) A retired number became an officer, and the treasury's credits were stuck
- [clients2-1](bug-clients2-1-a-killed-rotation.md) A killed `key rotate` could not be finished
- [clients2-2](bug-clients2-2-a-feed-skips-after-a-rescue.md) The TypeScript feed skipped entries after a rescue
- [clients2-3 and k-12](bug-clients2-3-a-refusal-was-taken-for-proof.md) A change of keys lost closed spaces and sealed references
- [clients2-4](bug-clients2-4-the-seventeenth-key.md) An account's seventeenth key lost its sealed references
- [clients2-5](bug-clients2-5-a-new-mirror-lacks-closed-accounts.md) A new mirror lacked closed accounts
- [clients2-6](bug-clients2-6-a-closed-spaces-feed-hung.md) The TypeScript feed of a closed space hung
- [clients2-7](bug-clients2-7-a-rescue-wiped-a-former-member.md) A rescue wiped a former member from the mirror
- [clients2-9 and clients2-10](bug-clients2-9-a-recovery-silenced-a-closed-space.md) A member's recovery silenced a closed space
- [clients3-1](bug-clients3-1-a-namesake-without-details.md) A new namesake without details got the first one's link
- [clients3-2](bug-clients3-2-summaries-became-members.md) A register's summary rows still became members
- [clients3-3](bug-clients3-3-a-hidden-column-of-accounts.md) A hidden column of accounts was paid in place of the visible one
- [clients3-4](bug-clients3-4-a-text-with-a-format.md) A text's format was ignored
- [clients3-5](bug-clients3-5-a-sorted-list-lost-names.md) A list that was sorted with its heading still lost names
- [clients3-6](bug-clients3-6-another-columns-format.md) The command gave a cell another column's format
- [clients4-1 and 2](bug-clients4-1-and-2-the-page-paid-a-rent-twice.md) In the next month, the page paid twice
- [clients4-3 and 4](bug-clients4-3-and-4-a-liar-held-a-mirror-back.md) One liar held a mirror back for good
- [clients4-5](bug-clients4-5-a-reader-read-private-posts.md) An account's reader could read its posts in private spaces
- [clients5-3, 4 and 7](bug-clients5-3-and-4-gaps-in-the-second-folders-guard.md) A second folder still paid a part, an unread reference or a link again
- [clients5-5](bug-clients5-5-a-leaving-key-heard-of-payments.md) A key that was being removed still got pushes about payments
- [clients5-6](bug-clients5-6-ended-bylaws-refund-too-much.md) Ended bylaws gave back too much memory, which halted every node
- [clients6-1](bug-clients6-1-a-column-called-credits.md) A column called Credits was paid in place of the balance
- [clients6-2](bug-clients6-2-a-placeholder-for-a-value.md) A formula's placeholder was read as its value
- [clients6-3](bug-clients6-3-a-treasury-and-an-invoice-to-anybody.md) A treasury was told that an open invoice is not open
- [clients6-4](bug-clients6-4-a-liar-that-refuses-every-pass.md) One liar made the Java client ask it until memory ran out
- [clients6-5](bug-clients6-5-a-trusted-reader-on-a-slow-link.md) A mirror on a slow link never caught up, and blamed its key
- [clients6-6](bug-clients6-6-a-record-paid-twice.md) The page paid for one record twice, with no warning
- [clients-1](bug-clients-1-the-feed-stopped-at-a-bounce.md) The TypeScript feed stopped for good at a bounced rent
- [clients-2](bug-clients-2-a-true-statement-was-rejected.md) `commons verify` rejected the TypeScript library's true statement
- [clients-3](bug-clients-3-a-request-was-paid-twice.md) A request was paid twice, by the command's own advice
- [clients-4](bug-clients-4-sealed-for-the-invitation.md) A new member could not read what was paid to her before she joined
- [clients-5](bug-clients-5-namesakes-swapped-links.md) Namesakes in a register got each other's links
- [clients-6](bug-clients-6-an-export-lacked-a-paid-record.md) An export left out a record that was put with a payment
- [clients-7](bug-clients-7-a-poll-was-opened-twice.md) A repeated `poll open` opened a second poll
- [clients-9](bug-clients-9-a-run-never-ended.md) A pay run sent a refused batch without end
- [clients-10](bug-clients-10-three-sheets-misread.md) A time, a formula and a title were misread in silence
- [clients-11](bug-clients-11-hidden-files-of-macos.md) A folder that was copied on macOS could not be listed
- [Leads about the TypeScript outbox, pushes and registers](bug-clients-leads-a-full-disk-and-pushes.md)
- [Leads about the command, registers and webhooks](bug-clients-leads-late-repeats-and-links.md)
- [core2-1](bug-core2-1-late-ballots-after-an-outage.md) After an outage, a ballot that was signed after the close was counted
- [core2-2](bug-core2-2-receipts-forgotten-early.md) Receipts were forgotten early when snapshots were frequent
- [core3-1](bug-core3-1-quota-stayed-spent-while-idle.md) On a quiet network, a spent quota never came back
- [core3-2](bug-core3-2-a-board-voided-an-election.md) A board could void an election that it was losing
- [core3-3](bug-core3-3-full-memory-stopped-payments.md) A co-op's full memory stopped a member's payments
- [core3-4](bug-core3-4-restarts-in-turn-lose-texts.md) Nodes that restarted in turn lost the texts of posts with receipts
- [core4-1](bug-core4-1-late-ballots-in-slow-rounds.md) While rounds were slow, late ballots were counted
- [core4-2 and core4-3](bug-core4-2-a-spare-approval-stayed.md) What bylaws left behind
- [core5-1 and core5-2](bug-core5-1-and-2-a-run-paid-a-retired-number.md) A run paid a retired number
- [core5-3](bug-core5-3-evidence-replaced-a-key.md) `roster export-evidence` replaced any file, even a key
- [core6-1](bug-core6-1-a-checked-payment-missed-its-invoice.md) A treasury's checked payment missed its invoice
- [core6-2](bug-core6-2-an-approval-outlived-its-debt.md) An officer's approval outlived its debt
- [disasters-1](bug-disasters-1-a-copy-replaced-the-only-history.md) A rescue's advice replaced the only copy of old history
- [door-1](bug-door-1-a-killed-mirror-lost-warnings.md) A killed mirror lost the warning that keys had changed
- [door-2](bug-door-2-a-removed-key-kept-hearing.md) A key that had left an account still got its pushes
- [fulldisk-1](bug-fulldisk-1-full-disks-on-every-node.md) Full disks on every node lost all receipts
- [The door did not notice that a client had hung up](bug-hang-up-unnoticed.md)
- [history-2](bug-history-2-ready-without-shards.md) A running node without its shards stayed ready
- [k-1](bug-k-1-every-operator-gives-too-low-an-epoch.md) A rescue in which every operator gives too low an epoch
- [k-2, k-7, k-4 and k-60](bug-k-2-beyond-a-third.md) Losses once over a third of the disks are gone
- [k-3](bug-k-3-a-signed-restart-is-final.md) A restart that was signed and dropped can be revived
- [k-5](bug-k-5-months-of-rent-lapsed.md) Months of rent lapsed for want of room
- [k-8](bug-k-8-a-text-counted-as-erased-while-a-seat-was-away.md) A text counted as erased while a seat that might hold it was away
- [k-9](bug-k-9-a-late-disks-list-is-incomplete.md) After a loss of power, a late disk's list of lost actions is incomplete
- [k-10](bug-k-10-lines-behind-a-gap.md) Lines behind a gap could not be imported
- [k-11, k-10, k-55, k-57 and k-61](bug-k-11-what-a-rescue-and-the-move-still-leave.md) What a rescue and the move still leave to people
- [k-14](bug-k-14-an-unreadable-part-with-a-lost-stripe.md) An unreadable part with a lost stripe was never mended
- [k-15](bug-k-15-out-replaced-any-file.md) `--out` and `--receipt` replaced any file
- [k-16](bug-k-16-abandoned-blocks-of-version-1.md) A liar could show a receipt of an epoch that a rescue under version 1 had abandoned
- [k-17 and k-18](bug-k-17-a-forgotten-request.md) A request that the ledger did not remember was paid again
- [k-19](bug-k-19-a-liar-hides-the-move.md) A liar who hid the move from version 1 could have a request paid twice
- [k-20](bug-k-20-rent-under-another-name.md) Rent under another name
- [k-23](bug-k-23-a-second-folder-paid-again.md) An equal transfer from a second folder was paid again
- [k-25](bug-k-25-old-evidence-accuses-an-honest-node.md) Version 1's evidence could accuse an honest node
- [k-26](bug-k-26-block-time-stays-ahead.md) After clocks ran ahead, block time stays there
- [k-27](bug-k-27-a-mirrors-first-balance-after-a-rescue.md) A rescue during a mirror's first load gave a wrong balance
- [k-28](bug-k-28-a-removal-lifts-a-ban.md) A removal could lift a ban that had just been made
- [k-29](bug-k-29-a-ballot-changed-with-the-keys.md) A voter can change a ballot by changing keys
- [k-31](bug-k-31-a-feed-left-entries-out.md) A node could leave entries out of an account's feed in TypeScript
- [k-32](bug-k-32-forecasts-before-the-move.md) Before the move, a change of keys was forecast to keep the rent that it ended
- [k-35](bug-k-35-an-audit-failed-a-sound-page.md) An audit could fail a sound page that was being written
- [k-38](bug-k-38-accounts-that-became-dates.md) Excel made dates of the accounts 1 to 12 in our exports
- [k-41](bug-k-41-rounds-with-no-seat-to-spare.md) At 300 real nodes, the p99 was 7.3 s under crashes
- [k-42](bug-k-42-retries-keep-starved-nodes-down.md) Retries kept starved nodes down long after the load had fallen
- [k-44 and k-46](bug-k-44-seeds-whose-history-stood-still.md) Seeds in which motions failed, or a node did not keep up
- [k-44 and k-45](bug-k-45-repairs-that-waited.md) Repairs and editions that waited, and motions that waited for them
- [k-48](bug-k-48-full-allowances-of-forks.md) 99 forkers with full allowances stop receipts for about 40 s
- [k-50](bug-k-50-liars-raise-their-own-quota.md) On thin links, liars raised their own quota of pulls
- [k-52](bug-k-52-a-closed-space-without-its-key-notes.md) A closed space took no more posts once its key notes were gone
- [k-53](bug-k-53-a-receipt-for-each-copy.md) Goodput falls in an overload
- [k-54](bug-k-54-a-ledger-that-gained-nothing.md) A node that returned into an overload stayed behind
- [k-56](bug-k-56-a-slow-peer-holds-up-the-move.md) One slow peer could hold up a node's move for hours
- [k-57](bug-k-57-nobody-saved-the-last-block.md) If no node had saved version 1's last block, the move needed a rescue
- [k-58](bug-k-58-a-rescue-can-be-held-up.md) A rescue can be held up
- [k-59](bug-k-59-one-bad-checksum.md) One bad checksum made a node distrust its whole disk
- [k-63](bug-k-63-a-storm-of-handshakes.md) A stall starts a storm of TLS handshakes that lasts as long as the load
- [k-64](bug-k-64-what-liars-can-make-a-node-hold.md) Among 300 nodes, liars could fill a node's heap
- [k-66](bug-k-66-too-few-links.md) A node with too few links waits
- [k-68, k-94, and a slow start](bug-k-68-slow-pages-slow-starts-and-texts-that-stay.md)
- [k-69](bug-k-69-an-archives-first-address.md) A node read an archive only at its name's first address
- [k-70](bug-k-70-slow-leaks.md) Slow leaks
- [k-71](bug-k-71-a-third-could-spend.md) A third of the nodes could spend from any account
- [k-72 and others](bug-k-71-thefts-and-leaks-that-stay.md) Thefts, leaks and floods that stay
- [k-73 and k-76](bug-k-73-stewards-and-thieves.md) What a steward or a thief can take
- [k-74, k-75 and k-101](bug-k-74-what-an-old-board-keeps.md) What an old board keeps
- [k-76](bug-k-76-a-delay-ran-on-in-a-stall.md) A delay ran on in a stall
- [k-79](bug-k-79-a-removed-device-in-a-large-space.md) A removed device read on in a large closed space
- [k-81](bug-k-81-a-leaving-key-read-on.md) A stolen key read on until its removal was due
- [k-82](bug-k-82-an-overheard-pass.md) Whoever overheard a pass could read with it for an hour
- [k-83](bug-k-83-actions-carried-for-nothing.md) A member had each node carry 5 MiB an hour for nothing
- [k-84, k-85 and k-88 to k-90](bug-k-84-floods-that-stay.md) Floods that stay
- [k-85](bug-k-85-a-flood-pushed-peers-out.md) A flood from hundreds of networks kept peers from linking
- [k-86, k-83, k-92 and k-95](bug-k-86-crowded-blocks-and-small-leaks.md) Crowded blocks, small leaks and nuisances
- [k-86](bug-k-86-pay-runs-crowded-out.md) A dozen co-ops kept all others' pay runs out of every block
- [k-87 and k-91](bug-k-87-long-json-and-key-updates.md) Long JSON and TLS key updates held the clients' thread
- [k-88](bug-k-88-pages-fetched-for-junk.md) Nodes fetched pages for actions that take no position
- [k-89](bug-k-89-a-liar-used-up-relaying.md) One liar could use up a node's share for relaying
- [k-90](bug-k-90-a-forgery-charged-its-batch.md) Honest connections paid for the time that another's forgery took
- [k-92](bug-k-92-small-leaks.md) Small leaks
- [k-93](bug-k-93-a-forger-learns-used-numbers.md) A forger learns which numbers an account has used
- [k-94](bug-k-94-erased-texts-that-stay.md) Erased texts that stay
- [k-95 and k-30](bug-k-95-sealing-and-bounces.md) Sealing and bounces
- [k-96](bug-k-96-a-lost-proof-of-a-fork.md) The proof of a fork was lost if all who held it restarted
- [k-103](bug-k-103-a-hoard-signs-for-a-probe.md) The simulator's hoards forged a probe's action
- [k-106](bug-k-106-a-stale-pid-and-old-rescue-papers.md) A stale `pid` file, and version 1's rescue papers
- [k-106](bug-k-106-an-unused-roll-and-a-position-beyond-the-order.md) An unused roll, and a position beyond the order
- [model-1 to 3](bug-model-1-to-3-rents-without-room-and-after-an-upgrade.md) Rents without room, and after an upgrade
- [model-4 and 6](bug-model-4-and-6-parts-and-held-arrears.md) Parts and held arrears
- [model-5](bug-model-5-no-sealed-payment-after-a-forgiven-rent.md) No sealed payment went to a landlord whose rent was forgiven and had ended
- [model-7](bug-model-7-a-bare-row-reached-an-invoice.md) A row without a reference reached an invoice
- [model-8](bug-model-8-an-inherited-refund.md) An invoice from version 2 inherited an old refund
- [operate2-1](bug-operate2-1-lost-actions-hit-other-things.md) After a rescue, resent actions erased another post, voted in another poll and paid another member
- [operate2-2 and clients2-8](bug-operate2-2-a-folder-keeps-a-given-up-account.md) After a rescue, `commons pay dana` paid a stranger
- [operate2-3](bug-operate2-3-a-half-paid-run-at-the-move.md) A treasury's half-paid run could not cross the move from version 1
- [operate3-1](bug-operate3-1-a-failed-repair-wrote-zeros.md) A failed repair wrote zeros over a sound shard
- [operate3-2](bug-operate3-2-a-bad-sector.md) A bad sector kept a node out for good
- [What was left of operate3-2](bug-operate3-2b-a-sector-goes-bad-under-a-running-node.md) A sector that goes bad under a running node
- [operate3-3](bug-operate3-3-a-restart-before-the-vote-on-new-keys.md) A node that restarted before the vote on its new keys stayed out
- [operate4-1](bug-operate4-1-a-full-disk-of-shards-kept-erased-texts.md) A full disk of shards kept erased texts
- [operate4-2](bug-operate4-2-new-keys-and-a-lost-ledger.md) A node that lost its ledger before the vote on its new keys stayed out
- [operate4-4](bug-operate4-4-audit-and-prune-after-a-torn-write.md) `audit` and `prune` called a torn ledger corrupt
- [operate4-5](bug-operate4-5-a-change-of-keys-stalls-the-network.md) A change of keys with one node down stopped the network for a minute
- [operate5-1](bug-operate5-1-a-second-outage-lost-texts.md) A second outage lost the texts of posts with receipts
- [operate5-2 and 3](bug-operate5-2-and-3-a-runs-rows-without-receipts.md) Rows of a resumed run had no position or receipt
- [operate5-4](bug-operate5-4-audit-after-a-lost-text.md) `audit` failed a sound folder after a text was given up
- [operate6-1](bug-operate6-1-a-backup-of-an-earlier-edition.md) A backup of the shards did not bring back a period that was coded again since
- [operate-1](bug-operate-1-prune-before-the-move.md) `prune` locked a node of version 1 out of its network
- [operate-2](bug-operate-2-an-unpaid-rent-called-paid.md) In the month of the move, an unpaid rent was called paid
- [operate-3](bug-operate-3-no-new-node-key.md) `coop init --new-node-key` made no key
- [order-1](bug-order-1-one-poll-halts-all.md) One message from one seat halted every honest node
- [Leads of order-1](bug-order-leads-relayed-questions-and-carried-proofs.md) Liars could use up an honest relay's ration, and fill events with proofs
- [outside-1](bug-outside-1-a-formatted-invoice-number.md) A formatted invoice number paid an invoice twice
- [outside-2](bug-outside-2-a-hidden-worksheet.md) A hidden worksheet was paid in place of the visible one
- [outside-3](bug-outside-3-a-pay-run-blocked-a-webhook.md) One pay run blocked a webhook
- [outside-4](bug-outside-4-a-new-address-lost-events.md) A new webhook address lost the waiting events
- [outside-5](bug-outside-5-postgres-as-people-run-it.md) Two common PostgreSQL set-ups failed
- [outside-6](bug-outside-6-retry-after-was-ignored.md) `Retry-After` was ignored
- [outside-7](bug-outside-7-a-webhooks-password.md) A webhook's password was stored, and not sent
- [outside-8](bug-outside-8-ofx-in-half-hour-zones.md) OFX times were read wrongly in half-hour zones
- [outside-9](bug-outside-9-escapes-and-dates.md) The command misread escapes and some dates
- [page-1](bug-page-1-a-request-named-like-an-invoice.md) A request that was named like an invoice was paid from two devices
- [page-2](bug-page-2-an-invoice-ignored-an-equal-payment.md) Paying an invoice ignored an equal payment
- [page-3](bug-page-3-one-invoices-amount-in-anothers-field.md) One invoice's typed amount appeared in another's field
- [page-4](bug-page-4-four-small-faults.md) The page offered what could not be done, and lost a refused post
- [promises-2](bug-promises-2-a-distant-node-is-needed.md) One slow node and one crash stopped receipts for minutes
- [After two rescues, a stranger's account passed for an old one](bug-rescue-links-after-two-rescues.md)
- [A rescue's lock kept erased texts until a fast clock's date](bug-rescue-lock-of-a-plan-from-the-future.md)
- [review-1](bug-review-1-a-decoy-starves-pulls.md) One liar's decoy stopped all blocks
- [rules-1](bug-rules-1-the-last-account-leaves.md) Every node halted after a co-op's last account had left
- [rules-2 and rules-8](bug-rules-2-and-8-a-settled-month-came-back.md) A settled month of rent was owed again
- [rules-3](bug-rules-3-a-month-paid-again-after-its-mandate.md) A collected month was paid again once its mandate had ended
- [rules-4 and rules-5](bug-rules-4-and-5-invoices-forgotten-by-chance.md) Invoices and refunds were forgotten by chance
- [rules-6 and k-22](bug-rules-6-a-due-month-skipped-as-paid.md) A run called a row paid that was still owed
- [rules-7](bug-rules-7-arrears-under-a-long-name.md) Arrears under a long name could not be paid
- [rules-9](bug-rules-9-a-frozen-accounts-halt.md) A frozen account's first halt was refused
- [rules-10](bug-rules-10-a-treasurys-key-named-a-reader.md) A treasury's own key named a reader
- [Two leads about `commons claim pay`](bug-rules-leads-claim-pay.md)
- [Leads from the test of the ledger's rules](bug-rules-leads-closed-accounts.md)
- [Seed 9200490](bug-seed-9200490-shards-came-too-late.md) On thin links, repairs of history threw away what they had fetched
- [Seed 10100180](bug-seed-10100180-a-flood-that-outlasted-its-window.md) An emptied node lacked its shards two minutes after all had healed
- [Seed 10101983](bug-seed-10101983-a-liar-that-tripped.md) A simulated liar failed on an empty item
- [shards-1 and history-1](bug-shards-1-a-newcomer-claimed-what-it-never-fetched.md) A newcomer claimed shards that it never fetched
- [shards-2](bug-shards-2-what-waits-for-the-scrub.md) What waits for the scrub
- [Version 1's spellings of a rent](bug-spellings-rents-of-version-1.md)
- [storage-1](bug-storage-1-a-hung-disk-said-serving.md) A node whose disk hung said that it served
- [What was left of storage-1](bug-storage-1b-a-ledger-that-hangs-alone.md) A ledger that hangs alone
- [storage-2](bug-storage-2-snapshots-out-of-step.md) After a change of `snapshot-blocks`, no two nodes offered one snapshot
- [storage-3](bug-storage-3-damaged-lines-were-never-mended.md) Damaged statement lines were logged, and never mended
- [storage-4](bug-storage-4-a-full-disk-cost-the-ledger.md) A full disk cost a node its ledger
- [storage-5](bug-storage-5-zeros-in-the-manifest.md) Zeros at the end of RocksDB's manifest passed for damage
- [storage-6](bug-storage-6-a-hole-in-the-log.md) RocksDB went on after a hole in its log
- [storage-7](bug-storage-7-a-manifest-that-was-cut-short.md) A manifest that was cut short dropped a table unnoticed
- [storage-8](bug-storage-8-a-failed-sync-was-read-back.md) What a sync had failed to write was read back
- [tests-1](bug-tests-1-a-first-read-missed-a-tests-limit.md) A first read from an archive missed a test's limit
- [tests-2](bug-tests-2-a-failure-without-its-cause.md) `Version1NetworksTest` failed once, and its cause was not printed
- [tests-2](bug-tests-2-two-that-failed-on-a-busy-machine.md) Two tests failed on a busy machine
- [tests-3](bug-tests-3-a-resent-action-was-called-used.md) An action that was sent again got "already used" in place of its receipt
- [Three observations that had no explanation](bug-three-old-observations.md)
- [upgrade-1](bug-upgrade-1-a-slow-clock-blocks-the-outbox.md) In a private network, a device whose clock was an hour behind could never settle an expired action
- [user-1](bug-user-1-a-first-rent-paid-ahead.md) A first rent that was paid ahead was collected again
- [user-2](bug-user-2-a-total-became-a-member.md) A register's total became a member, and was paid
- [A definite answer](v4-a-definite-answer.md) A deadline that needs no clock, and the proof that an action has expired
- [A port for any language](v4-a-port-for-any-language.md) Idempotency keys at the mirror, and one sync for thousands of payments
- [Trying the port and deadlines](v4-trying-the-port-and-deadlines.md) A store that has lost keys, and a stall that a new client took for the present
- [Trying it as a user](v4-trying-as-a-user.md) Readers, shares, a flooded page, a list without a reason, and a rekeying in a stall
- [bug](bug-v4-a-lost-key-in-flight.md) After the loss of `port.db`, a key was paid twice or called unpaid
- [What waits comes first](v4-what-waits-comes-first.md) One card for all that needs a member's answer, which strangers cannot flood
- [JSON from the command](v4-json-from-the-command.md) Each result is told as words and as fields
