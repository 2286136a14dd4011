package coop.tidewater.ledger.rules.governance;

import coop.tidewater.ledger.rules.ActingAccount;
import coop.tidewater.ledger.rules.Records;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Mending;
import coop.tidewater.protocol.state.NewNodeKeys;
import java.util.Optional;

/**
 * An operator seats new node keys with its own key alone. That is safe, since the seat stays with the same co-op, and agreement rests on
 * no punishment. The limits of a {@link Mending} keep Byzantine seats from ending epochs at will.
 */
public record Rekeying(Records records, Council council, long timeMillis) {
    public Verdict seat(ActingAccount signer, NewNodeKeys keys) {
        Seat seat = keys.seat();
        Governance governance = records.governance();
        if (!governance.operatorAccount(seat.id()).equals(Optional.of(signer.number()))) {
            return Verdict.NOT_AN_OPERATOR;
        }
        int creator = governance.roster().creatorOf(seat.id());
        Optional<Seat> old =
                creator < 0 ? Optional.empty() : Optional.of(governance.roster().seat(creator));
        Optional<Seat> sound = old.filter(seated -> !governance.hasConvicted(seated.nodeKey()));
        if (sound.equals(Optional.of(seat))) {
            return Verdict.KEY_IN_USE;
        }
        Mending mending = records.council().details().mendingOf(seat.id());
        Optional<PublicKey> entitled = sound.isPresent()
                ? sound.filter(_ -> timeMillis >= mending.nextKeysMillis()).map(Seat::operatorKey)
                : mending.reprieveAt(timeMillis).map(Mending.Reprieve::operatorKey);
        if (entitled.isEmpty()) {
            return Verdict.NEEDS_A_VOTE;
        }
        if (!entitled.get().equals(seat.operatorKey()) || !council.keepsItsAccount(seat)) {
            return Verdict.KEY_HELD_BY_ROSTER;
        }
        Change change = old.isPresent() ? new Change.Replace(keys.candidate()) : new Change.Admit(keys.candidate());
        Verdict verdict = council.checkForNow(change);
        if (verdict != Verdict.DONE) {
            return verdict;
        }
        if (old.filter(seated -> seated.nodeKey().equals(seat.nodeKey())
                        || seated.blockKey().equals(seat.blockKey()))
                .isPresent()) {
            return Verdict.KEY_IN_USE;
        }
        if (!council.epochEndsAnyway() && timeMillis < Mending.nextEpochMillis(governance)) {
            return Verdict.TOO_SOON;
        }
        // The proofs take milliseconds, so false ones use up the turn too.
        council.changeMending(
                seat.id(), used -> sound.isPresent() ? used.afterNewKeys(timeMillis) : used.withoutReprieve());
        if (!keys.isProved()) {
            return Verdict.POSSESSION_UNPROVED;
        }
        council.make(change);
        council.noteNewKeysOf(seat.id());
        council.change(changed -> changed.withLastSuspensionMillis(timeMillis));
        return Verdict.DONE;
    }
}
