package coop.tidewater.node.rescue;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.roster.EpochId;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one node has found, and the blocks that follow from it.
 *
 * @param headers the last is the restart, or a decided block that ends the epoch by itself
 * @param closing the epoch that the last of them ends
 * @param nonce what the restart has in place of events. It comes from the offers of the first plan of that restart
 * @param offers by id, the digest of the offer of each node that takes part
 * @param timeMillis ranks it among the plans of one rescue: when it was made, or just after all that its nodes have offered and endorsed
 */
record RescuePlan(
        byte[] remains,
        List<BlockHeader> headers,
        EpochId closing,
        Hash nonce,
        SortedMap<Integer, Hash> offers,
        long timeMillis) {
    private static final String DOMAIN = "commons/rescue-plan/2";

    /** How far a plan's time may be ahead of a clock. That limit rises, so no liar can use the times up. */
    static final long MAX_LEAD_MILLIS = ChronoUnit.MILLENNIA.getDuration().toMillis();

    RescuePlan {
        require(!headers.isEmpty() && headers.getLast().endsEpoch(), "the plan does not end in a restart");
        require(headers.getLast().epoch() == closing.number(), "the plan ends another epoch than it names");
    }

    /** Each offer has a salt of its own, so no two rescues have one nonce, and no two epochs that they begin one identity. */
    static Hash nonceOf(SortedMap<Integer, Hash> offers) {
        return Hash.of(encode(offers, new Encoder().text("commons/rescue-nonce/2")));
    }

    /** If so, none of those who take part can have seen its restart before their offers. */
    boolean hasItsOwnNonce() {
        return nonce.equals(nonceOf(offers));
    }

    RescuePlan again(SortedMap<Integer, Hash> newOffers, long nowMillis) {
        return new RescuePlan(remains, headers, closing, nonce, newOffers, nowMillis);
    }

    BlockHeader restart() {
        return headers.getLast();
    }

    /** False if the last block was decided. Its certificate may then have been made before, and the next epoch have run. */
    boolean beginsAFreshEpoch() {
        return restart().isRestart();
    }

    /** What the operators agree on. It covers all of the plan. */
    Hash hash(Hash network) {
        var out = new Encoder().text(DOMAIN);
        network.encode(out);
        encode(out);
        return Hash.of(out);
    }

    List<Seat> takingPart(Roster roster) {
        return roster.seats().stream()
                .filter(seat -> offers.containsKey(seat.id()))
                .toList();
    }

    List<Integer> leftOut(Roster roster) {
        return roster.seats().stream()
                .map(Seat::id)
                .filter(id -> !offers.containsKey(id))
                .toList();
    }

    static RescuePlan decode(Decoder in) {
        byte[] remains = in.bytes(Integer.MAX_VALUE);
        List<BlockHeader> headers = in.list(Integer.MAX_VALUE, BlockHeader::decode);
        EpochId closing = EpochId.decode(in);
        Hash nonce = Hash.decode(in);
        var offers = new TreeMap<Integer, Hash>();
        in.list(Integer.MAX_VALUE, from -> Map.entry(from.varint(Integer.MAX_VALUE), Hash.decode(from)))
                .forEach(offer -> offers.put(offer.getKey(), offer.getValue()));
        return new RescuePlan(remains, headers, closing, nonce, offers, in.varint());
    }

    void encode(Encoder out) {
        closing.encode(out.bytes(remains).list(headers, BlockHeader::encode));
        nonce.encode(out);
        encode(offers, out).varint(timeMillis);
    }

    private static Encoder encode(SortedMap<Integer, Hash> offers, Encoder out) {
        return out.list(
                List.copyOf(offers.entrySet()), (offer, to) -> offer.getValue().encode(to.varint(offer.getKey())));
    }

    String describe(Roster roster) {
        return "The network would restart at block %d, position %d. That saves %d blocks that have no certificate, and ends epoch %d, of the nodes %s.%s"
                .formatted(
                        restart().height(),
                        restart().position(),
                        headers().size() - 1,
                        roster.epoch(),
                        roster.seats().stream().map(Seat::id).toList(),
                        Version.isRetired(roster.version()) && beginsAFreshEpoch()
                                ? " It moves the network to version " + Version.oldest() + "."
                                : "");
    }

    void requireEnoughOf(Roster roster) {
        int count = takingPart(roster).size();
        Rescue.check(
                count >= roster.supermajority(),
                "only %d nodes of epoch %d would take part, and %d are needed"
                        .formatted(count, roster.epoch(), roster.supermajority()));
    }
}
