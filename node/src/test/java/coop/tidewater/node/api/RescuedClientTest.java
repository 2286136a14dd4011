package coop.tidewater.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NodeClient;
import coop.tidewater.ledger.archive.ArchiveSource;
import coop.tidewater.node.api.read.OpenBlock;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each scripted node stands for one history of the same network. */
@Timeout(120)
class RescuedClientTest {
    private static final int MEMBERS = 8;
    private static final Query.OfAccount PAYEE = new Query.OfAccount(1);

    private final List<AutoCloseable> opened = new ArrayList<>();
    private ScriptedNode lost;
    private ScriptedNode rescued;
    private CertifiedHeader common;

    @BeforeEach
    void begin() throws IOException {
        lost = history();
        rescued = history();
    }

    @AfterEach
    void end() throws Exception {
        for (AutoCloseable each : opened.reversed()) {
            each.close();
        }
    }

    @Test
    void aClientThatHasSeenMoreThanIsLeftGoesBackByItself() {
        CertifiedHeader givenUp = pay(lost, 20);
        byte[] bookmark = bookmarkOf(lost);
        BlockHeader restart = restart(rescued, 1);

        LedgerClient client = resumed(bookmark, rescued);

        assertThat(paymentsSeenBy(client)).isOne();
        assertThat(client.position()).isEqualTo(restart.position());
        assertThat(client.lastRestart()).contains(restart);
        assertThat(client.isGivenUp(givenUp)).isTrue();
        assertThat(client.isGivenUp(common)).isFalse();
    }

    @Test
    void aFeedTellsANewAccountFromTheLostOneInItsPlace() {
        restart(rescued, 1);
        var appointment = new Operation.AppointSteward(NewKey.forEnrolment(ScriptedNode.operatorKey(9)));
        long opened = rescued.order(List.of(rescued.sign(MEMBERS, appointment)))
                .outcome(0)
                .created()
                .orElseThrow();
        long position = rescued.order(List.of(rescued.sign(2, new Operation.Transfer(opened, 1))))
                .block()
                .header()
                .position();
        OpenBlock block = OpenBlock.at(position, rescued.ledger, ArchiveSource.NONE);

        assertThat(block.positionsAfter(0, new long[] {OpenBlock.accountAsSubject(opened)}))
                .containsExactly(position);
        assertThat(block.positionsAfter(0, new long[] {OpenBlock.accountAsSubject(Numbering.placeOf(opened))}))
                .isEmpty();
    }

    @Test
    void alsoFromAPositionThatVersion1KeptAndOnlyForARescue() {
        LedgerClient client = clientOf(rescued);
        client.haveSeenInVersion1(20);
        assertThat(client.position()).isEqualTo(20);
        client.nodes().getFirst().read(PAYEE, 0).join();
        assertThat(client.position()).isEqualTo(20);

        restart(rescued, 1);

        assertThat(paymentsSeenBy(client)).isOne();
    }

    @Test
    void alsoFromEpochsThatWereGivenUp() {
        lost.admitAnotherSeat();
        CertifiedHeader ofTheSameNumber = pay(lost, 20);
        lost.admitAnotherSeat();
        CertifiedHeader ofAHigherNumber = pay(lost, 1);
        byte[] bookmark = bookmarkOf(lost);
        restart(rescued, 1);
        CertifiedHeader since = pay(rescued, 2);

        LedgerClient client = resumed(bookmark, rescued);

        assertThat(paymentsSeenBy(client)).isEqualTo(3);
        assertThat(List.of(ofTheSameNumber, ofAHigherNumber)).allMatch(client::isGivenUp);
        assertThat(List.of(common, since)).noneMatch(client::isGivenUp);
        assertRefuses(resumed(client.bookmark(), lost));
    }

    @Test
    void anEarlierRescueTakesNothingBackThatWasSeenAfterIt() {
        restart(rescued, 1);
        long position = pay(rescued, 5).header().position();
        restart(lost, 1);

        LedgerClient client = resumed(bookmarkOf(rescued), lost);
        client.nodes().getFirst().read(PAYEE, 0).join();

        assertThat(client.position()).isEqualTo(position);
    }

    @Test
    void ofTwoRescuesFromOneBackupTheOneThatRanLastCounts() {
        restart(lost, 1);
        CertifiedHeader givenUp = pay(lost, 20);
        restart(rescued, 2);
        pay(rescued, 2);

        LedgerClient client = resumed(bookmarkOf(lost), rescued);

        assertThat(paymentsSeenBy(client)).isEqualTo(3);
        assertThat(client.isGivenUp(givenUp)).isTrue();
        assertRefuses(resumed(client.bookmark(), lost));
    }

    @Test
    void aRestartThatRetiredKeysCouldHaveMadeNeedsTheOwnersWord() {
        BlockHeader restart = restart(rescued, 1);
        pay(rescued, 30);
        LedgerClient client = clientOf(rescued);
        client.verifier().learn(lost.ledger.genesis());
        client.verifier().learn(retiringThreeKeys());

        assertThat(assertRefuses(client))
                .hasMessageContaining(restart.hash(rescued.network).toString());
        assertThat(client.lastRestart()).isEmpty();

        client.verifier().trustRestart(restart.hash(rescued.network));
        assertThat(paymentsSeenBy(client)).isEqualTo(31);
    }

    @Test
    void aBlockThatAConnectionHasNamedIsNotBelievedOnceItIsGivenUp() {
        pay(lost, 20);
        restart(rescued, 1);
        List<NodeClient> nodes = clientOf(lost, rescued).nodes();
        nodes.getFirst().read(PAYEE, 0).join();

        nodes.getLast().read(PAYEE, 0).join();

        assertThat(ScriptedNode.failureOf(nodes.getFirst().read(PAYEE, 0))).hasMessageContaining("does not hold");
    }

    @Test
    void aDamagedBookmarkIsRefused() {
        lost.admitAnotherSeat();
        pay(lost, 1);
        byte[] bookmark = bookmarkOf(lost);
        LedgerClient client = clientOf(lost);

        for (int at = 0; at < bookmark.length; at++) {
            byte[] flipped = bookmark.clone();
            flipped[at] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(bookmark, at))) {
                assertThatThrownBy(() -> client.resume(damaged)).isInstanceOf(MalformedException.class);
            }
        }
    }

    private static LedgerException assertRefuses(LedgerClient client) {
        Optional<Lineage> before = client.verifier().lineage();
        LedgerException refusal =
                ScriptedNode.failureOf(client.nodes().getFirst().read(PAYEE, 0));
        assertThat(refusal.problem().code()).isEqualTo(Problem.Code.FORGED);
        assertThat(client.verifier().lineage()).isEqualTo(before);
        return refusal;
    }

    /** One founder is left, who may be the liar. */
    private EpochChange retiringThreeKeys() {
        var next = new Roster(
                1,
                IntStream.of(0, 4, 5, 6)
                        .mapToObj(id -> ScriptedNode.candidate(id).seat())
                        .toList());
        Hash none = Hash.ZERO;
        var end = new BlockHeader(9, 0, 8, 1, 0, 0, none, none, none, none, none, Optional.of(next.hash()));
        return new EpochChange(lost.signed(end, 3), next);
    }

    private ScriptedNode history() throws IOException {
        var node = new ScriptedNode(MEMBERS);
        opened.add(node);
        common = pay(node, 1);
        node.timeMillis = System.currentTimeMillis();
        return node;
    }

    private static CertifiedHeader pay(ScriptedNode node, int count) {
        return node.order(Stream.generate(() -> node.payment(2)).limit(count).toList())
                .block();
    }

    /** Each rescue has a nonce of its own, and comes an hour after the last. */
    private static BlockHeader restart(ScriptedNode node, int serial) {
        BlockHeader restart = node.ledger.restart(new Hash(serial, 0, 0, 0)).header();
        node.api.certified(node.ledger.certify(node.signed(restart, 3)));
        node.timeMillis += Duration.ofHours(serial).toMillis();
        return restart;
    }

    private static long paymentsSeenBy(LedgerClient client) {
        return client.readNewest(PAYEE).join().value().orElseThrow().balance() - ScriptedNode.BALANCE;
    }

    private byte[] bookmarkOf(ScriptedNode node) {
        LedgerClient client = clientOf(node);
        client.readNewest(PAYEE).join();
        return client.bookmark();
    }

    private LedgerClient resumed(byte[] bookmark, ScriptedNode node) {
        LedgerClient client = clientOf(node);
        client.resume(bookmark);
        return client;
    }

    private LedgerClient clientOf(ScriptedNode... nodes) {
        var client = new LedgerClient(
                nodes[0].network,
                Stream.of(nodes).map(node -> node.api.address()).toList());
        opened.add(client);
        return client;
    }
}
