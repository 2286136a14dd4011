package coop.tidewater.node.rescue;

import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.hashgraph.Admission;
import coop.tidewater.hashgraph.Hashgraph;
import coop.tidewater.hashgraph.Rules;
import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.node.config.Address;
import coop.tidewater.node.config.NodeKeys;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.EventRef;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Account;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Node 2 has lost its disk. Nodes 0 and 1 have decided round 0 with the liar's firm vote, and have signed its
 * block, so the liar can give out receipts. It then offers forks: a first vote for another judge, and a second that is therefore not firm.
 */
class ForkedVoterInARescueTest {
    private static final int LIAR = 3;

    private final List<NodeKeys> keys =
            Stream.generate(NodeKeys::generate).limit(4).toList();
    private final MemoryStore store = new MemoryStore();
    private Genesis genesis;
    private final Hashgraph signersGraph = new Hashgraph(4, Rules.standard(4));
    private final List<Event> signersLog = new ArrayList<>();

    @Test
    void aBlockThatAnHonestLogDecidesIsSavedWhateverIsOfferedBeforeIt() {
        genesis = found(Version.newest());
        Event[] candidates = {admit(0, 0), admit(1, 0), admit(LIAR, 0)};
        Event lostNodes = admit(2, 0);
        Event[] choosers = {admit(0, 1, candidates), admit(1, 1, candidates), admit(LIAR, 1, candidates)};
        IntStream.of(0, 1, LIAR).forEach(creator -> admit(creator, 2, choosers));
        Event dissenter =
                sign(choosers[2].slot(), List.of(candidates[2].ref(), candidates[1].ref(), lostNodes.ref()), 0);
        Event wavering = sign(new Slot(LIAR, 2, 0), List.of(dissenter.ref(), choosers[0].ref(), choosers[1].ref()), 0);
        assertThat(signersGraph.takeOrdered()).as("decided, and so signed").hasSize(1);

        var remains = new Remains(genesis);
        remains.add(offerOf(List.of(dissenter, wavering)));
        remains.add(offerOf(signersLog));

        assertThat(lastBlocksOf(remains)).as("that block, and the restart").hasSize(2);
    }

    /** Each event's clock shows its round. So a block's time shows whether it has ordered a panel. */
    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1"})
    void aRescueOrdersAsTheSignersVersionDid(int version, long newestOrderedRound) {
        genesis = found(version);
        Event[] tips = {};
        for (int round = 0; round <= 3; round++) {
            tips = new Event[] {admit(0, round, tips), admit(1, round, tips), admit(LIAR, round, tips)};
        }
        var remains = new Remains(genesis);
        remains.add(offerOf(signersLog));

        assertThat(lastBlocksOf(remains).get(1).header().timeMillis()).isEqualTo(newestOrderedRound);
    }

    @Test
    @ExpectedToFail(
            value = "limits-1: a rescue holds every block that it derives",
            withExceptions = AssertionError.class)
    void aRescueTakesNoMoreOfTheHeapForALongerLog() {
        genesis = found(Version.newest());
        Event[] tips = {};
        var heldBytes = new ArrayList<Long>();
        for (int round = 0; round <= 40; round++) {
            tips = new Event[] {admit(0, round, tips), admit(1, round, tips), admit(LIAR, round, tips)};
            if (round == 10 || round == 40) {
                try (Ledger ledger = Ledger.open(genesis, store.copy())) {
                    new LiveEngine(ledger).applyDecided(new LoggedEvents(signersLog, List.of()), _ -> false);
                    heldBytes.add(ledger.uncertifiedBytes());
                }
            }
        }

        assertThat(heldBytes.getLast()).isLessThan(2 * heldBytes.getFirst());
    }

    private List<LastBlocks.Uncertified> lastBlocksOf(Remains remains) {
        try (Ledger ledger = Ledger.open(genesis, store)) {
            return new LastBlocks(new StoppedLedger(() -> new LiveEngine(ledger)), remains, Hash.ZERO, Optional.empty())
                    .derive();
        }
    }

    private Genesis found(int version) {
        var seats = IntStream.range(0, 4)
                .mapToObj(id -> keys.get(id).seat(id, SigningKey.generate().publicKey(), Address.loopback(9700 + id)))
                .toList();
        try (var founding = Founding.inStore(store, 0)) {
            founding.addAccount(Account.member(SigningKey.generate().publicKey(), 1, 1));
            return founding.finish("test", new Roster(0, version, seats), Genesis.Discipline.STANDARD);
        }
    }

    private Event admit(int creator, long round, Event... parents) {
        Event event = sign(
                new Slot(creator, round, 0),
                Stream.of(parents)
                        .sorted(Comparator.comparing(parent -> parent.creator() != creator))
                        .map(Event::ref)
                        .toList(),
                round);
        assertThat(signersGraph.add(event)).isEqualTo(Admission.ADDED);
        signersLog.add(event);
        return event;
    }

    private Event sign(Slot slot, List<EventRef> parents, long timeMillis) {
        SigningKey key = keys.get(slot.creator()).nodeKey();
        return Event.create(
                genesis.hash(),
                EpochId.first(genesis.hash()),
                slot,
                parents,
                timeMillis,
                Payload.EMPTY,
                hash -> key.sign(hash.bytes()));
    }

    private byte[] offerOf(List<Event> events) {
        return Remains.encode(List.of(), Anchor.of(genesis), List.of(), new LoggedEvents(events, List.of()));
    }
}
