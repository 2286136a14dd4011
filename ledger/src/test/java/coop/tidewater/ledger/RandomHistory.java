package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.rules.LedgerRules;
import coop.tidewater.ledger.rules.quotas.Charge;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.block.BlockBody;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.MerkleTree;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Space;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/** Blocks of random actions, good and bad, with what the naive state makes of each. */
final class RandomHistory {
    static final List<String> RUN_NAMES = List.of("May", "June", "July");

    record Step(long timeMillis, List<Action> actions, List<BlockBody.Entry> entries, Hash stateRoot) {}

    /** So small that a long history runs into each of its limits. */
    static final Budget TIGHT = Budget.BASE
            .withMemoryBytes(500_000)
            .withAllowances(new Limit(25_000, 20_000_000), new Limit(55_000, 20_000_000));

    /** The quotas that some action was over. */
    final Set<Quota> passedOver = EnumSet.noneOf(Quota.class);

    final Town town = new Town(TIGHT);
    final NaiveState naive = new NaiveState(town.open());
    private final List<Step> steps = new ArrayList<>();
    private final List<Action> sent = new ArrayList<>();
    private final Random random;

    RandomHistory(long seed, int blocks) {
        this.random = new Random(seed);
        for (int height = 1; height <= blocks; height++) {
            town.pass(random.nextInt(100));
            LedgerRules rules = town.rulesOver(
                    naive,
                    height,
                    steps.stream()
                            .mapToLong(past -> new BlockBody(List.of(), past.entries)
                                    .leaves()
                                    .size())
                            .sum(),
                    steps.isEmpty() ? town.genesis.timeMillis() : steps.getLast().timeMillis);
            var step = new Step(town.nowMillis(), new ArrayList<>(), new ArrayList<>(), Hash.ZERO);
            for (int left = random.nextInt(4) == 0 ? 0 : random.nextInt(120); left > 0; left--) {
                Action action =
                        !sent.isEmpty() && random.nextInt(10) == 0 ? sent.get(random.nextInt(sent.size())) : fresh();
                sent.add(action);
                step.actions.add(action);
                noteQuota(action);
                rules.apply(action).ifPresent(outcome -> step.entries.add(BlockBody.Entry.of(action, outcome)));
            }
            rules.close();
            List<BlockBody.Leaf> leaves = new BlockBody(List.of(), step.entries).leaves();
            rules.keepHistory(leaves.size());
            naive.addLines(leaves, town.nowMillis());
            steps.add(new Step(step.timeMillis, step.actions, step.entries, naive.root()));
        }
    }

    int blocks() {
        return steps.size();
    }

    Step step(long height) {
        return steps.get((int) height - 1);
    }

    /** Applies the ledger's next block, and checks its root. */
    Applied applyNext(Ledger ledger) {
        long height = ledger.applied().height() + 1;
        var event = new CheckedEvent(Hash.ZERO, 0, step(height).actions, List.of());
        Applied applied = ledger.apply(0, height - 1, step(height).timeMillis, List.of(event))
                .orElseThrow();
        assertThat(applied.header().stateRoot()).isEqualTo(step(height).stateRoot);
        assertThat(applied.header().actionsRoot())
                .isEqualTo(new BlockBody(List.of(), step(height).entries)
                        .actionsTree()
                        .root());
        return applied;
    }

    private void noteQuota(Action action) {
        Account signer = naive.accountList.get((int) action.signer());
        Coop coop = naive.coopList.get(signer.coop());
        new Charge(
                        action,
                        signer,
                        coop,
                        naive.governance(),
                        page -> naive.pageList.get((int) page),
                        LedgerRules.memoryFor(action, signer),
                        () -> false,
                        town.nowMillis())
                .obstacle()
                .ifPresent(over -> passedOver.add(over.quota()));
    }

    private Action fresh() {
        int signer = random.nextInt(random.nextBoolean() ? 5 : naive.accountList.size());
        PublicKey key = random.nextInt(30) == 0
                ? someKey()
                : naive.accountList.get(signer).key();
        long expiryMillis = random.nextInt(10) == 0 ? town.nowMillis() + random.nextInt(-50, 50) : Action.NO_EXPIRY;
        return town.unsigned(signer, key, town.nextNumber(signer) + random.nextInt(4), expiryMillis, operation());
    }

    private Operation operation() {
        long account = random.nextInt(naive.accountList.size() + 1);
        long space = random.nextBoolean() ? Town.COMMONS : random.nextInt(naive.spaceList.size() + 1);
        return switch (random.nextInt(16)) {
            case 0 -> new Operation.Enrol(unproved(someKey()));
            case 1 -> new Operation.RotateKey(unproved(someKey()));
            case 2 -> new Operation.CreateSpace("s".repeat(random.nextInt(Space.MAX_NAME_BYTES)), random.nextBoolean());
            case 3 -> new Operation.Invite(space, account);
            case 4, 5 -> new Operation.Join(space);
            case 6 -> new Operation.Leave(space);
            case 7 -> new Operation.SetRole(space, account, random.nextBoolean() ? Role.ADMIN : Role.MODERATOR);
            case 8, 9, 10, 11 -> Operation.Publish.unsalted(space, Town.oldBody(random.nextLong()));
            case 12 -> erasure(random.nextInt(naive.postList.size() + 1));
            case 13 -> new Operation.Erase(naive.postList.size() - 1L);
            case 14 ->
                new PaymentRun(
                                RUN_NAMES.get(random.nextInt(RUN_NAMES.size())),
                                Collections.nCopies(
                                        1 + random.nextInt(3), new Operation.Transfer(account, 1 + random.nextInt(9))))
                        .batch(0);
            default -> new Operation.Transfer(account, 1 + random.nextInt(60));
        };
    }

    /** With a proof if the page is full, even if it has filled only in this block. */
    private Operation.Erase erasure(int post) {
        int first = post - post % Post.PER_PAGE;
        if (first + Post.PER_PAGE > naive.postList.size()) {
            return new Operation.Erase(post);
        }
        var page = MerkleTree.of(naive.postList.subList(first, first + Post.PER_PAGE).stream()
                .map(Post::leafHash)
                .toList());
        return new Operation.Erase(
                post, Optional.of(new Operation.Erase.Authorship(naive.postList.get(post), page.path(post - first))));
    }

    private PublicKey someKey() {
        return Town.keyOf(random.nextInt(100)).publicKey();
    }

    /** The rules check no signature. */
    private static NewKey unproved(PublicKey key) {
        return new NewKey(key, Signature.of(new byte[Signature.BYTES]));
    }
}
