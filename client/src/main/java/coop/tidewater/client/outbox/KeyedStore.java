package coop.tidewater.client.outbox;

import coop.tidewater.client.Ending;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What a {@link KeyedOutbox} keeps. It serves one outbox, from any number of threads, and forgets nothing. Writes reach the disk in the
 * order in which they were begun. One that throws may be there or not.
 */
public interface KeyedStore {
    /**
     * @param request the hash of what was asked for
     * @param action empty if nothing was signed
     * @param opening of its sealed reference
     * @param ending empty until that is proved
     */
    record Filed(Hash request, Optional<Action> action, Optional<Opening> opening, Optional<Ending> ending) {
        /** Whether what the key asked for has not been done, and never will be. A store that may lack another action of the key's files no ending. */
        public boolean isNever() {
            return ending.filter(
                            end -> end.isNever(wasPaidByItsTreasury() ? Ending.Earlier.POSSIBLE : Ending.Earlier.NONE))
                    .isPresent();
        }

        /** A treasury pays once on those terms, whoever asks. */
        public boolean wasPaidByItsTreasury() {
            return ending.orElse(null) instanceof Ending.Applied(Action refused, Receipt receipt)
                    && receipt.outcome().verdict() == Verdict.ALREADY_PAID
                    && refused.credit()
                            .filter(credit -> credit.payer() != refused.signer())
                            .isPresent();
        }

        Filed endedBy(Ending end) {
            return new Filed(request, action, opening, Optional.of(end));
        }
    }

    /** One opening of the store. Its name is random, and later runs have higher numbers. */
    record Run(long number, String name) {}

    /** @param highest of the numbers in its {@link NumberRange} that keys have taken here, or 0 */
    record KnownFence(long number, PublicKey key, KnownFence.State state, long highest) {
        public enum State {
            /** It may never have applied. */
            SIGNED,
            /** It has applied, and a later copy of the store may have taken more of its numbers. */
            OPEN,
            /** Somebody else has used its numbers, as a run's first life has if that is resumed from a snapshot of its memory. */
            OVERTAKEN,
            /** Its run ended in order, or has been checked against the ledger. */
            CLOSED,
            /** Another store has signed it. */
            FOREIGN
        }

        KnownFence in(State next) {
            return new KnownFence(number, key, next, highest);
        }
    }

    /**
     * The store may lack keys of that account from before that run.
     *
     * @param fence those keys' actions have lower numbers
     */
    record Gap(Run foundBy, long fence, Gap.Extent extent) {
        public enum Extent {
            ANY_KEY,
            /** Only those that an {@link OlderPayment} may be of. */
            OLDER_PAYMENTS,
            /** The operator has said that no program will repeat one. */
            ACCEPTED
        }
    }

    /** A payment from the time of version 4's port, which is under no key here. That port ended each expiry in a mark of the key. */
    record OlderPayment(PublicKey key, int mark, long payee, long amount) {}

    /**
     * What version 4's port had stored of one account.
     *
     * @param newestMillis the time of its newest receipt, or 0
     * @param unfiled the positions of payments that it had found under no key
     */
    record OlderActions(Set<Long> numbers, Set<PublicKey> keys, long newestMillis, Set<Long> unfiled) {}

    /** What is stored of one account, beside its keys. */
    record Records(List<KnownFence> fences, Optional<Gap> gap, List<OlderPayment> olderPayments) {}

    interface Write {
        /** Until it is on the disk. */
        void await() throws IOException;
    }

    Run run();

    Optional<Run> runNamed(String name) throws IOException;

    /** Random, and the same in each copy of the file. */
    long identity();

    Optional<Filed> find(String key) throws IOException;

    /** @param number that the key takes, of an open fence of that account */
    Write put(String key, Filed filed, long account, OptionalLong number) throws IOException;

    /** The account's actions that have no ending. */
    List<Action> openActionsOf(long account) throws IOException;

    /** Of every account that any run has paid from. */
    Map<Long, Gap> gaps() throws IOException;

    Records recordsOf(long account) throws IOException;

    /** Empty unless version 4 wrote the store, and this account's payments of that time are yet to be {@linkplain #adopt adopted}. */
    Optional<OlderActions> olderActionsOf(long account) throws IOException;

    /** Adds them, all at once. A fence that it has already gets the new state and key, and a gap replaces the one before. */
    void add(long account, Records more) throws IOException;

    /** The same, and the account has no {@link #olderActionsOf} from then on. */
    void adopt(long account, Records more) throws IOException;
}
