package coop.tidewater.migrate.v3.protocol.action;

import java.util.List;

/** What an operation is about, beside its signer's account. A node loads it ahead, and a feed follows it. */
public sealed interface Subject {
    Subject CREATED = new Created();
    Subject FEDERATION = new Federation();

    record AnAccount(long number) implements Subject {}

    record Payees(List<Operation.Transfer> rows) implements Subject {}

    record ASpace(long number) implements Subject {}

    record APost(long number) implements Subject {}

    /** What it {@linkplain Kind#creates creates}, whose number only its outcome has. */
    record Created() implements Subject {}

    /** The roster, its proposals or the archives. */
    record Federation() implements Subject {}
}
