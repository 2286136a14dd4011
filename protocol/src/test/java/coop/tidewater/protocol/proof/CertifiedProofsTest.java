package coop.tidewater.protocol.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Bls;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The part of each proof that rests on a certificate. The paths are tested where they are made, in the ledger. */
class CertifiedProofsTest {
    private final List<BlsSecretKey> keys =
            Stream.generate(BlsSecretKey::generate).limit(4).toList();
    private final Roster first = roster(0);
    private final Roster second = roster(1);
    private final Genesis genesis = new Genesis("test", first, 5, Genesis.Discipline.STANDARD, Hash.ZERO);
    private final Hash network = genesis.hash();
    private final Hash actionId = Hash.of(new byte[1]);
    private final BlockHeader header = new BlockHeader(
            1,
            0,
            0,
            1,
            1,
            6,
            Hash.ZERO,
            Outcome.DONE.leafHash(actionId),
            Hash.ZERO,
            Hash.ZERO,
            Hash.ZERO,
            Optional.of(second.hash()));

    @Test
    void aReceiptNeedsItsOwnOutcomeAndPositionAndASupermajority() {
        var inclusion = new Inclusion(actionId, 1, Outcome.DONE, List.of());
        var refused = new Inclusion(actionId, 1, Outcome.of(Verdict.INSUFFICIENT_FUNDS), List.of());
        var moved = new Inclusion(actionId, 2, Outcome.DONE, List.of());

        assertThat(new Receipt(inclusion, signedBy(3)).holds(Committee.of(genesis)))
                .isTrue();
        assertThat(new Receipt(inclusion, signedBy(3)).holds(Committee.first(Hash.ZERO, first)))
                .isFalse();
        assertThat(List.of(
                        new Receipt(inclusion, signedBy(2)),
                        new Receipt(refused, signedBy(3)),
                        new Receipt(moved, signedBy(3))))
                .noneMatch(receipt -> receipt.holds(Committee.of(genesis)));
    }

    @Test
    void onlyTheGenesisNeedsNoCertificate() {
        assertThat(Lineage.of(Genesis.fromBytes(genesis.bytes())).certifies(Anchor.of(genesis)))
                .isTrue();
        assertThat(Lineage.of(genesis).certifies(Anchor.of(signedBy(3)))).isTrue();
        assertThat(Lineage.of(genesis).certifies(new Anchor(header, Optional.empty())))
                .isFalse();
    }

    @Test
    void anEpochChangeLeadsOnlyToTheRosterThatItsBlockNames() {
        Lineage founded = Lineage.of(genesis);
        var change = new EpochChange(signedBy(3), second);
        assertThat(founded.then(List.of(change)).newest().roster()).isEqualTo(second);
        assertThat(List.of(
                        List.of(new EpochChange(signedBy(2), second)),
                        List.of(change, change),
                        List.of(new EpochChange(
                                signedBy(3), new Roster(1, second.seats().subList(0, 1))))))
                .allSatisfy(changes ->
                        assertThatThrownBy(() -> founded.then(changes)).isInstanceOf(UnprovedException.class));
    }

    private Roster roster(long epoch) {
        PublicKey any = PublicKey.of(new byte[PublicKey.BYTES]);
        return new Roster(
                epoch,
                IntStream.range(0, 4)
                        .mapToObj(id -> new Seat(id, any, keys.get(id).publicKey(), any, "a:1"))
                        .toList());
    }

    private CertifiedHeader signedBy(int count) {
        var signers = new BitSet();
        signers.set(0, count);
        List<BlsSignature> shares = keys.stream()
                .limit(count)
                .map(key -> key.sign(Committee.of(genesis).shareMessage(header)))
                .toList();
        return new CertifiedHeader(
                header, new Certificate(signers, Bls.aggregate(shares).orElseThrow()));
    }
}
