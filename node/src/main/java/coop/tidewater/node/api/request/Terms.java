package coop.tidewater.node.api.request;

import static coop.tidewater.node.api.privacy.Audience.Everyone.ANYONE;
import static coop.tidewater.node.api.privacy.Audience.Everyone.KNOWING_ITS_ID;
import static coop.tidewater.node.api.privacy.Audience.Everyone.MEMBERS;
import static coop.tidewater.node.api.privacy.Audience.Everyone.OPERATORS;
import static coop.tidewater.node.api.request.Terms.Cost.ACTION;
import static coop.tidewater.node.api.request.Terms.Cost.BULK;
import static coop.tidewater.node.api.request.Terms.Cost.DISK;
import static coop.tidewater.node.api.request.Terms.Cost.MEMORY;
import static coop.tidewater.node.api.request.Terms.Cost.SEARCH;

import coop.tidewater.node.api.privacy.Audience;
import coop.tidewater.node.api.privacy.Concerned;
import coop.tidewater.protocol.api.Request;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.state.Owner;
import coop.tidewater.protocol.tree.Sorts;

/**
 * The one table of what each request costs, and who may have its answer. No row is a default: a new kind of request or of query does not
 * compile until it has its own.
 *
 * @param minPosition the node must have reached it
 */
public record Terms(Cost cost, Audience audience, long minPosition) {
    /** It decides where a request waits. The time that it then takes is measured, and charged to its sender. */
    public enum Cost {
        /** The check of a signature, and a place among the pending actions. */
        ACTION,
        /** Less than waking another thread would. */
        MEMORY,
        /** A few reads of the disk. */
        DISK,
        /** It may go through a block, or through an account's lines. */
        SEARCH,
        /** Its answer may be of megabytes. */
        BULK
    }

    public static Terms of(Request request) {
        return switch (request) {
            case Request.Submit submit -> new Terms(ACTION, new Audience.Sender(submit.action()), 0);
            case Request.Status _ -> new Terms(DISK, ANYONE, 0);
            case Request.FetchReceipt _ -> new Terms(DISK, KNOWING_ITS_ID, 0);
            case Request.ReceiptOfRow asked -> new Terms(DISK, Concerned.with(asked.row()), 0);
            case Request.Read read -> of(read.query(), read.minPosition());
            case Request.Lines lines ->
                new Terms(
                        SEARCH,
                        new Audience.Readers(lines.account()),
                        lines.end().position());
            case Request.AccountSince since -> new Terms(SEARCH, new Audience.Readers(since.account()), 0);
            case Request.EntryOf entry -> new Terms(SEARCH, new Audience.Objectors(entry.signer()), 0);
            case Request.EntryAt entry -> new Terms(SEARCH, Concerned.WITH_THE_ENTRY, entry.position());
            case Request.HeadersAround _ -> new Terms(BULK, ANYONE, 0);
            case Request.StateHashAt hash -> new Terms(SEARCH, OPERATORS, hash.position());
            case Request.Blocks _, Request.FirstKeptBlock _ -> new Terms(BULK, OPERATORS, 0);
        };
    }

    private static Terms of(Query<?> query, long at) {
        return switch (query) {
            case Query.OfGovernance _, Query.OfCouncil _ -> new Terms(DISK, ANYONE, at);
            case Query.OfListedCard _ -> new Terms(MEMORY, ANYONE, at);
            case Query.OfCard card -> new Terms(MEMORY, new Audience.OfOldCard(card.account()), at);
            case Query.OfAccess access -> new Terms(DISK, new Audience.Guardians(access.account()), at);
            case Query.OfSpace _ -> new Terms(MEMORY, MEMBERS, at);
            case Query.OfCoop _, Query.OfPeriod _, Query.OfErasures _ -> new Terms(DISK, MEMBERS, at);
            case Query.OfNewestPost newest -> new Terms(DISK, new Audience.InSpace(newest.space()), at);
            case Query.OfPost _, Query.OfPostRecord _ -> new Terms(DISK, Concerned.WITH_THE_POST, at);
            case Query.OfAccount own -> new Terms(MEMORY, new Audience.Objectors(own.account()), at);
            case Query.OfNumber number -> new Terms(DISK, new Audience.Objectors(number.account()), at);
            case Query.OfRun run -> new Terms(DISK, new Audience.Objectors(run.payer()), at);
            case Query.OfEntry<?, ?> entry
            when Sorts.isOfPolls(entry.sort()) -> new Terms(DISK, Concerned.with(entry), at);
            case Query.OfEntries<?, ?> entries
            when Sorts.isOfPolls(entries.sort()) -> new Terms(BULK, Concerned.with(entries), at);
            case Query.OfEntry<?, ?> entry -> new Terms(DISK, ofTree(entry.owner()), at);
            case Query.OfEntries<?, ?> entries -> new Terms(BULK, ofTree(entries.owner()), at);
            case Query.OfTenants tenants -> new Terms(BULK, ofTree(tenants.owner()), at);
            case Query.OfPage _ -> new Terms(BULK, OPERATORS, at);
        };
    }

    /** A proof shows the owner's record, and whole pages of its tree. */
    private static Audience ofTree(Owner owner) {
        return switch (owner.kind()) {
            case ACCOUNT -> new Audience.Objectors(owner.number());
            case SPACE -> new Audience.InSpace(owner.number());
            case COOP -> MEMBERS;
        };
    }
}
