package coop.tidewater.replica.certify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsShare;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.host.Counters.Mark;
import coop.tidewater.replica.host.Durability;
import coop.tidewater.replica.host.Note;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Invariant C3, guard by guard. Of the ten seats, four are over a third, six a majority and seven a supermajority. */
class CountersignerTest {
    private static final BlsSignature GOOD = BlsSignature.of(new byte[BlsSignature.BYTES]);
    private static final BlockHeader FIRST = header(1, "true");
    private static final BlockHeader RIVAL = header(1, "rival");

    private final TestNode node = new TestNode(10);
    private final List<Hash> signed = new ArrayList<>();
    private final Signer signer = (Signer) Proxy.newProxyInstance(
            Signer.class.getClassLoader(),
            new Class<?>[] {Signer.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "signShare" -> {
                    signed.add((Hash) arguments[0]);
                    yield BlsShare.of(new byte[BlsShare.BYTES]);
                }
                case "isBlockSignedBy" -> arguments[2].equals(GOOD);
                default -> true;
            });
    private final Durability durability = new Durability(node.effects);
    private Certifier certifier = start(node.lineage, List.of());

    @Test
    void itSignsWhatAMajorityHasOnceItsNoteIsOnDisk() {
        order(1);
        syncTheLog();
        show(FIRST, 6);
        certifier.tick(true);
        assertThat(signed).isEmpty();

        syncTheLog();
        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.notes).hasSize(1);
        assertThat(node.counters.count(Mark.BLOCKS_COUNTERSIGNED)).isOne();
    }

    @Test
    void halfOfTheSeatsAreTooFew() {
        order(1);
        show(FIRST, 5);
        syncTheLog();

        assertThat(signed).isEmpty();
    }

    @Test
    void soAreSeatsThatDoNotExist() {
        order(1);
        certifier.receive(
                1, new Message.Majority(FIRST, new Certificate(BitSet.valueOf(new long[] {0b111_1110_0000}), GOOD)));
        syncTheLog();

        assertThat(signed).isEmpty();
    }

    @Test
    void aForgedSumIsCheckedOnceAndKeepsNoTrueOneOut() {
        var bytes = new byte[BlsSignature.BYTES];
        bytes[0] = 1;
        var forged = new Message.Majority(RIVAL, new Certificate(seats(10), BlsSignature.of(bytes)));
        order(1);
        certifier.receive(2, forged);
        certifier.receive(2, forged);
        show(FIRST, 6);
        syncTheLog();

        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.counters.count(Mark.MAJORITIES_FORGED)).isOne();
    }

    @Test
    void itWaitsUntilItsOwnGraphHasDecidedThatRound() {
        show(FIRST, 6);
        certifier.runAheadTo(1);
        order(2);
        syncTheLog();
        assertThat(signed).isEmpty();

        show(header(3, "true"), 6);
        order(3);
        syncTheLog();
        assertThat(signed).containsExactly(messageOf(header(3, "true")));
    }

    @Test
    void aLedgerThatWaitsForASnapshotIsNoObstacle() {
        certifier.suspend();
        order(900);
        show(header(900, "true"), 6);
        syncTheLog();

        assertThat(signed).containsExactly(messageOf(header(900, "true")));
    }

    @Test
    void anOldOrEmptyDiskIs() {
        order(1);
        show(FIRST, 6);
        certifier.tick(false);
        durability.synced(durability.nextMark() - 1);
        certifier.tick(false);

        assertThat(signed).isEmpty();
    }

    /** Its signers have signed it as they sign any block. A node that the rescue went without must not make up their number. */
    @Test
    void aRescuesRestartIsNeverCountersigned() {
        Hash none = Hash.ZERO;
        Hash ruling = Outcome.DONE.leafHash(Ruling.restart(1).id());
        var next = new Roster(1, node.roster.version(), node.roster.seats());
        var restart = new BlockHeader(1, 0, 1, 1, 1, 0, none, ruling, none, none, none, Optional.of(next.hash()));
        assertThat(restart.isRestart()).isTrue();
        order(1);
        show(restart, 6);
        syncTheLog();
        assertThat(signed).isEmpty();

        show(FIRST, 6);
        syncTheLog();
        certifier.applied(restart, next);
        certify(restart);
        assertThat(node.called).contains("certify").doesNotContain("halt");
    }

    @Test
    void norIsAnythingBeforeTheUpgrade() {
        var roster = new Roster(0, Version.THIRD, node.roster.seats());
        certifier =
                start(Lineage.of(new Genesis("test", roster, 0, Genesis.Discipline.STANDARD, Hash.ZERO)), List.of());
        order(1);
        show(FIRST, 6);
        syncTheLog();

        assertThat(signed).isEmpty();
        assertThat(node.notes).isEmpty();
    }

    @Test
    void aLedgerThatAgreesSignsNoSecondTime() {
        countersignTheFirst();
        certifier.applied(FIRST, node.roster);
        syncTheLog();

        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.called).doesNotContain("halt");
    }

    /** A divergence is mended by a restart, and a halt waits for the operator. */
    @Test
    void oneThatDisagreesSignsNothingMoreAndHasDivergedLikeAnyOther() {
        countersignTheFirst();
        order(2);
        show(header(2, "true"), 6);
        certifier.applied(RIVAL, node.roster);
        certifier.applied(header(2, "rival"), node.roster);
        syncTheLog();
        certify(FIRST);

        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.called).contains("diverged").doesNotContain("halt", "certify");
    }

    @Test
    void aCertificateAgainstWhatItCountersignedHaltsTheNode() {
        countersignTheFirst();
        certifier.applied(RIVAL, node.roster);
        certify(RIVAL);

        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.called).contains("halt").doesNotContain("certify");
    }

    @Test
    void norDoesItSignAnotherAfterARestart() {
        countersignTheFirst();
        certifier = start(node.lineage, node.notes);
        order(1);
        certifier.applied(RIVAL, node.roster);
        syncTheLog();
        certify(FIRST);

        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.called).contains("diverged").doesNotContain("halt", "certify");
    }

    @Test
    void afterARestartASecondMajorityGetsNoSignature() {
        countersignTheFirst();
        certifier = start(node.lineage, node.notes);
        order(1);
        show(RIVAL, 6);
        syncTheLog();

        assertThat(signed).containsExactly(messageOf(FIRST));
        assertThat(node.called).contains("halt");
    }

    /** The first share may never have left. */
    @Test
    void butTheFirstGetsItAgain() {
        countersignTheFirst();
        certifier = start(node.lineage, node.notes);
        countersignTheFirst();

        assertThat(signed).containsExactly(messageOf(FIRST), messageOf(FIRST));
    }

    @Test
    void whatItsLedgerHasMadeIsNotOverruledEvenAfterThatBeginsASnapshot() {
        order(1);
        certifier.applied(FIRST, node.roster);
        syncTheLog();
        certifier.suspend();
        show(RIVAL, 6);
        syncTheLog();

        assertThat(signed).containsExactly(messageOf(FIRST));
    }

    @Test
    void norIfThatComesWhileTheNoteIsBeingSynced() {
        order(1);
        show(FIRST, 6);
        certifier.tick(true);
        certifier.applied(RIVAL, node.roster);
        syncTheLog();
        certify(FIRST);

        assertThat(signed).isEmpty();
        assertThat(node.called).contains("diverged").doesNotContain("halt", "certify");
    }

    @Test
    void aNewLinkIsSentItAgain() {
        countersignTheFirst();
        certifier.resendShares(4);

        assertThat(node.sent)
                .anyMatch(sent ->
                        sent.peer() == 4 && sent.message() instanceof Message.Share share && share.height() == 1);
    }

    private Certifier start(Lineage lineage, List<Note> notes) {
        var started = new Certifier(
                new SignatureChecks(Hash.ZERO, signer),
                durability,
                node.peers,
                node.effects,
                node,
                node.counters,
                header(0, "genesis"),
                lineage);
        started.recovered(List.of(), notes);
        return started;
    }

    private void countersignTheFirst() {
        order(1);
        show(FIRST, 6);
        syncTheLog();
    }

    private void order(long round) {
        certifier.ordered(new OrderedRound(round, 0, 0, List.of()));
    }

    private void show(BlockHeader header, int signers) {
        certifier.receive(1, new Message.Majority(header, new Certificate(seats(signers), GOOD)));
    }

    private void certify(BlockHeader header) {
        certifier.receive(1, new Message.Certified(new CertifiedHeader(header, new Certificate(seats(7), GOOD))));
        certifier.tick(true);
    }

    private static BitSet seats(int count) {
        return BitSet.valueOf(new long[] {(1L << count) - 1});
    }

    private void syncTheLog() {
        certifier.tick(true);
        durability.synced(durability.nextMark() - 1);
        certifier.tick(true);
    }

    private Hash messageOf(BlockHeader header) {
        return certifier.committee().shareMessage(header);
    }

    private static BlockHeader header(long height, String state) {
        Hash none = Hash.ZERO;
        Hash root = Hash.of(state.getBytes(UTF_8));
        return new BlockHeader(height, 0, height, 0, 0, 0, none, none, none, root, none, Optional.empty());
    }
}
