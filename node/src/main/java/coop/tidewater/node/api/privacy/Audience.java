package coop.tidewater.node.api.privacy;

import coop.tidewater.protocol.api.Response;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.tree.Sort;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/** Who may have an answer. Seats, archives and the readers whom the operator trusts always may. {@link Permissions} finds out who belongs. */
public sealed interface Audience {
    enum Everyone implements Audience {
        ANYONE,
        /** Whoever can name a signed action. A row of a pay run can be guessed, so for that there seems to be no answer. */
        KNOWING_ITS_ID,
        /** The keys of any account. */
        MEMBERS,
        /** Only those who always may. */
        OPERATORS
    }

    /** The keys that the account keeps, its officers, and the readers that it names. */
    record Readers(long account) implements Audience {}

    /** Those, and a key that the account is about to remove. That may be the owner's, who needs the record to object, and must learn what has used an objection's number. */
    record Objectors(long account) implements Audience {}

    /** Those, its guardians, and a key that one of them has voted to give the account to. */
    record Guardians(long account) implements Audience {}

    /** Only the keys that the account keeps, and its officers. */
    record Owners(long account) implements Audience {}

    /** Those who are in a space or invited to it; or every member, if anyone may join it. */
    record InSpace(long space) implements Audience {}

    /** Those, whoever is on a roll that elects officers there, and whoever is on the roll that this part of its polls belongs to. */
    record Voters(long space, Sort<?, ?> sort, OptionalLong rollOrPoll) implements Audience {}

    /** Anyone, while the card has no other proof. Then those who may read the account, and for some months after an upgrade all members. */
    record OfOldCard(long account) implements Audience {}

    record AnyOf(List<Audience> audiences) implements Audience {}

    /** Any member may ask, and the answer says whose it is. */
    record ByAnswer(Function<Response, Audience> of) implements Audience {}

    /** Whoever has an action may send it, and have its receipt. Why it has none is told only to its signer. */
    record Sender(Item action) implements Audience {}
}
