package coop.tidewater.node.startup;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.ledger.genesis.Founding;
import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.Certificate;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.crypto.BlsSecretKey;
import coop.tidewater.protocol.crypto.BlsSignature;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.event.Payload;
import coop.tidewater.protocol.event.Slot;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes made-up actions through a small ledger in memory, so that the JIT has compiled their path before members' actions come. Nothing
 * in it is signed, and it shares nothing with the node's own ledger.
 */
public final class Rehearsal {
    public static final int BLOCKS = 250;
    public static final int SEATS = 4;
    public static final int ACTIONS_PER_EVENT = 24;

    private static final int MEMBERS = 4_096;
    private static final int SPACES = 64;
    private static final int TEXT_BYTES = 120;
    private static final long BLOCK_MILLIS = 1_000;
    private static final long FOUNDED_MILLIS = 1L << 41;
    private static final Signature UNSIGNED = Signature.of(new byte[Signature.BYTES]);
    private static final Certificate UNCERTIFIED =
            new Certificate(BitSet.valueOf(new byte[] {7}), BlsSignature.of(new byte[BlsSignature.BYTES]));

    private final Ledger ledger;
    private final Hash network;
    private final SplittableRandom dice = new SplittableRandom(1);
    private long number;

    private Rehearsal(Ledger ledger) {
        this.ledger = ledger;
        this.network = ledger.genesis().hash();
    }

    /** Gives the number of actions that succeeded. */
    public static long run() {
        var store = new MemoryStore();
        try (Ledger ledger = Ledger.open(found(store), store)) {
            return IntStream.range(0, BLOCKS)
                    .mapToLong(new Rehearsal(ledger)::makeBlock)
                    .sum();
        }
    }

    private static Genesis found(MemoryStore store) {
        try (Founding founding = Founding.inStore(store, FOUNDED_MILLIS)) {
            IntStream.range(0, SPACES).forEach(_ -> founding.addSpace("", true));
            for (int member = 0; member < MEMBERS; member++) {
                founding.addAccount(Account.member(keyOf(member), member % SEATS, Integer.MAX_VALUE));
                founding.grant(member, member % SPACES, Role.MEMBER);
            }
            List<Seat> seats = IntStream.range(0, SEATS)
                    .mapToObj(id -> new Seat(
                            id,
                            keyOf(-1 - id),
                            BlsSecretKey.generate().publicKey(),
                            keyOf(MEMBERS + id),
                            Seat.NO_ADDRESS))
                    .toList();
            return founding.finish("rehearsal", new Roster(0, seats), Genesis.Discipline.OFF);
        }
    }

    private static PublicKey keyOf(int owner) {
        return PublicKey.of(Hash.of(new Encoder().fixed64(owner)).bytes());
    }

    private long makeBlock(int round) {
        long timeMillis = FOUNDED_MILLIS + round * BLOCK_MILLIS;
        List<CheckedEvent> events = IntStream.range(0, SEATS)
                .mapToObj(seat -> Event.create(
                        network,
                        ledger.committee().id(),
                        new Slot(seat, round, 0),
                        List.of(),
                        timeMillis,
                        payload(),
                        _ -> UNSIGNED))
                .map(event -> CheckedEvent.of(event, ledger.committee(), _ -> true))
                .toList();
        BlockHeader header =
                ledger.apply(0, round, timeMillis, events).orElseThrow().header();
        Receipts receipts = ledger.certify(new CertifiedHeader(header, UNCERTIFIED));
        var replies = new Encoder();
        for (int index = 0; index < receipts.size(); index += 2) {
            new Response.Receipted(receipts.receipt(index)).encode(replies.clear());
            new Response.Value(ledger.read(new Query.OfAccount(dice.nextInt(MEMBERS)))).encode(replies);
        }
        return IntStream.range(0, receipts.size())
                .filter(index -> receipts.outcome(index).succeeded())
                .count();
    }

    private Payload payload() {
        var wire = new Encoder();
        Payload.of(Stream.generate(this::submit).limit(ACTIONS_PER_EVENT).toList())
                .encode(wire);
        return Decoder.whole(wire.toBytes(), Payload::decode);
    }

    private Item submit() {
        int member = dice.nextInt(MEMBERS);
        Operation operation = dice.nextInt(4) == 0
                ? Operation.Publish.of(member % SPACES, new byte[TEXT_BYTES])
                : new Operation.Transfer((member + dice.nextInt(1, MEMBERS)) % MEMBERS, dice.nextInt(1, 100_000));
        Action action =
                Action.create(network, member, keyOf(member), ++number, Action.NO_EXPIRY, operation, _ -> UNSIGNED);
        var request = new Encoder();
        new Request.Submit(action.toItem(), false).encode(request);
        var _ = Decoder.whole(request.toBytes(), Request::decode);
        var _ = ledger.affiliation(member);
        var _ = ledger.standing(action);
        var _ = ledger.overQuota(action);
        return action.toItem();
    }
}
