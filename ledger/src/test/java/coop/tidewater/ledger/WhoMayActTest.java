package coop.tidewater.ledger;

import static coop.tidewater.ledger.AccessTest.trustees;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.ledger.store.MemoryStore;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Opening;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.action.SealedTransfer;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.action.ShareReferences;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.claim.ClaimChange;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Who may do what in each standing (docs/MEMBERS.md, and the operations in docs/PROTOCOL.md). The actor begins as a steward, guardian,
 * officer, admin, voter and creditor, so the first column shows that nothing but the standing refuses an action.
 */
class WhoMayActTest {
    enum Column {
        ACTIVE,
        FROZEN,
        LOCKED,
        LEAVING_KEY,
        REMOVED_KEY,
        CLOSED,
        TREASURYS_KEY,
        OUT_OF_OFFICE,
        INVITED
    }

    private static final String TABLE = """
            + - - - - + - + -  transfer
            + - - - - + - + -  sealed transfer
            + - - - - + - + -  pay a request
            + - - - - + - + -  pay a run
            + - - - - - - + -  pay for a record
            + - - - - - - + -  grant a rent
            + - - - - + + + -  collect a rent
            + - - - - - + + -  send an invoice
            + - - - - + + + -  decline an invoice
            + - - - - + - + -  accept an invoice
            + - - - - + - + -  forgive an invoice
            + - - - - + + + -  share references
            + - - - - + - + -  name a reader
            + - - - - + - + +  rotate the key
            + - - - - + - + -  add a key
            + - + + - + - + -  vote for guardians
            + - + + - + - + -  vote to recover
            + + + + - + - + -  halt
            + + + - - + + - -  recover a ward
            + + - - - + + - -  halt a treasury
            + + - - - + + - -  vote for officers
            + - - - - + + - -  approve a payment
            + - - - - + + - -  repeal bylaws
            + + - - - + - + -  cast a ballot
            + - - - - - - + -  call an election
            + - - - - - + + -  draw a roll
            + - - - - - + + -  open a poll
            + - - - - - + + -  create a space
            + - - - - - + + -  create a closed space
            + - - - - - + + -  join
            + - - - - - + + -  invite
            + - - - - - + + -  expel
            + - - - - - + + -  post
            + - - - - - + + -  write a record
            + - - - - + + + -  set a role
            + - - - - + + + -  erase
            + - - - - + + + -  leave
            + - - - - - + - -  enrol
            + - - - - - + - -  offer an account
            + - - - - - - - -  offer an account with a balance
            + - - - - - + - -  set a credit limit
            - - - - - - - - -  appoint a steward
            - - - - - - - - -  dismiss a steward
            - - - - - - - - -  freeze
            - - - - - - - - -  propose an issue
            """;

    private static final long FRIEND = 1;
    private static final long WARD = 2;
    private static final long TREASURY = 3;
    private static final SigningKey NEW_KEY = Town.key("new");
    private static final SigningKey TABLET = Town.key("tablet");
    private static final Duration DELAY = Duration.ofDays(3);

    private final Town town = new Town().withLongestGap(Duration.ofDays(1));
    private final MemoryStore store = town.founded.copy();
    private final Ledger ledger = open(store);
    private long actor = Town.STEWARD;
    private SigningKey key = Town.keyOf(actor);
    private final long space = create(actor, new Operation.CreateSpace("Hall", true));
    private final long otherSpace = create(FRIEND, new Operation.CreateSpace("Yard", true));
    private final long post = create(actor, operation("post"));
    private final long roll = create(actor, operation("draw a roll"));
    private final long poll = create(actor, opening("An earlier question?"));

    @ParameterizedTest
    @EnumSource
    void eachStandingAllowsWhatTheTableSays(Column column) {
        takeOffice();
        enter(column);

        SoftAssertions.assertSoftly(softly -> TABLE.lines().forEach(row -> {
            String deed = row.substring(2 * Column.values().length).strip();
            Optional<Verdict> verdict = town.attempt(open(store.copy()), actor, key, operation(deed));
            softly.assertThat(verdict.filter(found -> found == Verdict.DONE || found == Verdict.APPROVED)
                            .isPresent())
                    .as("%s, %s: %s", column, deed, verdict)
                    .isEqualTo(row.charAt(2 * List.of(Column.values()).indexOf(column)) == '+');
        }));
    }

    private void takeOffice() {
        town.vote(ledger, new Change.SetCeiling(List.of(Town.COOP), 50));
        does(FRIEND, new Operation.Join(space));
        does(5, new Operation.Join(space));
        does(actor, new Operation.SetRole(space, 5, Role.ADMIN));
        does(FRIEND, rent(FRIEND, Town.keyOf(FRIEND), actor));
        does(FRIEND, new Operation.ChangeClaim(FRIEND, ClaimChange.bill(actor, "Theirs", 5, 0)));
        does(actor, new Operation.ChangeClaim(actor, ClaimChange.bill(FRIEND, "Ours", 5, 0)));
        does(WARD, guardians(WARD, actor, 5, 6));
        does(TREASURY, officers(TREASURY, actor, 5, 6));
        var bylaws = new Operation.AdoptBylaws(TREASURY, Optional.of(new Bylaws(space, roll, 2, 3_600)));
        does(5, bylaws);
        does(6, bylaws);
    }

    private void enter(Column column) {
        switch (column) {
            case ACTIVE -> does(actor, guardians(actor, 9, 10));
            case FROZEN -> {
                enter(Column.ACTIVE);
                town.vote(ledger, new Change.SetFrozen(actor, true));
            }
            case LOCKED -> {
                enter(Column.ACTIVE);
                does(9, new Operation.Vote(actor, Motion.HALT));
            }
            case LEAVING_KEY -> {
                does(actor, new Operation.AddKey(NewKey.forRotation(TABLET, actor)));
                assertThat(town.attempt(
                                ledger, actor, TABLET, new Operation.Vote(actor, new Motion.Revoke(key.publicKey()))))
                        .contains(Verdict.DONE);
            }
            case REMOVED_KEY -> {
                enter(Column.LEAVING_KEY);
                town.run(ledger, DELAY.toMillis());
            }
            case CLOSED -> {
                var wish = new Mandate.Departure(key.publicKey(), OptionalInt.empty());
                does(actor, new Operation.Vote(actor, new Motion.Grant(wish)));
                does(actor, new Depart(actor, OptionalInt.empty()));
            }
            case TREASURYS_KEY -> does(actor, officers(actor, 9, 10));
            case OUT_OF_OFFICE -> {
                for (long trustee : List.of(5L, 6L)) {
                    does(trustee, officers(TREASURY, 5, 6));
                    does(trustee, guardians(WARD, 5, 6));
                }
                town.run(ledger, DELAY.toMillis());
                OptionalInt coop = OptionalInt.of(Town.COOP);
                does(actor, new Operation.Vote(actor, new Motion.Grant(new Mandate.Departure(key.publicKey(), coop))));
                does(actor, new Depart(actor, coop)); // A move ends a stewardship.
            }
            case INVITED -> {
                key = Town.key("ticket");
                actor = create(
                        actor, new Operation.OfferAccount(NewKey.forEnrolment(key), 3_600, OptionalLong.empty()));
                does(FRIEND, new Operation.Transfer(actor, 50));
            }
        }
    }

    private Operation opening(String question) {
        return new Operation.OpenPoll(
                space, roll, new Question(question, List.of("a", "b"), 1), 2, town.nowMillis() + 2 * DELAY.toMillis());
    }

    private Operation operation(String deed) {
        NewKey recruit = NewKey.forEnrolment(NEW_KEY);
        var envelope = Operation.Publish.of(Post.mailboxOf(FRIEND), new byte[8]);
        var request = new Operation.PayRequest(FRIEND, 1, "No. 1", town.nowMillis() / 1000);
        return switch (deed) {
            case "transfer" -> new Operation.Transfer(FRIEND, 1);
            case "sealed transfer" ->
                new SealedTransfer(1, Opening.of("Tea").commitment(), List.of(ClaimKey.markOf("Theirs")), envelope);
            case "pay a request" -> request;
            case "pay a run" -> new PaymentRun("Wages", List.of(new Operation.Transfer(FRIEND, 1))).batch(0);
            case "pay for a record" -> put(Optional.of(new Fee(FRIEND, 1)));
            case "grant a rent" -> rent(actor, key, FRIEND);
            case "collect a rent" -> new Operation.Collect(FRIEND, "Rent", actor, 3);
            case "send an invoice" -> new Operation.ChangeClaim(actor, ClaimChange.bill(FRIEND, "New", 5, 0));
            case "decline an invoice" -> new Operation.ChangeClaim(actor, ClaimChange.decline(FRIEND, "Theirs", 5));
            case "accept an invoice" -> new Operation.ChangeClaim(actor, ClaimChange.accept(FRIEND, "Theirs", 5));
            case "forgive an invoice" ->
                new Operation.ChangeClaim(actor, ClaimChange.forgive(FRIEND, "Ours", ClaimKey.INVOICE, 5));
            case "share references" -> new ShareReferences(envelope);
            case "name a reader" -> new Operation.NameReader(FRIEND, true);
            case "rotate the key" -> new Operation.RotateKey(NewKey.forRotation(NEW_KEY, actor));
            case "add a key" -> new Operation.AddKey(NewKey.forRotation(NEW_KEY, actor));
            case "vote for guardians" -> guardians(actor, 7, 8);
            case "vote to recover" -> new Operation.Recover(actor, NewKey.forRotation(NEW_KEY, actor));
            case "halt" -> new Operation.Vote(actor, Motion.HALT);
            case "recover a ward" -> new Operation.Recover(WARD, NewKey.forRotation(NEW_KEY, WARD));
            case "halt a treasury" -> new Operation.Vote(TREASURY, Motion.HALT);
            case "vote for officers" -> officers(TREASURY, 7, 8);
            case "approve a payment" -> new Operation.PayFrom(TREASURY, request);
            case "repeal bylaws" -> new Operation.AdoptBylaws(TREASURY, Optional.empty());
            case "cast a ballot" -> new Operation.CastBallot(space, poll, roll, List.of(0));
            case "call an election" ->
                new Operation.CallElection(space, roll, new Slate(TREASURY, Board.ofOfficers(trustees(7, 8), 2)));
            case "draw a roll" ->
                new Operation.DrawRoll(space, OptionalLong.empty(), List.of(Town.STEWARD, 5L, 6L), true);
            case "open a poll" -> opening("?");
            case "create a space" -> new Operation.CreateSpace("New", true);
            case "create a closed space" -> new Operation.CreateClosedSpace("New", false);
            case "join" -> new Operation.Join(otherSpace);
            case "invite" -> new Operation.Invite(space, 7);
            case "expel" -> new Operation.Expel(space, FRIEND, true);
            case "post" -> Operation.Publish.unsalted(space, new byte[8]);
            case "write a record" -> put(Optional.empty());
            case "set a role" -> new Operation.SetRole(space, FRIEND, Role.MODERATOR);
            case "erase" -> Town.erasure(ledger, post);
            case "leave" -> new Operation.Leave(space);
            case "enrol" -> new Operation.Enrol(recruit);
            case "offer an account" -> new Operation.OfferAccount(recruit, 600, OptionalLong.empty());
            case "offer an account with a balance" -> new OfferWithBalance(recruit, 600, 1, 0, "");
            case "set a credit limit" -> new SetCreditLimit(FRIEND, 5);
            case "appoint a steward" -> new Operation.AppointSteward(recruit);
            case "dismiss a steward" -> new Operation.DismissSteward(Town.STEWARD);
            case "freeze" -> new Operation.SetFrozen(FRIEND, true);
            case "propose an issue" -> new Operation.Propose(new Change.Issue(actor, 1));
            default -> throw new IllegalArgumentException(deed);
        };
    }

    private Operation put(Optional<Fee> fee) {
        var write = new RecordWrite.Put("hall", 0, new SpaceRecord.Content(new byte[1], 0, false));
        return new WriteRecords(space, List.of(write), fee, OptionalLong.empty());
    }

    private static Operation rent(long tenant, SigningKey key, long landlord) {
        return new Operation.Vote(
                tenant, new Motion.Grant(new Mandate.Monthly(key.publicKey(), "Rent", landlord, 3, 0)));
    }

    private static Operation guardians(long ward, long... guardians) {
        return new Operation.Vote(ward, new Motion.Appoint(Board.ofGuardians(trustees(guardians), 2, DELAY)));
    }

    private static Operation officers(long treasury, long... officers) {
        return new Operation.Vote(treasury, new Motion.Appoint(Board.ofOfficers(trustees(officers), 2)));
    }

    private Ledger open(MemoryStore from) {
        return Ledger.open(town.genesis, from, Runnable::run, PaidOnceTest.EVERY_BLOCK);
    }

    private long create(long signer, Operation operation) {
        return town.perform(ledger, signer, operation).created().orElseThrow();
    }

    private void does(long signer, Operation operation) {
        assertThat(town.perform(ledger, signer, operation).verdict())
                .as("%s", operation)
                .isIn(Verdict.DONE, Verdict.APPROVED);
    }
}
