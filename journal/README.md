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

## Signatures

- [007](007-vouching.md) Signatures are checked by a third of the nodes, plus one
- [010](010-one-signature-rule.md) One signature rule, at the speed of the fastest library
- [092](092-who-checks-which-signature.md) Who checks which signature
- [351](351-spot-checks.md) Spot checks of what is taken on trust

## Admission, forwarding and overload

- [006](006-handing-on-against-relaying.md) A busy node hands actions on
- [095](095-overload-and-the-retry-storm.md) Overload: refuse early, and at random
- [145](145-each-action-once.md) Each action enters the graph once
- [221](221-what-a-client-can-make-a-node-hash.md) What a client can make a node hash, and which actions are braked
- [223](223-the-copies-that-were-left.md) The copies that were left
- [330](330-one-fair-queue-for-everything.md) One fair queue for everything at the door
- [331](331-a-window-for-overload.md) Overload: a deep, fair queue behind a window
- [332](332-credit-that-events-earn.md) Forwarding on credit that events earn
- [333](333-a-proxy-that-fell-behind.md) Shorter answers, and a proxy that fell behind
- [410](410-one-queue-out-of-three-hundred.md) One queue out of three hundred
- [411](411-checks-by-age-and-ring.md) Which signature is checked next
- [412](412-the-door-and-the-generator.md) What four real nodes were waiting for
- [413](413-twice-the-peak.md) Twice the peak, and a gentler pay run

## The ledger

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

## Disks and coming back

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

## Operating a network

- [460](460-the-last-slot-beside-the-key.md) The last signed slot, beside the key
- [461](461-a-version-in-the-roster.md) A version in the roster, raised by a proposal
- [462](462-a-rescue-is-a-change-of-epoch.md) A rescue is an ordinary change of epoch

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

## Members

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

## Other checks

- [110](110-a-checker-that-shares-nothing.md) A checker that shares nothing
- [121](121-fuzzing-with-three-rules.md) Fuzzing with three rules
- [152](152-each-mutant-names-its-test.md) Each planted bug names its test
- [350](350-mutants-that-do-not-rot.md) Mutants that do not rot
- [390](390-an-hour-of-attacks.md) An hour of attacks as a client, a member, a steward and an operator
- [391](391-an-attack-on-the-changes.md) An attack on the changes since `b8db2d5`
- [394](394-the-check-from-outside-after-the-rewrite.md) The check from outside, after the rewrite
- [480](480-seeds-that-aim-at-the-pacing.md) Seeds that aim at the pacing, and P8 from outside
