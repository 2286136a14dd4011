# The journal

The journal is history, and an entry uses the names of its day. [docs/](../docs) says what is true now.

- `decisions/` has one entry for each key decision, measurement or review: the problem, what was tried, the figures, and what
  was guessed wrong. This page indexes them. A higher number is later, and entries without a number belong to the version in their names.
- `bugs/` has one entry for each bug: how it showed, its cause, its fix and its test. It has [its own index](bugs/README.md).
- `pictures/` has the plots, their figures and the program that draws them.

The subjects:

- [Version 5](#version-5)
- [The order](#the-order)
- [Gossip and its pace](#gossip-and-its-pace)
- [Byzantine nodes](#byzantine-nodes)
- [Signatures and certificates](#signatures-and-certificates)
- [Admission, forwarding and overload](#admission-forwarding-and-overload)
- [The ledger and its state](#the-ledger-and-its-state)
- [Payments, debts and books](#payments-debts-and-books)
- [Keys, officers and polls](#keys-officers-and-polls)
- [Spaces and privacy](#spaces-and-privacy)
- [Restarts and catching up](#restarts-and-catching-up)
- [History and archives](#history-and-archives)
- [Rescues and upgrades](#rescues-and-upgrades)
- [Operating a network](#operating-a-network)
- [The client API, the libraries and the mirror](#the-client-api-the-libraries-and-the-mirror)
- [The members' page and the command](#the-members-page-and-the-command)
- [A node's processor and memory](#a-nodes-processor-and-memory)
- [Benchmarks and runs on many machines](#benchmarks-and-runs-on-many-machines)
- [The simulator](#the-simulator)
- [Reviews and checks of the promises](#reviews-and-checks-of-the-promises)
- [The code, CI and the manual](#the-code-ci-and-the-manual)

## Version 5

- [The port signs a key only if it is proved new](decisions/v5-a-key-is-signed-only-if-it-is-new.md)
- [A rule that throws refuses its action, and halts nothing](decisions/v5-a-rule-that-throws.md)
- [CI on a host that withholds processor time](decisions/v5-ci-on-a-throttled-host.md)
- [Version 5: named mends, and no frozen copy](decisions/v5-named-mends.md)
- [One budget of memory](decisions/v5-one-budget-of-memory.md)
- [One identity for a payment](decisions/v5-one-identity-for-a-payment.md)
- [Three searches and a record, at 76a84ced6](decisions/v5-three-searches-and-a-record.md)
- [What the fixes of version 5 cost](decisions/v5-what-the-fixes-cost.md)
- [Where the known bugs stand](decisions/v5-where-the-known-bugs-stand.md)
- [A node that starts again](decisions/v5-a-node-that-starts-again.md)
- [Shared hosts in the simulator](decisions/v5-shared-hosts.md)
- [The collector stays, again](decisions/v5-the-collector-stays-again.md)
- [The ordering path, for a starved thread](decisions/v5-the-ordering-path.md)
- [Voting only](decisions/v5-voting-only.md)
- [What is left of a node's cost](decisions/v5-what-is-left-of-a-nodes-cost.md)
- [What liars cost](decisions/v5-what-liars-cost.md)
- [Where the time goes, with a third down](decisions/v5-where-the-time-goes.md)
- [Who is needed](decisions/v5-who-is-needed.md)

## The order

- [001](decisions/001-resume-from-a-round-number.md) Resume from a round number alone
- [002](decisions/002-rows-of-bits-for-the-order.md) Rows of bits, and skipping parents
- [003](decisions/003-a-memo-that-cannot-change-an-answer.md) A memo that cannot change an answer
- [004](decisions/004-testing-the-order-by-twins-and-mutants.md) Testing the order by twins and mutants
- [005](decisions/005-wide-pushed-events.md) Wide, pushed events, ordered by any judge
- [148](decisions/148-eight-rounds-deep.md) Eight rounds deep, and no waiting for the floor
- [195](decisions/195-the-rule-apart-from-its-tables.md) The rule apart from its tables
- [231](decisions/231-a-depth-that-changes-at-a-seam.md) A depth that changes at a seam
- [370](decisions/370-a-draw-for-open-elections.md) A draw for open elections
- [371](decisions/371-slowing-down-in-an-open-election.md) Slowing down in an open election
- [372](decisions/372-counting-votes-early.md) Counting votes early
- [610](decisions/610-one-step-and-one-judge-a-round.md) One step and one judge a round
- [A vote for all sources](decisions/v4-a-vote-for-all-sources.md): A round sooner while no seat is spare

## Gossip and its pace

- [008](decisions/008-jams.md) Jams that feed themselves
- [012](decisions/012-a-nodes-links-and-threads.md) A node's links and threads
- [093](decisions/093-the-replicas-thread.md) The replica's one thread
- [146](decisions/146-slack-instead-of-a-cliff.md) Slack instead of a cliff
- [220](decisions/220-the-replica-knows-each-links-key.md) The replica knows each link's key
- [241](decisions/241-when-a-third-turns-slow.md) When a third turns slow
- [242](decisions/242-rations-for-the-link-that-is-there.md) Rations for the link that is there
- [243](decisions/243-a-holder-that-does-not-hold.md) A holder that does not hold
- [380](decisions/380-one-mechanism-for-each-concern.md) One mechanism for each concern
- [381](decisions/381-a-beat-without-a-clock.md) A beat without a clock
- [402](decisions/402-near-peers-repair-a-lost-packet.md) Near peers repair a lost packet
- [404](decisions/404-three-hundred-real-nodes-again.md) Three hundred real nodes again
- [611](decisions/611-the-beat-of-one-step-rounds.md) The beat of one-step rounds
- [622](decisions/622-lean-events.md) Lean events
- [722](decisions/722-a-round-as-long-as-its-jitter.md) A round as long as its jitter
- [723](decisions/723-a-push-overflowed-the-uplink.md) A push overflowed the uplink
- [730](decisions/730-bounded-work-for-a-node-that-is-behind.md) Bounded work for a node that is behind
- [732](decisions/732-what-the-replicas-thread-spends.md) What the replica's thread spends
- [733](decisions/733-pulls-in-vain.md) Pulls in vain
- [820](decisions/820-applying-before-the-decision.md) Applying before the decision
- [821](decisions/821-tickets-that-arrive-in-time.md) Tickets that arrive in time
- [822](decisions/822-one-wish-for-each-seat.md) One wish for each seat
- [823](decisions/823-long-rounds-fed-themselves.md) Long rounds fed themselves
- [831](decisions/831-a-link-that-is-too-thin-for-the-events.md) A link that is too thin for the events
- [A node that had dropped out, and is suddenly needed](decisions/v4-a-needed-node-comes-back.md): Nine seconds of a freeze were round trips and timers, and three are left
- [A starved node is needed](decisions/v4-a-starved-node-is-needed.md): The freeze of 8 s on one real process, and why its ledger was not stopped
- [Events that fit long rounds](decisions/v4-long-rounds.md): With 201 up, events were sized for rounds half as long as they were
- [What a round waits for](decisions/v4-what-a-round-waits-for.md): Starved nodes carry little and stragglers show no tickets. Sending payload ahead of its event gained nothing
- [Two defences hit the honest nodes that a round needed](decisions/v4-nobody-whom-a-round-needs.md): After a kill, stalled nodes were shunned and retries made creators seem wasteful
- [The cost of an event among 300 nodes](decisions/v4-the-cost-of-an-event.md): Cache misses among 300 parents, and what is left

## Byzantine nodes

- [080](decisions/080-creators-pay-for-their-events.md) Creators pay for their events
- [081](decisions/081-what-the-liars-found.md) One liar for the simulator and for real nodes, and what it found
- [082](decisions/082-why-liars-were-slow.md) Why liars were slow
- [130](decisions/130-attacks-found-by-reading.md) Attacks found by reading, and what held
- [149](decisions/149-a-parent-that-everyone-has-dropped.md) A parent that everyone has dropped
- [151](decisions/151-a-proof-that-outlives-its-epoch.md) A proof that outlives its epoch, and a status that can be counted on
- [160](decisions/160-name-only-what-came-in-turn.md) Name only what came in turn
- [200](decisions/200-a-vouch-belongs-to-a-key.md) A vouch belongs to a key, and not to a seat
- [222](decisions/222-overdue-slices-go-first.md) Overdue slices go first
- [230](decisions/230-two-ways-round-the-toll.md) Two ways round the toll
- [232](decisions/232-a-share-that-is-owed.md) A share that is owed
- [382](decisions/382-hoarded-chains-and-what-a-heuristic-is-worth.md) Hoarded chains, and what each heuristic is worth
- [383](decisions/383-what-twenty-thousand-seeds-found.md) What 20,000 seeds found, and a stall that is not mended
- [403](decisions/403-hashes-alone-and-three-heuristics-less.md) The hashes alone, and three heuristics less
- [620](decisions/620-one-allowance-against-hoards.md) One allowance against hoards
- [621](decisions/621-the-only-holder-and-erratic-pushes.md) The only holder, and erratic pushes
- [731](decisions/731-where-forks-and-hoards-lose-their-time.md) Where forks and hoards lose their time
- [830](decisions/830-what-real-liars-cost.md) What real liars cost
- [832](decisions/832-batches-that-are-only-looked-up.md) Batches that are only looked up

## Signatures and certificates

- [007](decisions/007-vouching.md) Signatures are checked by a third of the nodes, plus one
- [010](decisions/010-one-signature-rule.md) One signature rule, at the speed of the fastest library
- [092](decisions/092-who-checks-which-signature.md) Who checks which signature
- [351](decisions/351-spot-checks.md) Spot checks of what is taken on trust
- [630](decisions/630-signatures-in-batches.md) Signatures are checked in batches
- [631](decisions/631-shares-the-log-and-a-warm-start.md) Shares, the event log, and a warm start
- [741](decisions/741-links-that-survive-a-slow-peer.md) Links that survive a slow peer
- [742](decisions/742-fewer-and-cheaper-checks.md) Fewer and cheaper checks
- [743](decisions/743-keys-still-travel-whole.md) Keys still travel whole
- [781](decisions/781-collectors-of-shares.md) Collectors of shares
- [810](decisions/810-a-quicker-start.md) A quicker start
- [811](decisions/811-events-without-keys.md) Events without their keys
- [812](decisions/812-why-the-doors-checks-stay-dear.md) Why the door's checks stay dear
- [Countersigning](decisions/v4-countersigning.md): Certificates need only a majority of the ledgers
- [No early shares](decisions/v4-no-early-shares.md): A tenth of a second was not worth three attacks
- [Signatures near their limit](decisions/v4-signatures-near-their-limit.md): Two kinds of arithmetic and their proof, forgeries found by lane, lone events, and copies

## Admission, forwarding and overload

- [006](decisions/006-handing-on-against-relaying.md) A busy node hands actions on
- [095](decisions/095-overload-and-the-retry-storm.md) Overload: refuse early, and at random
- [145](decisions/145-each-action-once.md) Each action enters the graph once
- [221](decisions/221-what-a-client-can-make-a-node-hash.md) What a client can make a node hash, and which actions are braked
- [223](decisions/223-the-copies-that-were-left.md) The copies that were left
- [330](decisions/330-one-fair-queue-for-everything.md) One fair queue for everything at the door
- [331](decisions/331-a-window-for-overload.md) Overload: a deep, fair queue behind a window
- [332](decisions/332-credit-that-events-earn.md) Forwarding on credit that events earn
- [333](decisions/333-a-proxy-that-fell-behind.md) Shorter answers, and a proxy that fell behind
- [410](decisions/410-one-queue-out-of-three-hundred.md) One queue out of three hundred
- [411](decisions/411-checks-by-age-and-ring.md) Which signature is checked next
- [412](decisions/412-the-door-and-the-generator.md) What four real nodes were waiting for
- [413](decisions/413-twice-the-peak.md) Twice the peak, and a gentler pay run
- [503](decisions/503-a-window-that-opens-too-fast.md) A release window that opens too fast
- [540](decisions/540-the-pledges-stopped-honest-nodes.md) The pledges stopped honest nodes
- [541](decisions/541-copies-in-a-backlog.md) Copies in a backlog
- [542](decisions/542-nobody-waits-for-a-slow-node.md) Nobody waits for a slow node
- [543](decisions/543-a-slow-nodes-members.md) A slow node's members
- [544](decisions/544-turns-lost-twice.md) A creator lost its turns twice
- [545](decisions/545-what-was-run-after-the-collapse.md) What was run after the collapse was mended
- [721](decisions/721-a-release-rate-without-memory.md) A release rate without memory
- [782](decisions/782-hedging-in-turn.md) Hedging in turn
- [824](decisions/824-what-a-backlog-waits-for.md) What a backlog waits for
- [A slow entry node](decisions/v4-a-slow-entry-node.md): Who the slowest 1% are, the most that steering can gain, and controls that fed slow nodes
- [A window at the gateway](decisions/v4-a-window-at-the-gateway.md): Excess waits at the client, in turns between accounts, and only evidence causes a copy
- [What an overload spends](decisions/v4-rounds-in-an-overload.md): Nothing idles, rounds lengthen while actions queue, and a TypeScript gateway checks certificates on a thread

## The ledger and its state

- [020](decisions/020-used-numbers-as-ranges.md) At most once: used numbers as a bounded set of ranges
- [021](decisions/021-the-state-is-dense-arrays.md) The state is dense arrays, each with a tree and a trailing copy
- [022](decisions/022-checkpoints-and-replay.md) Blocks go to disk at once, the state at checkpoints
- [023](decisions/023-receipts-again.md) Finding a receipt again
- [024](decisions/024-membership-and-suspension.md) Membership by ordinary actions, suspension by recorded evidence
- [094](decisions/094-the-ledger-on-the-receipts-path.md) The ledger on the receipt's path: the store, hot accounts and proofs
- [120](decisions/120-a-pay-run-is-a-range-of-numbers.md) A pay run is a range of numbers
- [210](decisions/210-an-old-receipt-costs-one-page.md) An old receipt costs one page
- [310](decisions/310-keys-approvals-and-sanctions.md) New keys, approvals, sanctions, and one state for each position
- [312](decisions/312-many-payments-to-a-signature.md) Many payments to a signature
- [320](decisions/320-quotas-in-the-ledger.md) Quotas: one memory budget, and allowances by kind of action
- [321](decisions/321-used-numbers-in-pages.md) Used numbers move to pages
- [322](decisions/322-a-network-with-full-quotas.md) A network with every memory budget spent
- [641](decisions/641-the-state-once-off-the-heap.md) The state once, off the heap
- [642](decisions/642-salts-cards-and-the-conversion.md) Salts, cards, and the conversion of version 1's state
- [643](decisions/643-a-returning-node-fetches-what-changed.md) A returning node fetches what changed
- [701](decisions/701-applying-with-less-work.md) Applying with less work
- [702](decisions/702-a-larger-window-for-pay-runs.md) A larger window for pay runs
- [710](decisions/710-a-state-that-outgrows-memory.md) A state that outgrows memory
- [711](decisions/711-bulk-goes-straight-into-files.md) Bulk goes straight into files
- [712](decisions/712-ten-million-at-the-peak.md) Ten million at the peak
- [713](decisions/713-a-snapshot-or-the-blocks.md) A snapshot, or the blocks
- [800](decisions/800-replaying-a-minute.md) Replaying a minute
- [801](decisions/801-installing-a-snapshot.md) Installing a snapshot
- [802](decisions/802-a-snapshot-into-the-cells.md) A snapshot, written into the cells
- [Accounts are numbered in series](decisions/v4-numbers-in-series.md): No rescue gives an account's number out again, and the table stays dense
- [Polls and delays end by running time](decisions/v4-running-time.md): No name changes a rule
- [The ledger's costs: syncs off the writer, the frozen rules, the upgrade's pass](decisions/v4-the-ledgers-costs.md): A fetched block's certificate waits for the disk, and the writer goes on; the frozen rules; the upgrade's pass

## Payments, debts and books

- [555](decisions/555-what-has-a-name-happens-once.md) What has a name happens once, by the ledger's own rule
- [575](decisions/575-one-reader-for-sheets.md) One reader for sheets
- [576](decisions/576-names-stay-with-their-coop.md) Members' names stay with their co-op
- [650](decisions/650-a-tree-for-each-owner.md) A tree for each owner, and what stays in the record
- [651](decisions/651-the-ration-of-touches.md) Who may touch the trees
- [652](decisions/652-a-share-for-each-account.md) One quota for the state, and a share for each account
- [653](decisions/653-a-treasurys-invoice.md) A treasury pays one invoice
- [760](decisions/760-the-unit.md) A unit with decimals, and amounts as people write them
- [761](decisions/761-mutual-credit.md) Mutual credit
- [762](decisions/762-a-statement-with-its-proof.md) A saved statement and its proof
- [763](decisions/763-a-register-of-names.md) A register of names becomes invitations
- [770](decisions/770-claims.md) Claims: invoices, missed rents and refunds
- [771](decisions/771-moving-and-closing.md) Moving and closing an account
- [775](decisions/775-three-months-of-books.md) Three months of a housing co-op's and a bakery's books
- [783](decisions/783-arrears-for-a-stopped-network.md) Arrears for the months in which version 1 stood still
- [A rent is its landlord's repeating invoice](decisions/v4-a-rent-is-a-repeating-invoice.md)
- [Books for an accountant](decisions/v4-books-for-an-accountant.md): A treasury's readers, exact shares, sheets of invoices, and which debt a line paid
- [The Java library and the command ask what a payment is for](decisions/v4-clients-ask.md): A rent that was paid ahead was taken again: the library and the command offer debts, and guess nothing
- [A workbook's formulas are evaluated, and its formats are shown](decisions/v4-formulas-are-evaluated.md)
- [On a date, together, and held](decisions/v4-on-a-date-and-together.md): A schedule is a pay run that the ledger keeps, and anybody sends
- [One book of debts](decisions/v4-one-book-of-debts.md)

## Keys, officers and polls

- [470](decisions/470-one-vote-for-keys-guardians-and-officers.md) One kind of vote for keys, guardians and officers
- [556](decisions/556-what-outlives-a-phone.md) Mandates and offices belong to accounts
- [670](decisions/670-one-key-votes-for-a-trustee.md) One key votes for a trustee
- [671](decisions/671-an-invitation-lapses.md) An invitation lapses
- [850](decisions/850-polls.md) Polls, and the election of officers
- [852](decisions/852-an-assembly-and-a-race.md) An assembly of 300,000, and a race for one slot
- [900](decisions/900-cheating-at-polls-and-records.md) Cheating at polls, elections and records
- [Officers cannot choose their own voters](decisions/v4-officers-and-their-voters.md): Amendments are polls, ballots can be replaced, and voters can read
- [Three things that the page could not say, because the ledger could not](decisions/v4-one-approval-and-all-invitations.md)

## Spaces and privacy

- [471](decisions/471-names-and-invitations-stay-off-the-ledger.md) Names and invitations stay off the ledger
- [472](decisions/472-a-list-in-the-space.md) Bans and strangers' invitations are a list in the space
- [672](decisions/672-closed-spaces.md) Closed spaces
- [673](decisions/673-references-are-not-sealed-yet.md) Why references are not sealed yet
- [682](decisions/682-passes.md) An honest node shows an account only to those who may read it
- [851](decisions/851-records.md) Records in a space
- [862](decisions/862-sealed-references-and-plain-names.md) Sealed references, and plain names
- [A space's actions are chained in their receipts](decisions/v4-a-chain-for-each-space.md): So its feed can omit none
- [Cards that do not show payments, and a secret that only the state holds](decisions/v4-cards-and-a-secret.md)
- [A voter outside a private space reads their poll, and nothing beside it](decisions/v4-compartments.md)

## Restarts and catching up

- [009](decisions/009-one-way-back.md) A round number is all that a node needs to resume
- [011](decisions/011-an-event-log-that-tells-a-tear-from-corruption.md) An event log that tells a tear from corruption
- [060](decisions/060-snapshots-are-frozen-checkpoints.md) A snapshot is a frozen checkpoint, fetched in whole pieces
- [061](decisions/061-a-missing-page-never-changes.md) Posts fill in behind, and a block waits for the page that it changes
- [062](decisions/062-mending-is-starting-again.md) Mending is starting again
- [101](decisions/101-a-newcomer-says-so.md) A newcomer says that it is new
- [111](decisions/111-finding-peers-whose-keys-have-all-changed.md) Finding peers whose keys have all changed
- [112](decisions/112-what-a-node-may-say-after-coming-back.md) What a node may say after coming back
- [170](decisions/170-a-third-comes-back-at-once.md) A third of the nodes come back at once
- [212](decisions/212-clients-crowded-out-the-returning-node.md) Clients crowded out the node that would relieve them
- [240](decisions/240-a-start-reads-side-by-side.md) A start reads the accounts side by side
- [311](decisions/311-snapshot-chunks-and-staging.md) Snapshots in bounded chunks, beside a good state
- [420](decisions/420-every-answer-in-slices.md) Every answer in slices, and blocks one by one
- [421](decisions/421-voting-before-the-ledger-is-back.md) Voting before the ledger is back
- [422](decisions/422-relaying-for-a-node-that-lags.md) Relaying for a node that lags
- [423](decisions/423-starting-and-four-nodes.md) Starting quickly, and four nodes on one machine
- [460](decisions/460-the-last-slot-beside-the-key.md) The last signed slot, beside the key
- [751](decisions/751-one-lifecycle.md) one lifecycle
- [A quick start, and the full size](decisions/v4-a-quick-start.md): Voting before the state loads, caches, the full size as far as it fits, and why there is no image of the cells
- [A cold start, the full size, and small packets](decisions/v4-a-cold-start-and-the-full-size.md): Long reads and portions, a runner that collapsed, and the return with ten million members
- [Coming back: outlines, one filler, and 48 million missed actions](decisions/v4-coming-back.md)

## History and archives

- [440](decisions/440-room-on-the-disks.md) Room on the disks
- [441](decisions/441-archives.md) Archives
- [442](decisions/442-erasing-for-real.md) Erasing for real
- [530](decisions/530-how-many-archives-release.md) how many archives release history
- [531](decisions/531-four-wrong-answers-about-history.md) four wrong answers about history
- [532](decisions/532-an-attestation-names-its-epoch.md) an attestation names its epoch
- [533](decisions/533-archives-on-ordinary-machines.md) archives on ordinary machines
- [534](decisions/534-an-erasure-code-in-bit-planes.md) an erasure code in bit planes
- [535](decisions/535-a-design-for-history-on-every-seat.md) a design for history on every seat
- [660](decisions/660-history-on-every-seat.md) history on every seat, as built
- [661](decisions/661-a-text-that-nobody-has.md) a text that nobody has failed its whole page
- [662](decisions/662-a-seal-releases.md) a seal releases, and what that broke
- [750](decisions/750-what-the-review-of-the-shards-left.md) what the review of the shards had left
- [752](decisions/752-coding-waits-at-the-peak.md) coding waits at the peak
- [753](decisions/753-why-the-protocols-for-gaps-stay.md) why the protocols for gaps and the archiver stay
- [755](decisions/755-old-reads-waited-in-a-line.md) old reads waited in a line
- [842](decisions/842-history-rescue-and-sheets-against-their-aims.md) History, rescue and sheets against their aims

## Rescues and upgrades

- [461](decisions/461-a-version-in-the-roster.md) A version in the roster, raised by a proposal
- [462](decisions/462-a-rescue-is-a-change-of-epoch.md) A rescue is an ordinary change of epoch
- [500](decisions/500-an-epoch-is-named-by-the-block-that-began-it.md) An epoch is named by the block that began it
- [501](decisions/501-which-history-wins.md) Which history wins after a rescue
- [502](decisions/502-an-alarm-and-old-keys.md) A forgery's alarm, and the end of old keys
- [510](decisions/510-version-1-is-frozen.md) Version 1 is frozen in a module of its own
- [511](decisions/511-sound-data-is-not-damage.md) Data that a release cannot explain is not damage
- [520](decisions/520-the-move-to-version-2.md) The move to version 2
- [521](decisions/521-what-a-rescue-names.md) What a rescue names, and what a late disk keeps
- [An action names its history](decisions/v4-an-action-names-its-history.md): A rescue makes every earlier action expire
- [What version 3 stored, and how encodings are pinned](decisions/v4-fixtures-of-version-3.md): What version 3 stored, how encodings are pinned, and the upgrade that gave up at an expired vote
- [The rules of versions 2 and 3 are one frozen copy](decisions/v4-frozen-rules.md): The rules of versions 2 and 3 as one frozen copy, joined to the live ledger by bytes

## Operating a network

- [122](decisions/122-tls-and-alerts-that-are-held-to-a-node.md) TLS in the node, and deployment files that are held to one
- [An operator mends its own seat](decisions/v4-an-operator-mends-its-own-seat.md): New node keys without a vote, and their limits
- [Seven faults in operation, and two dependencies](decisions/v4-faults-in-operation.md): A stuck log, redialling, a small MTU, BBR, disks, memory limits, and jblst
- [Install like any server](decisions/v4-install-like-any-server.md): The Debian package, its libraries, and the alerts' receiver
- [One decision takes one vote, and routine ones can be left to a proxy](decisions/v4-one-decision-one-vote.md): Lists of changes, proxies, and why they lie outside the governance record
- [Seats have names](decisions/v4-seats-have-names.md): Cards, and how their text stays text

## The client API, the libraries and the mirror

- [030](decisions/030-one-stream-that-carries-its-own-trust.md) One stream per node, which carries its own rosters and headers
- [031](decisions/031-read-memory-on-the-io-thread.md) Lanes for fairness, and reads of memory on the I/O thread
- [032](decisions/032-refused-is-not-unknown.md) What "refused" may mean
- [070](decisions/070-a-second-client-from-the-page-alone.md) A second client, from the page alone
- [071](decisions/071-onlookers-pay-their-own-way.md) Onlookers pay their own way
- [300](decisions/300-what-a-client-believes.md) What a client believes of a refusal, and of an old answer
- [301](decisions/301-one-failover-policy.md) One failover policy
- [430](decisions/430-a-hedge-must-not-be-carried-twice.md) A hedge must not be carried twice
- [431](decisions/431-a-device-begins-in-its-own-zone.md) A device begins in its own zone
- [432](decisions/432-a-first-visit-after-many-rosters.md) A first visit after many rosters
- [433](decisions/433-hedges-that-keep-up-a-queue.md) Hedges that keep up a queue
- [450](decisions/450-a-chain-in-every-account.md) A chain in every account, and lines on every node
- [451](decisions/451-what-the-lines-cost.md) What the lines cost
- [452](decisions/452-a-feed-that-keeps-up.md) A feed that keeps up
- [567](decisions/567-the-typescript-outbox.md) The TypeScript outbox, numbers, and a page after a rescue
- [577](decisions/577-one-outbox.md) One outbox in the Java library
- [681](decisions/681-the-doors-core.md) The door has a core without sockets, and one table
- [683](decisions/683-the-cost-at-the-door.md) What a receipt and a read cost at the door
- [860](decisions/860-the-mirror.md) The mirror
- [861](decisions/861-whom-the-mirror-calls.md) Whom the mirror calls
- [A definite answer](decisions/v4-a-definite-answer.md): A deadline that needs no clock, and the proof that an action has expired
- [A port for any language](decisions/v4-a-port-for-any-language.md): Idempotency keys at the mirror, and one sync for thousands of payments
- [The client API: several I/O threads, one table of classes, and what a request costs](decisions/v4-the-client-api.md): Several I/O threads, one table of classes, copies, handshakes, and what a request costs

## The members' page and the command

- [072](decisions/072-one-file-that-is-committed.md) The page is one file, and it is committed
- [302](decisions/302-a-quick-start-on-a-phone.md) A quick start on a phone, and what open pages cost
- [303](decisions/303-a-page-and-addresses-that-belong-to-nobody.md) A page that belongs to no node, and members who belong to none
- [565](decisions/565-one-confirmation.md) One confirmation, which no second tap can reach
- [566](decisions/566-a-first-key-is-a-file.md) A first key is a file too
- [568](decisions/568-the-reader-of-sheets-waits.md) The reader of sheets waits until it is needed
- [680](decisions/680-every-key-is-a-file.md) Every key that the page makes is a file
- [Where a command's seconds go](decisions/v4-a-quicker-command.md): A second name set up every subcommand, and what caches and compilers gain
- [JSON from the command](decisions/v4-json-from-the-command.md): Each result is told as words and as fields
- [The page asks which debt a payment is for](decisions/v4-the-page-asks.md): It offers the debts to a payee, in place of guessing from amounts and dates
- [What waits comes first](decisions/v4-what-waits-comes-first.md): One card for all that needs a member's answer, which strangers cannot flood

## A node's processor and memory

- [090](decisions/090-one-real-node-among-played-ones.md) One real node among 299 played ones
- [091](decisions/091-the-collector.md) The collector, and native keys
- [140](decisions/140-more-nodes-than-cores.md) More nodes than cores
- [180](decisions/180-a-fixed-heap-touched-in-advance.md) A fixed G1 heap, touched in advance
- [181](decisions/181-compile-less.md) Compile less
- [182](decisions/182-what-is-left-of-a-nodes-cost.md) What is left of a node's cost
- [400](decisions/400-what-a-node-of-300-costs.md) What a node of 300 costs, and a tenth taken off
- [401](decisions/401-the-collector-stays.md) The collector stays
- [A starved node, and what is left of a node's cost](decisions/v4-a-starved-node.md): Compilers that got no time, threads that woke late, larger batches, and why little cost is left to remove
- [Many small cuts in a node's cost](decisions/v4-many-small-cuts.md): Bitmaps for all parents, forwarded actions in shared batches, and what is left
- [Which threads get the processor first](decisions/v4-thread-priorities.md)

## Benchmarks and runs on many machines

- [040](decisions/040-a-proxy-that-polls.md) A wide-area network as a proxy that polls
- [041](decisions/041-an-open-loop-generator.md) One script, signed ahead, played by one thread
- [042](decisions/042-check-where-the-record-is.md) Check the record where it is
- [043](decisions/043-no-warm-up-and-what-overload-showed.md) No warm-up, and what overload showed
- [097](decisions/097-three-hundred-machines.md) 300 real machines did not hold the peak at first
- [100](decisions/100-losing-power-on-one-machine.md) Losing power on one machine
- [102](decisions/102-how-faults-are-staged.md) How the benchmark stages leaving, old disks and lies
- [147](decisions/147-three-hundred-machines-again.md) Three hundred nodes hold the peak, and what still does not hold
- [190](decisions/190-a-timetable-for-separate-machines.md) A timetable for separate machines
- [211](decisions/211-the-generator-shares-the-machine.md) The generator shares the machine
- [340](decisions/340-abusers-beside-the-relay.md) Abusers share a node's link without going through the relay
- [341](decisions/341-one-client-model.md) The simulator runs the benchmark's clients
- [342](decisions/342-a-fleets-node-restarts-without-the-population.md) A fleet's node restarts without drawing the population
- [343](decisions/343-real-devices.md) Devices, each with its own HTTPS connections
- [362](decisions/362-the-benchmarks-up-to-b8db2d5.md) The benchmarks up to `b8db2d5`
- [491](decisions/491-the-loads-run-again.md) The loads, run again
- [492](decisions/492-the-loads-a-third-time.md) The loads, a third time
- [691](decisions/691-version-2-on-three-hundred-real-nodes.md) Version 2 on three hundred real nodes
- [780](decisions/780-three-hundred-real-nodes-again.md) Three hundred real nodes again
- [795](decisions/795-the-benchmarks-up-to-34531005.md) The benchmarks up to `34531005`
- [796](decisions/796-version-2-timed-against-version-1.md) Version 2 timed against version 1
- [880](decisions/880-three-hundred-real-nodes-after-quick-returns.md) Three hundred real nodes, after the work on returns
- [885](decisions/885-four-nodes-beside-older-versions-and-hiero.md) Four nodes, beside older versions and Hiero
- [886](decisions/886-one-node-of-300-on-a-starved-host.md) One node of 300, on a starved host
- [921](decisions/921-what-the-fixes-cost.md) What the fixes cost at the peak
- [The first figures of version 4 on a quiet machine](decisions/v4-first-figures.md): One node of 300, and four in an overload, against version 3 on a quiet machine
- [The capacity of four nodes](decisions/v4-the-capacity-of-four-nodes.md)
- [A load generator with room to spare](decisions/v4-generator.md): A load generator on lanes, what it costs, and what it still cannot offer; visits, slow hosts, and faults among played nodes
- [Where the time goes, on 300 real nodes](decisions/v4-where-the-time-goes.md): 300 real nodes against the limit, phase by phase, and hosts that are throttled
- [The last benchmarks of versions 1 and 2](decisions/v4-the-benchmarks-of-version-2.md): Beside Hiero, and the simulated attacks

## The simulator

- [050](decisions/050-one-simulation-on-many-threads.md) One simulation on many threads
- [051](decisions/051-what-the-simulator-found.md) What the simulator found
- [150](decisions/150-a-link-that-heals.md) A simulated link that heals, and a cheaper sweep
- [153](decisions/153-two-checks-that-saw-too-little.md) Two checks that did not know the world they judged
- [224](decisions/224-two-alarms-that-were-not-the-nodes.md) Two alarms that were not the node's
- [352](decisions/352-harder-seeds.md) Harder seeds
- [360](decisions/360-an-honest-simulator.md) A simulator that charges for the processor
- [361](decisions/361-limits-and-stages.md) Scenarios with limits, and the stages of the wait
- [586](decisions/586-busy-hosts.md) Busy hosts in the simulator
- [690](decisions/690-whole-nodes-in-the-simulator.md) Whole nodes in the simulator
- [698](decisions/698-more-traffic-on-a-weak-uplink.md) More traffic in `weak-uplink`
- [699](decisions/699-planted-bugs-that-survived.md) Planted bugs that survived the new order
- [720](decisions/720-a-simulator-that-waits-for-cores.md) A simulator that waits for cores
- [882](decisions/882-twenty-thousand-fresh-seeds.md) Twenty thousand fresh seeds
- [Two open disasters, and disasters of every version](decisions/v4-disasters-of-every-version.md)
- [Throttled hosts in the simulator](decisions/v4-throttled-hosts.md): The simulator's third kind of host, and what it was fitted to

## Reviews and checks of the promises

- [110](decisions/110-a-checker-that-shares-nothing.md) A checker that shares nothing
- [121](decisions/121-fuzzing-with-three-rules.md) Fuzzing with three rules
- [152](decisions/152-each-mutant-names-its-test.md) Each planted bug names its test
- [350](decisions/350-mutants-that-do-not-rot.md) Mutants that do not rot
- [390](decisions/390-an-hour-of-attacks.md) An hour of attacks as a client, a member, a steward and an operator
- [391](decisions/391-an-attack-on-the-changes.md) An attack on the changes since `b8db2d5`
- [394](decisions/394-the-check-from-outside-after-the-rewrite.md) The check from outside, after the rewrite
- [480](decisions/480-seeds-that-aim-at-the-pacing.md) Seeds that aim at the pacing, and P8 from outside
- [587](decisions/587-a-run-that-says-what-it-knows.md) A run that says what it knows
- [600](decisions/600-the-runs-from-outside-on-version-1.md) The runs from outside on version 1
- [601](decisions/601-the-runs-from-outside-on-version-2.md) The runs from outside on version 2
- [602](decisions/602-a-second-reading-of-the-changed-tests.md) A second reading of the tests and checks that version 2 changed
- [615](decisions/615-a-review-of-the-rule-allowances-and-batches.md) A review of the one-step rule, the allowances and the batch verifier
- [655](decisions/655-a-review-of-shards-and-state.md) a review of the shards and the state
- [692](decisions/692-the-runs-from-outside-on-the-new-core.md) The runs from outside on the new order, state and history
- [706](decisions/706-a-review-of-the-node.md) A review of the node's new mechanisms
- [754](decisions/754-a-second-reading-and-cheaper-disasters.md) a second reading of the late changes to tests, and cheaper disasters
- [790](decisions/790-sixteen-nodes-and-the-worst-third.md) Sixteen nodes and the worst third
- [881](decisions/881-the-promises-on-the-last-code.md) The promises on the last code
- [890](decisions/890-the-promises-that-were-left.md) The promises that were left unchecked
- [901](decisions/901-what-was-run-on-polls-records-and-money.md) What was run on polls, records and money
- [905](decisions/905-testing-the-mirror-and-sealed-references.md) Testing the mirror and sealed references
- [909](decisions/909-a-review-of-the-nodes-last-mechanisms.md) A review of the node's last mechanisms
- [912](decisions/912-old-signatures-on-real-nodes.md) Old signatures of every kind, offered to real nodes
- [920](decisions/920-a-verdict-for-every-known-bug.md) A verdict for every known bug
- [The first check of version 4's promises](decisions/v4-first-check-of-the-promises.md): The second reading of version 4, and its runs under faults
- [The second check of version 4's promises](decisions/v4-second-check-of-the-promises.md): The speed work under faults, twins and copies, and promise 217 restored
- [The third check of version 4's promises](decisions/v4-third-check-of-the-promises.md): A bare supermajority in hardship, tills, the council, and older clients through the upgrade
- [Looser tests and limits](decisions/v4-looser-tests-and-limits.md): What was restored, the limits that are now ordinary tests, and a fuzzer for every type of the wire
- [Two hours](decisions/v4-two-hours.md): Seven real nodes through the upgrade and half an hour without a quorum
- [The last check of version 4's promises](decisions/v4-last-check-of-the-promises.md): A verdict for every promise
- [Trying the books, the page and new keys as a user](decisions/v4-trying-as-a-user.md): Readers, shares, a flooded page, a list without a reason, and a rekeying in a stall
- [Trying backups of shards: lost periods keep a restorable one waiting](decisions/v4-trying-backups-of-shards.md): All four restored everything, but lost periods keep a restorable one waiting
- [Trying countersigning, panels and joining first](decisions/v4-trying-countersigning.md): Nothing was lost, and two faults cost time
- [Trying fences, needed nodes and the last speed work](decisions/v4-trying-fences-and-needed-nodes.md): A mirror that was taken for dead paid twice, a point in a weight, and what held
- [Trying lists, proxies and new keys](decisions/v4-trying-lists-proxies-and-new-keys.md): Five faults, what held, and 99 of 300 in the simulator
- [Trying long rounds, and nodes that return](decisions/v4-trying-long-rounds-and-returns.md): Nothing was lost on real nodes, and reading found a stall and four gaps
- [Trying requests, invoices, refunds and rows](decisions/v4-trying-payments.md): A model from the manual alone, a part that a treasury paid twice, and what the manual left out
- [Trying rents](decisions/v4-trying-rents.md): A model of days, a held rent that could not be confirmed, and rents in JSON
- [Trying rescues and feeds as a user](decisions/v4-trying-rescues-and-feeds.md): An amendment's poll was in no feed, a folder made dead links, and what held
- [Trying schedules](decisions/v4-trying-schedules.md): Two names with one mark destroyed a deposit, a mistyped year paid at once, and a payee can stop a short list
- [Trying the book of debts as a user](decisions/v4-trying-the-book-of-debts.md): A treasury paid a part twice: what broke and what held when the debts were tried across an upgrade
- [Trying the gate's last mechanisms](decisions/v4-trying-the-gate.md): Leaving a space and a made-up grant lost closed posts, and long numbers got no pushes
- [Trying the mended leaks, and grants that a member makes up](decisions/v4-trying-the-leaks.md): No note is believed before a key or a member goes, and two slips of the mirror's texts
- [Trying the port and deadlines](decisions/v4-trying-the-port-and-deadlines.md): A store that has lost keys, and a stall that a new client took for the present
- [Trying the speed work](decisions/v4-trying-the-speed-work.md): Fetched blocks under loss of power, junk beside a lagging node, and repeated keys
- [Trying version 4's votes, keys and sheets](decisions/v4-trying-votes-keys-and-sheets.md): What held across outages and the upgrade, and four ways in which a workbook was misread
- [What still stands between version 4 and speed work](decisions/v4-what-stands-before-speed-work.md): The wrong answers that are left, and the checks that are owed

## The code, CI and the manual

- [196](decisions/196-the-replica-in-seven-packages.md) The replica in seven packages
- [490](decisions/490-the-replica-is-not-shorter.md) The replica is not shorter than it was
- [557](decisions/557-kinds-and-tables-describe-themselves.md) Kinds of action and tables describe themselves
- [585](decisions/585-ci-side-by-side.md) CI side by side
- [870](decisions/870-a-manual-instead-of-a-notebook.md) A manual instead of a notebook
- [875](decisions/875-a-first-day-with-the-manual.md) A first day with the manual
- [A shorter manual, and a newcomer's reading](decisions/v4-a-shorter-manual.md): Where things went, why it misses 28,000 words, and the words that needed a glossary
- [CI from one queue](decisions/v4-ci.md)
- [Five flat packages split, and codecs declared once](decisions/v4-packages-and-declared-codecs.md)
