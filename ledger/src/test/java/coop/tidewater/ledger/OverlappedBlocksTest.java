package coop.tidewater.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.execution.BegunBlock;
import coop.tidewater.ledger.execution.BlockToReplay;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.execution.DivergenceException;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.snapshot.PieceId;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger begins each block before it has finished the last. The blocks are long enough for other threads to decode and hash them. */
class OverlappedBlocksTest {
    private static final int ACCOUNTS = 20_000;
    private static final int BLOCKS = 9;
    private static final Cadence CADENCE = new Cadence(2, 4, 1 << 20, 1 << 30);

    private final Town town = new Town();
    private final MemoryStore founded = new MemoryStore();
    private final Genesis genesis = found();
    private final Ledger inTurn = Ledger.open(genesis, founded.copy(), Runnable::run, CADENCE);
    private final MemoryStore store = founded.copy();
    private final Ledger overlapping = Ledger.open(genesis, store, Runnable::run, CADENCE);
    private final List<List<CheckedEvent>> rounds = new ArrayList<>();

    private Genesis found() {
        try (Founding founding = Founding.inStore(founded, Town.FOUNDED_MILLIS)) {
            LongStream.range(0, ACCOUNTS)
                    .forEach(
                            number -> founding.addAccount(Account.steward(Town.recruitsKey(number), Town.COOP, 1_000)));
            return founding.finish("city", town.genesis.roster(), Genesis.Discipline.STANDARD);
        }
    }

    @BeforeEach
    void makeBlocks() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < BLOCKS; round++) {
            var actions = new ArrayList<>(List.of(action(0, Town.enrolment(ACCOUNTS + (long) round))));
            for (int i = 0; i < 1_000; i++) {
                actions.add(action(random.nextInt(ACCOUNTS), new Operation.Transfer(random.nextInt(ACCOUNTS), 1)));
            }
            rounds.add(List.of(new CheckedEvent(Hash.ZERO, 0, actions, List.of())));
            inTurn.certify(Town.certified(
                    inTurn.apply(0, round, timeOf(round), rounds.getLast()).orElseThrow()));
        }
        assertThat(inTurn.applied().position()).isEqualTo(BLOCKS * 1_001);
    }

    private Action action(long signer, Operation operation) {
        return Action.create(
                genesis.hash(),
                signer,
                Town.recruitsKey(signer),
                town.nextNumber(signer),
                Action.NO_EXPIRY,
                operation,
                _ -> Signature.of(new byte[Signature.BYTES]));
    }

    private static long timeOf(int round) {
        return Town.FOUNDED_MILLIS + 60_000L * (round + 1);
    }

    private Block blockOf(int round) {
        return inTurn.blocks(round + 1L, 1).getFirst();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, BLOCKS})
    void itMakesTheSameBlocksProofsAndSnapshots(int replayed) {
        var begun = new ArrayList<BegunBlock>();
        for (int round = 0; round <= BLOCKS; round++) {
            if (round < replayed) {
                var block = new BlockToReplay(blockOf(round));
                block.decodeAhead();
                begun.add(overlapping.begin(block));
            } else if (round < BLOCKS) {
                begun.add(overlapping
                        .begin(0, round, timeOf(round), 0, rounds.get(round))
                        .orElseThrow());
            }
            if (round > 0) {
                Block last = blockOf(round - 1);
                assertThat(begun.get(round - 1).finish().header()).isEqualTo(last.header());
                overlapping.certify(last.certified());
                for (int account = 0; account < ACCOUNTS; account += 100) {
                    assertThat(Town.read(overlapping, new Query.OfAccount(account)))
                            .isPresent();
                }
            }
        }

        overlapping.sync();
        PieceId manifest = PieceId.manifestOf(inTurn.snapshots().getFirst().header());
        assertThat(overlapping.piece(manifest)).contains(inTurn.piece(manifest).orElseThrow());
        assertThat(Ledger.open(genesis, store).certified()).isEqualTo(inTurn.certified());
    }

    @Test
    void aWrongRootIsFoundThoughTheNextBlockHasBegunAndIsNeverShown() {
        BlockHeader real = blockOf(0).header();
        var wrong = new CertifiedHeader(
                new BlockHeader(
                        real.height(),
                        real.epoch(),
                        real.round(),
                        real.position(),
                        real.actionCount(),
                        real.timeMillis(),
                        real.previous(),
                        real.actionsRoot(),
                        real.bodyHash(),
                        Hash.ZERO,
                        real.eventsHash(),
                        real.nextRoster()),
                blockOf(0).certified().certificate());
        BegunBlock first =
                overlapping.begin(new BlockToReplay(new Block(wrong, blockOf(0).body())));
        var _ = overlapping.begin(new BlockToReplay(blockOf(1)));

        assertThatThrownBy(first::finish).isInstanceOf(DivergenceException.class);
        assertThatThrownBy(() -> overlapping.certify(wrong)).isInstanceOf(DivergenceException.class);
        assertThat(overlapping.certified()).isEqualTo(Anchor.of(genesis));
    }

    @Test
    void aBlockThatIsNotFinishedCannotBeCertified() {
        var _ = overlapping.begin(new BlockToReplay(blockOf(0)));

        assertThatThrownBy(() -> overlapping.certify(blockOf(0).certified()))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
