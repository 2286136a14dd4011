package coop.tidewater.protocol.state;

import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.wire.Codec;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.Max;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What version 4 adds to the {@link Governance}. It is a record of its own, since older programs read that one before they pay, and must
 * still be able to.
 *
 * @param bundles the proposals whose change is a {@link Change.Bundle}
 * @param proxies of seated operators only, and one for each at most
 * @param proxyVotes of open proposals
 */
public record CouncilRecord(
        @Max(Roster.MAX_SEATS * Proposal.MAX_OPEN_PER_OPERATOR)
        List<Proposal> bundles,

        @Max(Roster.MAX_SEATS) List<SeatProxy> proxies,

        @Max(Roster.MAX_SEATS * Proposal.MAX_OPEN_PER_OPERATOR)
        List<ProxyVotes> proxyVotes,

        @Max(Seat.MAX_ID + 1) List<Mending> mendings,
        @Max(Seat.MAX_ID + 1) List<SeatCard> cards)
        implements StateRecord {
    public static final CouncilRecord EMPTY = new CouncilRecord(List.of(), List.of(), List.of(), List.of(), List.of());
    private static final Codec<CouncilRecord> CODEC = Codec.of(CouncilRecord.class);

    public Optional<SeatProxy> proxyOf(int seat) {
        return proxies.stream().filter(proxy -> proxy.seat() == seat).findFirst();
    }

    public ProxyVotes proxyVotesOn(long proposal) {
        return proxyVotes.stream()
                .filter(votes -> votes.proposal() == proposal)
                .findFirst()
                .orElse(ProxyVotes.none(proposal));
    }

    public CouncilRecord withBundles(List<Proposal> changed) {
        return new CouncilRecord(changed, proxies, proxyVotes, mendings, cards);
    }

    public CouncilRecord withProxies(List<SeatProxy> changed) {
        return new CouncilRecord(bundles, changed, proxyVotes, mendings, cards);
    }

    public CouncilRecord withProxyVotes(List<ProxyVotes> changed) {
        return new CouncilRecord(bundles, proxies, changed, mendings, cards);
    }

    public Mending mendingOf(int seat) {
        return mendings.stream()
                .filter(mending -> mending.seat() == seat)
                .findFirst()
                .orElse(Mending.unused(seat));
    }

    public CouncilRecord changing(int seat, UnaryOperator<Mending> change) {
        Mending changed = change.apply(mendingOf(seat));
        if (changed.equals(mendingOf(seat))) {
            return this;
        }
        List<Mending> all = Stream.concat(mendings.stream().filter(other -> other.seat() != seat), Stream.of(changed))
                .toList();
        return new CouncilRecord(bundles, proxies, proxyVotes, all, cards);
    }

    public SeatCard cardOf(int seat) {
        return cards.stream().filter(card -> card.seat() == seat).findFirst().orElse(SeatCard.blank(seat));
    }

    public CouncilRecord withCard(SeatCard card) {
        List<SeatCard> all = Stream.concat(
                        cards.stream().filter(other -> other.seat() != card.seat()),
                        card.equals(SeatCard.blank(card.seat())) ? Stream.empty() : Stream.of(card))
                .toList();
        return new CouncilRecord(bundles, proxies, proxyVotes, mendings, all);
    }

    public static CouncilRecord decode(Decoder in) {
        return CODEC.decode(in);
    }

    @Override
    public void encode(Encoder out) {
        CODEC.encode(this, out);
    }
}
