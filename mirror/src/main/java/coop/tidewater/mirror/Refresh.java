package coop.tidewater.mirror;

import java.util.function.Supplier;

/** A proved read that is to be made, and its rows written. */
record Refresh(Refresh.Of kind, long subject, String detail) {
    enum Of {
        /** The accounts in scope, from the subject on. */
        ROLL,
        /** The same with a co-op's closed accounts, which takes far more reads. */
        SEARCH,
        ACCOUNT,
        /** The detail is the debtor, or empty for all. */
        CLAIMS,
        DEBTS,
        /** With the held credits. */
        SCHEDULES,
        SPACE,
        /** From the subject back to the post in the detail, which is known. */
        POSTS,
        /** The detail is the chain that they end with. */
        LINES;

        /** Its rows have members' texts or dates, so each is stored by itself. The others have only numbers, and are stored in bulk. */
        boolean isStoredApart() {
            return this != ROLL && this != SEARCH && this != ACCOUNT;
        }

        /** Unlike an old line or a text, which the network may have let go, the nodes must give it. */
        boolean isOwed() {
            return this == CLAIMS || this == DEBTS || this == SCHEDULES;
        }
    }

    /** It runs on a thread of its own, and gives what the writer is then to do. */
    interface Read extends Supplier<Runnable> {}

    Refresh(Of kind, long subject) {
        this(kind, subject, "");
    }

    /** The one that covers all of its subject. */
    Refresh whole() {
        return new Refresh(kind, subject);
    }
}
