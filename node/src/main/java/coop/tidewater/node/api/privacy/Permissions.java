package coop.tidewater.node.api.privacy;

import coop.tidewater.ledger.Ledger;
import coop.tidewater.ledger.execution.PastVersions;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.api.Pass;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.tree.Sorts;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Who belongs to an {@link Audience}, by the newest certified state. Nothing is remembered, so a right ends with the block that takes it away. */
public final class Permissions {
    private static final Duration FOR_OLD_LIBRARIES = Duration.ofDays(180);

    final Ledger ledger;
    final PassChecker passes;
    private final Privacy privacy;

    public Permissions(Ledger ledger, int seat, Privacy privacy) {
        this.ledger = ledger;
        this.privacy = privacy;
        this.passes = new PassChecker(ledger, seat, privacy);
    }

    /** A client that has shown no pass. */
    public Visitor stranger() {
        return privacy.isOpen() ? Visitor.TRUSTED : new Bearer(this, Optional.empty(), Optional.empty());
    }

    public Visitor bearerOf(Pass pass, Entrance entrance) {
        return privacy.isOpen() ? Visitor.TRUSTED : new Bearer(this, Optional.of(pass), Optional.of(entrance));
    }

    /** A seat says that it has checked the pass. That gains it nothing, since it may read everything. */
    public Visitor relayed(Pass pass) {
        return new Bearer(this, Optional.of(pass), Optional.empty());
    }

    boolean trusts(PublicKey key) {
        return privacy.trustedReaders().contains(key);
    }

    /** For a pass that is genuine. */
    boolean admit(Pass pass, Audience audience) {
        return trusts(pass.key()) || belongs(pass, audience) || isOfFederation(pass);
    }

    private boolean belongs(Pass pass, Audience audience) {
        return switch (audience) {
            case Audience.Everyone.ANYONE, Audience.Everyone.KNOWING_ITS_ID -> true;
            case Audience.Sender _, Audience.OfOldCard _ -> true;
            case Audience.Everyone.OPERATORS -> false;
            case Audience.Everyone.MEMBERS -> isMember(pass);
            case Audience.ByAnswer _ -> isMember(pass);
            case Audience.Readers(long account) -> isKept(pass) && reads(pass.account(), account);
            case Audience.Objectors(long account) ->
                pass.account() == account ? isMember(pass) : belongs(pass, new Audience.Readers(account));
            case Audience.Guardians(long account) ->
                belongs(pass, new Audience.Objectors(account))
                        || (isKept(pass) && isTrustee(pass.account(), account, _ -> true))
                        || isBeingGiven(account, pass.key());
            case Audience.Owners(long account) -> isKept(pass) && owns(pass.account(), account);
            case Audience.InSpace(long space) -> isKept(pass) && sees(pass.account(), space);
            case Audience.Voters voters ->
                isKept(pass)
                        && (sees(pass.account(), voters.space())
                                || new RollReader(ledger, voters.space()).admits(pass.account(), voters));
            case Audience.AnyOf(List<Audience> audiences) -> audiences.stream().anyMatch(each -> belongs(pass, each));
        };
    }

    /** Libraries from before version 4 know only the proof that shows when an account changes, and read a payee's card before most payments. */
    Audience mayWatch(long account) {
        long upgradeMillis = PastVersions.upTo(ledger.certified().header(), ledger.lineage())
                .ends()
                .lastMillis();
        return upgradeMillis >= 0 && timeMillis() < upgradeMillis + FOR_OLD_LIBRARIES.toMillis()
                ? Audience.Everyone.MEMBERS
                : new Audience.Objectors(account);
    }

    private boolean isMember(Pass pass) {
        return hasKey(pass.account(), pass.key());
    }

    /** A key that is about to be removed may be a thief's, who would use the delay. */
    private boolean isKept(Pass pass) {
        return keeps(pass.account(), pass.key());
    }

    boolean isLeaving(Pass pass) {
        return isMember(pass) && !isKept(pass);
    }

    private boolean keeps(long account, PublicKey key) {
        return accessOf(account).filter(access -> access.keeps(key)).isPresent();
    }

    boolean hasKey(long account, PublicKey key) {
        return accessOf(account).filter(access -> access.keys().contains(key)).isPresent();
    }

    private boolean reads(long reader, long account) {
        return owns(reader, account)
                || accessOf(account).filter(access -> access.hasReader(reader)).isPresent()
                || isNamed(reader, account);
    }

    private boolean owns(long reader, long account) {
        return reader == account || isTrustee(reader, account, Board::areOfficers);
    }

    /** By one of its keys. That ends when it becomes a treasury, whose officers could not strike such a reader off. */
    private boolean isNamed(long reader, long account) {
        var query = new Query.OfEntry<>(Sorts.READERS, account, reader);
        return ledger.account(account).flatMap(Account::tree).isPresent()
                && accessOf(account)
                        .filter(access -> access.board().areOfficers())
                        .isEmpty()
                && ledger.read(query)
                        .open(query)
                        .filter(key -> keeps(account, key))
                        .isPresent();
    }

    private boolean isTrustee(long trustee, long account, Predicate<Board> ofKind) {
        return accessOf(account)
                .map(Access::board)
                .filter(board -> ofKind.test(board) && board.placeOf(trustee) >= 0)
                .isPresent();
    }

    private boolean isBeingGiven(long account, PublicKey key) {
        return accessOf(account)
                .filter(access -> access.hasVoteFor(new Motion.KeepOnly(key)))
                .isPresent();
    }

    /** A space that is yet to be made has no audience, or its feed could be followed into a closed one. */
    private boolean sees(long member, long space) {
        return ledger.space(space).filter(Space::open).isPresent()
                || ledger.roleIn(member, space).isPresent();
    }

    private boolean isOfFederation(Pass pass) {
        Governance governance = ledger.governance();
        return governance.roster().seats().stream()
                        .anyMatch(seat -> seat.operatorKey().equals(pass.key())
                                || seat.nodeKey().equals(pass.key()))
                || governance.archives().listed().stream()
                        .anyMatch(archive -> archive.account() == pass.account() && isKept(pass));
    }

    private Optional<Access> accessOf(long account) {
        long timeMillis = timeMillis();
        return ledger.account(account).map(found -> found.accessAt(timeMillis));
    }

    long timeMillis() {
        return ledger.certified().header().timeMillis();
    }
}
