package coop.tidewater.node.rescue;

import coop.tidewater.hashgraph.Admission;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.RuleFailures;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The rules and the order that this release's nodes run. */
record LiveEngine(Ledger ledger) implements Engine {
    @Override
    public boolean canApply() {
        return ledger.canApply();
    }

    @Override
    public Anchor certified() {
        return ledger.certified();
    }

    @Override
    public Lineage lineage() {
        return ledger.lineage();
    }

    @Override
    public Optional<Block> block(long height) {
        return ledger.blocks(height, 1, Long.MAX_VALUE).stream().findFirst();
    }

    @Override
    public BlockHeader applied() {
        return ledger.applied();
    }

    /** If a round ends the epoch, the ledger passes over the rest. */
    @Override
    public List<BlockHeader> applyDecided(LoggedEvents events, Predicate<BlockHeader> stopsAfter) {
        Committee committee = ledger.committee();
        var blocks = new ArrayList<BlockHeader>();
        for (OrderedRound round :
                decide(events.live(), committee, ledger.applied().nextRound())) {
            if (stopsAfter.test(ledger.applied())) {
                break;
            }
            List<CheckedEvent> checked = round.events().stream()
                    .map(event -> CheckedEvent.of(event, committee))
                    .toList();
            BlockHeader last = ledger.applied();
            try {
                ledger.apply(committee.id().number(), round.round(), round.timeMillis(), round.judgeMillis(), checked)
                        .ifPresent(applied -> blocks.add(applied.header()));
            } catch (RuntimeException thrown) {
                throw RuleFailures.isAlikeOnEveryNode(thrown) ? new FailedRound(last, blocks, thrown) : thrown;
            }
        }
        return blocks;
    }

    /** One graph takes all the logs. A decided round raises its floor as a certificate would, which may let more events in. */
    static List<OrderedRound> decide(List<Event> events, Committee committee, long firstRound) {
        Roster roster = committee.roster();
        var graph = new Hashgraph(roster.size(), Rules.standard(roster.size()).under(roster));
        var decided = new ArrayList<OrderedRound>();
        var waiting = new ArrayList<>(events);
        waiting.removeIf(event -> !event.epochId().equals(committee.id()));
        waiting.sort(Comparator.comparingLong(Event::round));
        long settledRound = firstRound - 1;
        for (boolean hasMoved = true; hasMoved; ) {
            graph.certifiedThrough(settledRound);
            hasMoved = waiting.removeIf(event -> graph.add(event) == Admission.ADDED);
            for (OrderedRound round : graph.takeOrdered()) {
                decided.add(round);
                settledRound = round.round();
            }
        }
        return decided;
    }

    @Override
    public byte[] uncertifiedBody(long height) {
        return ledger.uncertifiedBody(height);
    }

    @Override
    public void replay(Block block) {
        ledger.replay(block);
    }

    @Override
    public BlockHeader restart(Hash nonce) {
        return ledger.restart(nonce).header();
    }

    @Override
    public void certify(CertifiedHeader block) {
        ledger.certify(block);
    }

    @Override
    public void close() {
        ledger.close();
    }
}
