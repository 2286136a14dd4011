package coop.tidewater.lab.sim;

import coop.tidewater.lab.sim.store.NodeLedger;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Candidate;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Proposal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The co-ops' operators. They propose, approve and enact the plan's motions, as ordinary clients of the network. */
final class Operators {
    private static final String NEW_ADDRESS = "elsewhere:9700";

    private final World world;
    private final ArrayDeque<Membership.Motion> motions;
    private final Map<Long, Long> actionsSigned = new HashMap<>();

    /** By the node that it named, when a motion last went through. */
    private final Map<Integer, Long> throughMicros = new HashMap<>();

    private @Nullable Candidate candidate;
    private boolean isMoving;
    private int keysMade;
    private int actionsOpen;
    private long position;

    Operators(World world) {
        this.world = world;
        this.motions = new ArrayDeque<>(world.plan().membership().motions());
    }

    boolean areDone() {
        return motions.isEmpty();
    }

    /** When a motion last went through, or -1. */
    long lastMotionMicros() {
        return throughMicros.values().stream().max(Long::compare).orElse(-1L);
    }

    /** Whether a motion names the node that is still to go through, or has since that time. */
    boolean haveNamed(int node, long sinceMicros) {
        return motions.stream().anyMatch(motion -> motion.node() == node)
                || throughMicros.getOrDefault(node, -1L) > sinceMicros;
    }

    int actionsOpen() {
        return actionsOpen;
    }

    /** Takes the next step, once the last has its receipts and a running node shows what came of them. */
    void meet(long nowMicros) {
        Membership.Motion motion = motions.peek();
        if (motion == null || nowMicros < motion.micros() || actionsOpen > 0) {
            return;
        }

        int before = motions.size();
        world.honestMachines().stream()
                .filter(machine -> machine.process().isPresent())
                .map(Machine::ledger)
                .filter(ledger -> ledger.hasState() && ledger.certified().position() >= position)
                .max(Comparator.comparingLong(ledger -> ledger.certified().height()))
                .ifPresent(ledger -> {
                    switch (motion.kind()) {
                        case MOVE -> move(world.machines().get(motion.node()), ledger.governance());
                        case UPGRADE -> upgrade(world.machines().get(motion.node()), ledger);
                        default -> further(motion, ledger);
                    }
                });
        if (motions.size() < before) {
            throughMicros.put(motion.node(), nowMicros);
        }
    }

    private void move(Machine machine, Governance governance) {
        if (!isMoving) {
            isMoving = true;
            machine.port().refuseCalls();
            machine.restartAs(machine.seat());
        }
        int creator = governance.roster().creatorOf(machine.id());
        if (creator >= 0
                && !governance.addressOf(governance.roster().seat(creator)).equals(NEW_ADDRESS)) {
            sign(governance.roster().seat(creator), new Operation.Move(NEW_ADDRESS), governance);
            return;
        }
        machine.port().takeCallsAgain();
        isMoving = false;
        motions.remove();
    }

    /** What is tried is the change of epoch, the restarts, and a node that is restarted just after it. */
    private void upgrade(Machine leftBehind, NodeLedger ledger) {
        var upgrade = new Change.Upgrade(world.plan().membership().foundingVersion() + 1, 0);
        Optional<Machine> next = world.honestMachines().stream()
                .filter(machine -> machine.id() != leftBehind.id() && machine.newestVersion() < upgrade.version())
                .findFirst();
        if (next.isPresent()) {
            next.get().install(upgrade.version());
        } else if (ledger.governance().roster().version() < upgrade.version()) {
            vote(upgrade, ledger.governance(), ledger.certified().timeMillis());
        } else if (leftBehind.hasReached(upgrade.version())
                || ledger.governance().roster().creatorOf(leftBehind.id()) < 0) {
            leftBehind.install(upgrade.version());
            motions.remove();
        }
    }

    private void further(Membership.Motion motion, NodeLedger ledger) {
        Governance governance = ledger.governance();
        if (candidate == null) {
            candidate = StandInSigner.newKeysFor(motion.node(), ++keysMade);
        }
        Roster roster = governance.roster();
        boolean isSeated = roster.creatorOf(motion.node()) >= 0;
        boolean hasNewKeys = roster.seats().contains(candidate.seat());
        if (hasNewKeys) {
            world.machines().get(motion.node()).restartAs(candidate.seat());
        }
        boolean isOver = switch (motion.kind()) {
            case ADMIT -> isSeated;
            case REMOVE -> !isSeated || roster.size() <= Governance.MIN_SEATS;
            default -> hasNewKeys;
        };
        Change change = switch (motion.kind()) {
            case ADMIT -> new Change.Admit(candidate);
            case REMOVE -> new Change.Remove(motion.node());
            // A node that forked on an undeclared old disk has lost its seat meanwhile.
            default -> isSeated ? new Change.Replace(candidate) : new Change.Admit(candidate);
        };
        if (isOver) {
            motions.remove();
            candidate = null;
        } else {
            vote(change, governance, ledger.certified().timeMillis());
        }
    }

    private void vote(Change change, Governance governance, long ledgerMillis) {
        List<Seat> seats = governance.roster().seats();
        Optional<Proposal> proposal = governance.proposals().stream()
                .filter(open -> open.change().equals(change) && open.isOpenAt(ledgerMillis))
                .findFirst();
        if (proposal.isEmpty()) {
            sign(seats.getFirst(), new Operation.Propose(change), governance);
        } else if (proposal.get().approvers().size() < governance.roster().supermajority()) {
            seats.forEach(
                    seat -> sign(seat, new Operation.Approve(proposal.get().number(), change), governance));
        } else {
            sign(seats.getLast(), new Operation.Enact(proposal.get().number(), change), governance);
        }
    }

    private void sign(Seat seat, Operation operation, Governance governance) {
        long account = governance.operatorAccount(seat.id()).orElseThrow();
        long number = actionsSigned.merge(account, 1L, Long::sum) - 1;
        Action action = StandInSigner.sign(world.genesis().hash(), account, seat.operatorKey(), number, operation);
        actionsOpen++;
        world.clients().getFirst().send(action, seat.id(), receipted -> {
            actionsOpen--;
            position = Math.max(position, receipted);
        });
    }
}
