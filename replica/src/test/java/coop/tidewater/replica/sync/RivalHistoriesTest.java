package coop.tidewater.replica.sync;

import static coop.tidewater.replica.Tuning.SWEEP_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Ruling;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.replica.TestNode;
import coop.tidewater.replica.certify.Certifier;
import coop.tidewater.replica.host.SignatureChecks;
import coop.tidewater.replica.host.Signer;
import coop.tidewater.replica.wire.Message;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of seven, of which two may lie, starts among peers whose history is not its own. */
class RivalHistoriesTest {
    /** A certificate is the message that it signs. */
    private static final SignatureChecks CHECKS = new SignatureChecks(Hash.ZERO, (Signer) Proxy.newProxyInstance(
            Signer.class.getClassLoader(),
            new Class<?>[] {Signer.class},
            (_, _, asked) -> signatureOn((Hash) asked[1]).equals(asked[2])));

    private final TestNode node = new TestNode(7);
    private final Certifier certifier = BlockSyncTest.certifierOf(node);
    private final Downloader downloader = new Downloader(node.peers, node, 1 << 20);
    private final EpochChain chain = new EpochChain(CHECKS, downloader, certifier, node.peers);
    private final Map<Integer, Lineage> histories = new HashMap<>();
    private final Lineage common = handedOver(node.lineage, 3);
    private final Lineage rescued = ended(common, true);
    private int serial;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 20", "20, 0", "20, 20"})
    void itGivesUpItsEpochsForARestartThatAnHonestPeerIsBeyond(int ownEpochs, int theirEpochs) {
        startOn(handedOver(common, ownEpochs));

        hear(handedOver(rescued, theirEpochs), 1, 2, 3);

        assertThat(chain.missedEnd()).contains(endOf(rescued));
    }

    @Test
    void butNotOnTheWordOfThoseWhoMayBeLying() {
        startOn(handedOver(common, 1));

        hear(rescued, 1, 2);

        assertThat(chain.missedEnd()).isEmpty();
    }

    @Test
    void norOnThatOfKeysThatHaveRetired() {
        startOn(handedOver(common, 1));
        node.peers.connected(3, SigningKey.generate().publicKey());

        hear(rescued, 1, 2, 3);

        assertThat(chain.missedEnd()).isEmpty();
    }

    @Test
    void norForARestartThatWasDroppedAndToWhichLiarsHaveLuredOneNode() {
        Lineage own = handedOver(common, 1);
        startOn(own);

        hear(own, 4, 5, 6);
        hear(rescued, 1, 2, 3);

        assertThat(chain.missedEnd()).isEmpty();
    }

    @Test
    void norTheLaterBlocksOfTheEpochThatSuchARestartEnds() {
        certifier.resumeAt(blockInPlaceOf(endOf(rescued)), common);
        hear(common, 4, 5, 6);

        hear(rescued, 1, 2, 3);
        assertThat(chain.missedEnd()).isEmpty();

        hear(rescued, 4);
        assertThat(chain.missedEnd()).contains(endOf(rescued));
    }

    /** A limit in the guarantees: a late disk hears the same after a true rescue, which it must join. */
    @Test
    void butItDoesIfItHearsThoseBeforeItsHonestPeers() {
        startOn(handedOver(common, 1));

        hear(rescued, 1, 2, 3);

        assertThat(chain.missedEnd()).contains(endOf(rescued));
    }

    @Test
    void itNeverGivesUpARestartForTheEndThatThisReplaced() {
        startOn(rescued);

        hear(handedOver(common, 2), 1, 2, 3, 4, 5, 6);

        assertThat(chain.missedEnd()).isEmpty();
    }

    @Test
    void andForAnotherRestartOnlyIfASupermajorityHas() {
        startOn(rescued);
        Lineage other = ended(common, true);

        hear(other, 1, 2, 3, 4);
        assertThat(chain.missedEnd()).isEmpty();

        hear(other, 5);
        assertThat(chain.missedEnd()).contains(endOf(other));
    }

    @Test
    void oneThatALiarHasShownTheLostEpochsStillFindsTheTrueOnes() {
        startOn(common);
        chain.receive(6, 3, handedOver(common, 2).changes());

        hear(rescued, 1, 2, 3);

        assertThat(chain.sweep(true)).containsExactly(rescued.newest());
    }

    /** What the honest answer does not fit the lost epoch, so they are suspects, and the liar is the source that it prefers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evenIfTheLiarGoesOnShowingThemAndTheTrueOnesGoFurther(boolean liarNamesTheTrueEpoch) {
        startOn(common);
        Lineage lost = handedOver(common, 1);
        Lineage further = handedOver(rescued, 1);
        hear(liarNamesTheTrueEpoch ? further : lost, 6);
        histories.put(6, lost);
        chain.receive(6, 3, lost.changes());
        List.of(1, 2, 3).forEach(peer -> chain.receive(peer, 4, further.changes()));

        hear(further, 1, 2, 3);

        assertThat(chain.sweep(true)).endsWith(further.newest());
    }

    /** A second rescue, from a later disk, may have given that restart up and kept this ledger's blocks. */
    @Test
    void aRestartBelowItsLedgerCountsOnlyOnceAnHonestPeerIsBeyondIt() {
        certifier.resumeAt(blockInPlaceOf(endOf(rescued)), common);
        chain.receive(1, 3, rescued.changes());

        hear(rescued, 1, 2);
        assertThat(chain.missedEnd()).isEmpty();

        hear(handedOver(rescued, 2), 1, 2, 3);
        assertThat(chain.missedEnd()).contains(endOf(rescued));
    }

    @Test
    void itAnswersClientsOnlyOnceASupermajorityNamesItsEpoch() {
        Lineage own = handedOver(common, 1);
        startOn(own);
        var gate = new ReadGate(certifier, node.peers, List.of());

        hear(own, 1, 2, 3);
        hear(rescued, 4, 5);
        hear(common, 6);
        gate.sweep();
        assertThat(gate.isOpen()).isFalse();
        assertThat(gate.dispute().orElseThrow()).contains("[4, 5]");

        hear(own, 6);
        gate.sweep();
        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void itGivesUpALogOfAnotherHistoryOnlyOnceItsLedgerIsConfirmed() {
        startOn(rescued);
        Event foreign = Event.create(
                Hash.ZERO,
                handedOver(common, 1).id(),
                new Slot(0, 0, 0),
                List.of(),
                0,
                Payload.EMPTY,
                _ -> Signature.of(new byte[Signature.BYTES]));
        var gate = new ReadGate(certifier, node.peers, List.of(foreign));

        hear(rescued, 1, 2, 3);
        assertThat(gate.takeAbandonedLog()).isEmpty();

        hear(rescued, 4);
        assertThat(gate.takeAbandonedLog()).hasValue(rescued.id().number());
    }

    private void startOn(Lineage own) {
        certifier.resumeAt(endOf(own), own);
    }

    /** For a minute, in which every peer answers from its own history. */
    private void hear(Lineage history, int... peers) {
        for (int id : peers) {
            histories.put(id, history);
            node.peers.get(id).claims(history.id(), Message.Listening.UNLESS_FAR_BEHIND, Message.Witness.YES);
            node.peers.compare(node.peers.get(id), certifier.lineage());
            node.peers.claims(id, endOf(history).height(), certifier.certified().height());
        }
        for (int millis = 0; millis < 60_000; millis += SWEEP_MILLIS) {
            chain.sweep(false);
            downloader.tick();
            while (!node.sent.isEmpty()) {
                answer(node.sent.removeFirst());
            }
            node.pass(SWEEP_MILLIS);
        }
    }

    private void answer(TestNode.Sent sent) {
        var asked = (Message.AskEpochs) sent.message();
        List<EpochChange> changes = histories.get(sent.peer()).changes().stream()
                .skip(asked.fromEpoch())
                .limit(8)
                .toList();
        downloader
                .receive(sent.peer(), new Message.Slice(asked, 0, true, new byte[1]))
                .ifPresent(_ -> chain.receive(sent.peer(), asked.fromEpoch(), changes));
    }

    private static BlsSignature signatureOn(Hash message) {
        return BlsSignature.of(Arrays.copyOf(message.bytes(), BlsSignature.BYTES));
    }

    private static BlockHeader endOf(Lineage lineage) {
        return lineage.changes().getLast().lastBlock().header();
    }

    private static BlockHeader blockInPlaceOf(BlockHeader end) {
        Hash none = Hash.ZERO;
        return new BlockHeader(
                end.height(), end.epoch(), 0, end.position(), 0, 0, none, none, none, none, none, Optional.empty());
    }

    private Lineage handedOver(Lineage from, int times) {
        return times == 0 ? from : handedOver(ended(from, false), times - 1);
    }

    private Lineage ended(Lineage from, boolean isRestart) {
        long epoch = from.id().number();
        long height = epoch + 1;
        var next = new Roster(epoch + 1, node.roster.seats());
        Hash unique = new Hash(++serial, 0, 0, 0);
        Hash actions = isRestart ? Outcome.DONE.leafHash(Ruling.restart(height).id()) : unique;
        var end = new BlockHeader(
                height, epoch, 0, height, 1, 0, unique, actions, unique, unique, unique, Optional.of(next.hash()));
        var all = new Certificate(
                BitSet.valueOf(new long[] {0b111_1111}),
                signatureOn(from.newest().shareMessage(end)));
        return from.thenTrusting(List.of(new EpochChange(new CertifiedHeader(end, all), next)));
    }
}
