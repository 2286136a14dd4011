package coop.tidewater.lab.sim;

import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.sim.store.Books;
import coop.tidewater.lab.sim.store.SignerNumber;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Governance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The checks at the end of a run: what clients were told, against the final order and state. */
final class Audit {

    private record Use(Hash action, long height) {}

    private final World world;
    private final Referee referee;
    private final Books books;
    private final List<Hash> order = new ArrayList<>();
    private final Map<SignerNumber, Use> uses = new HashMap<>();

    private Audit(World world, Books books) {
        this.world = world;
        this.referee = world.referee();
        this.books = books;
    }

    /** The referee has seen that all nodes' blocks are the same, so one node's will do. */
    static void of(World world) {
        var audit = new Audit(world, world.honestMachines().getFirst().books());
        audit.readOrder();
        world.crowds().forEach(audit::checkAnswers);
        audit.countCredits();
        world.honestMachines().forEach(machine -> audit.checkKeptBlocks(machine.books()));
        audit.checkConvictions();
        world.honestMachines().forEach(machine -> machine.books().readEveryPost());
    }

    private void readOrder() {
        for (long height = 1; height <= books.certified().height(); height++) {
            Block block = referee.block(height);
            if (!block.hasItsBody()) {
                referee.broken(Promise.P1, "the body of block " + height + " is not the one that was certified");
            }
            for (BlockBody.Leaf leaf : BlockBody.of(block).leaves()) {
                order.add(leaf.transaction().id());
                if (!(leaf.transaction() instanceof Action action)) {
                    continue;
                }
                var use = new Use(action.id(), block.header().height());
                if (uses.put(SignerNumber.of(action), use) != null || !CheapSigner.verifies(action)) {
                    referee.broken(Promise.P3, action + " was applied twice, or unsigned, at " + order.size());
                }
            }
        }
    }

    /** The referee took each block when it was new. It must still be on the disks, after all that they have been through. */
    private void checkKeptBlocks(Books kept) {
        for (long height = kept.keptFromHeight(); height <= kept.certified().height(); height++) {
            Block agreed = referee.block(height);
            if (kept.blocks(height, 1, 1).stream()
                    .noneMatch(block -> block.header().equals(agreed.header())
                            && (Arrays.equals(block.body(), agreed.body()) || block.hasItsBody())
                            && proofsIn(block).equals(proofsIn(agreed)))) {
                referee.broken(Promise.P1, "a node has lost or changed block " + height);
            }
        }
    }

    /** What the header leaves open. A forger may have given two nodes different signatures, but both must be valid. */
    private static List<Long> proofsIn(Block block) {
        return block.forgedEvents().stream()
                .map(event -> CheapSigner.tagOf(event.signature()))
                .toList();
    }

    private void checkAnswers(Crowd crowd) {
        for (Errand errand : crowd.receipted()) {
            if (errand.position > order.size()
                    || !order.get((int) errand.position - 1).equals(errand.action.id())) {
                referee.broken(Promise.P1, errand.action + " is not at " + errand.position + ", as its receipt says");
            }
        }
        for (Crowd.Closure closure : crowd.closures()) {
            Use use = uses.get(SignerNumber.of(closure.action()));
            if (use == null) {
                referee.broken(Promise.P1, closure.action() + " was refused for a number that is not used");
            } else if (use.action().equals(closure.action().id())
                    && use.height() >= closure.fate().receiptsKeptFromHeight()) {
                referee.broken(Promise.P1, closure.action() + " was applied, but a node had no receipt for it");
            }
        }
    }

    private void checkConvictions() {
        if (!world.plan().isRealistic()) {
            return;
        }
        for (Governance.Conviction conviction : books.governance().convictions()) {
            if (world.machines().get(conviction.seat()).isHonest()) {
                referee.broken(Promise.P6, "an honest node was framed: " + conviction);
            }
        }
    }

    private void countCredits() {
        if (!world.plan().isRealistic()) {
            return;
        }
        int people = world.plan().population().people();
        long credits = LongStream.range(0, people)
                .map(person -> books.read(person)
                        .flatMap(answer -> answer.open(new Query.OfAccount(person)))
                        .orElseThrow()
                        .balance())
                .sum();
        if (credits != people * Foundation.CREDITS_EACH) {
            referee.broken(Promise.CREDITS_CONSERVED, people + " accounts hold " + credits + " credits");
        }
    }
}
