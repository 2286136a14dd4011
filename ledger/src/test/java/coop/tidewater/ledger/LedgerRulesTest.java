package coop.tidewater.ledger;

import static coop.tidewater.ledger.Town.BALANCE;
import static coop.tidewater.ledger.Town.COMMONS;
import static coop.tidewater.ledger.Town.STEWARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coop.tidewater.ledger.blocks.Receipts;
import coop.tidewater.ledger.execution.Applied;
import coop.tidewater.ledger.execution.CheckedEvent;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Standing;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Roles;
import coop.tidewater.protocol.state.Space;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerRulesTest {
    private final Town town = new Town();
    private final Ledger ledger = town.open();

    @Test
    void creditsMoveButAreNeverOverdrawn() {
        expect(Verdict.DONE, 1, new Operation.Transfer(2, 60));
        expect(Verdict.INSUFFICIENT_FUNDS, 1, new Operation.Transfer(2, 41));
        expect(Verdict.INSUFFICIENT_FUNDS, 1, new Operation.Transfer(2, Long.MAX_VALUE));
        expect(Verdict.NO_SUCH_ACCOUNT, 1, new Operation.Transfer(Long.MAX_VALUE, 1));
        expect(Verdict.DONE, 1, new Operation.Transfer(1, 40));

        assertThat(account(1).balance()).isEqualTo(40);
        assertThat(account(2).balance()).isEqualTo(160);
        assertThat(ledger.certified().header().position())
                .as("refused actions take positions too")
                .isEqualTo(5);
    }

    @Test
    void aRoundTellsHowManyOfEachEventsItemsTookAPosition() {
        Action first = town.action(1, new Operation.Transfer(2, 1));
        Action refused = town.action(1, new Operation.Transfer(2, Long.MAX_VALUE));
        List<CheckedEvent> events = Stream.of(
                        List.of(first, first), List.<Action>of(), List.of(first), List.of(refused))
                .map(actions -> new CheckedEvent(Hash.ZERO, 0, actions, List.of()))
                .toList();

        assertThat(town.apply(ledger, events).placedByEvent()).containsExactly(1, 0, 0, 1);
    }

    @Test
    void onlyAStewardEnrolsAndIntoTheirOwnCoop() {
        NewKey key = NewKey.forEnrolment(Town.key("newcomer"));
        expect(Verdict.NOT_A_STEWARD, 1, new Operation.Enrol(key));
        long newcomer = town.perform(ledger, STEWARD, new Operation.Enrol(key))
                .created()
                .orElseThrow();

        assertThat(account(newcomer)).isEqualTo(Account.member(key.key(), 7, 0));
    }

    @Test
    void aNewKeyThatNobodyIsShownToHoldIsNeverSeated() {
        NewKey good = NewKey.forRotation(Town.key("new"), STEWARD);
        byte[] mistyped = good.key().bytes();
        mistyped[3] ^= 1;
        var unheld = new NewKey(PublicKey.of(mistyped), good.possession());
        Action[] unproved = Stream.of(
                        new Operation.RotateKey(unheld),
                        new Operation.RotateKey(NewKey.forRotation(Town.key("new"), 2)),
                        new Operation.RotateKey(NewKey.forEnrolment(Town.key("new"))),
                        new Operation.Enrol(unheld),
                        new Operation.Enrol(good),
                        new Operation.AppointSteward(unheld))
                .map(operation -> town.action(STEWARD, operation))
                .toArray(Action[]::new);

        assertThat(unproved).noneMatch(action -> action.verifies(town.genesis.hash()));
        town.order(ledger, unproved);
        assertThat(account(STEWARD).used().next()).isZero();
        expect(Verdict.DONE, STEWARD, new Operation.RotateKey(good));
    }

    @Test
    void aClosedSpaceIsJoinedByInvitation() {
        long space = town.perform(ledger, 4, new Operation.CreateSpace("board", false))
                .created()
                .orElseThrow();
        expect(Verdict.NOT_INVITED, 5, new Operation.Join(space));
        expect(Verdict.DONE, 4, new Operation.Invite(space, 5));
        expect(Verdict.NOT_IN_SPACE, 5, Operation.Publish.unsalted(space, new byte[1]));
        expect(Verdict.NOT_IN_SPACE, 4, new Operation.SetRole(space, 5, Role.ADMIN));
        expect(Verdict.DONE, 5, new Operation.Join(space));
        expect(Verdict.ALREADY_IN_SPACE, 5, new Operation.Join(space));
        expect(Verdict.ALREADY_IN_SPACE, 4, new Operation.Invite(space, 5));
        expect(Verdict.NOT_A_MODERATOR, 5, new Operation.Invite(space, 6));
        expect(Verdict.DONE, 4, new Operation.SetRole(space, 5, Role.MODERATOR));
        expect(Verdict.DONE, 5, new Operation.Invite(space, 6));
        expect(Verdict.DONE, 5, new Operation.Leave(space));
        expect(Verdict.NOT_INVITED, 5, new Operation.Join(space));
        expect(Verdict.LAST_ADMIN, 4, new Operation.SetRole(space, 4, Role.MEMBER));
        expect(Verdict.NO_SUCH_SPACE, 4, new Operation.Join(space + 1));

        assertThat(Town.read(ledger, new Query.OfSpace(space)))
                .map(found -> found.withTree(Optional.empty()).withAction(0))
                .contains(Space.empty("board", false).withRoleChange(Optional.empty(), Optional.of(Role.ADMIN)));
    }

    @Test
    void ofTwoAdminsWhoDemoteEachOtherOnlyTheFirstSucceeds() {
        Receipts race = town.order(
                ledger,
                town.action(2, new Operation.SetRole(COMMONS, 1, Role.MEMBER)),
                town.action(1, new Operation.SetRole(COMMONS, 2, Role.MEMBER)));

        assertThat(race.outcome(0)).isEqualTo(Outcome.DONE);
        assertThat(race.outcome(1).verdict()).isEqualTo(Verdict.NOT_AN_ADMIN);
        assertThat(account(2).roleIn(COMMONS)).contains(Role.ADMIN);
    }

    @Test
    void unwantedInvitationsAreFewAndKeepNoOtherOut() {
        for (int space = 1; space <= Roles.MAX_INVITATIONS + 1; space++) {
            long host = space % 2 == 0 ? 4 : Town.operator(0);
            expect(Verdict.DONE, host, new Operation.CreateSpace("spam", false));
            expect(Verdict.DONE, host, new Operation.Invite(space, 5));
        }
        assertThat(account(5).roles().bySpace().keySet())
                .as("none from another co-op")
                .containsExactly(2L, 4L, 6L, 8L);
        expect(Verdict.DONE, 5, new Operation.Join(Roles.MAX_INVITATIONS + 1));
        expect(Verdict.DONE, 5, new Operation.Leave(1));
        expect(Verdict.NOT_INVITED, 5, new Operation.Join(1));
        expect(Verdict.DONE, 4, new Operation.Expel(2, 5, false));
        expect(Verdict.NOT_INVITED, 5, new Operation.Join(2));
    }

    @Test
    void aModeratorErasesAndBansThoseOfLowerRank() {
        expect(Verdict.DONE, 5, new Operation.Join(COMMONS));
        expect(Verdict.NOT_A_MODERATOR, 5, new Operation.Expel(COMMONS, 3, true));
        expect(Verdict.DONE, 1, new Operation.SetRole(COMMONS, 5, Role.MODERATOR));
        expect(Verdict.OUTRANKED, 5, new Operation.Expel(COMMONS, 1, true));
        expect(Verdict.DONE, 5, Town.erasure(ledger, 0));
        expect(Verdict.DONE, 3, new Operation.Leave(COMMONS));
        long heldBytes = account(5).usage().of(Quota.MEMORY);
        expect(Verdict.DONE, 5, new Operation.Expel(COMMONS, 3, true));
        expect(Verdict.BANNED, 3, new Operation.Join(COMMONS));
        expect(Verdict.NOT_IN_SPACE, 3, new Operation.Leave(COMMONS));
        expect(Verdict.BANNED, 1, new Operation.Invite(COMMONS, 3));
        assertThat(account(5).usage().of(Quota.MEMORY)).isGreaterThan(heldBytes);

        expect(Verdict.DONE, 1, new Operation.Expel(COMMONS, 3, false));
        expect(Verdict.DONE, 3, new Operation.Join(COMMONS));
        assertThat(account(5).usage().of(Quota.MEMORY)).isEqualTo(heldBytes);
    }

    @Test
    void theLastAdminCanLeaveAndAModeratorCanThenTakeOver() {
        expect(Verdict.DONE, 1, new Operation.SetRole(COMMONS, 2, Role.MODERATOR));
        expect(Verdict.NOT_AN_ADMIN, 2, new Operation.SetRole(COMMONS, 2, Role.ADMIN));
        expect(Verdict.DONE, 1, new Operation.Leave(COMMONS));
        expect(Verdict.NOT_AN_ADMIN, 3, new Operation.SetRole(COMMONS, 3, Role.ADMIN));
        expect(Verdict.DONE, 2, new Operation.SetRole(COMMONS, 2, Role.ADMIN));
    }

    @Test
    void aMemberIsInABoundedNumberOfSpaces() {
        List<Action> creations = IntStream.range(0, Roles.MAX_SPACES)
                .mapToObj(i -> town.action(4, new Operation.CreateSpace("mine", true)))
                .toList();
        ledger.certify(Town.certified(town.applyUnchecked(ledger, creations)));

        expect(Verdict.TOO_MANY_SPACES, 4, new Operation.Join(COMMONS));
        expect(Verdict.TOO_MANY_SPACES, 4, new Operation.CreateSpace("more", true));
    }

    @Test
    void postsChainBackAndNoOtherMemberErasesThem() {
        byte[] body = new byte[Post.MAX_TEXT_BYTES];
        long number = town.perform(ledger, 1, Operation.Publish.unsalted(COMMONS, body))
                .created()
                .orElseThrow();
        WholePost newest = Town.read(ledger, new Query.OfNewestPost(COMMONS)).orElseThrow();
        assertThat(newest.text()).isEqualTo(body);
        assertThat(newest.post().previous()).isEqualTo(number - 1);

        expect(Verdict.NOT_THE_AUTHOR, 4, Town.erasure(ledger, 5));
        expect(Verdict.DONE, 3, Town.erasure(ledger, 5));
        expect(Verdict.ALREADY_ERASED, 3, Town.erasure(ledger, 5));
        expect(Verdict.NO_SUCH_POST, 3, new Operation.Erase(number + 1));
        assertThat(Town.read(ledger, new Query.OfPost(5)).orElseThrow().isErased())
                .isTrue();
        assertThat(Town.read(ledger, new Query.OfPost(6)).orElseThrow().text()).isEqualTo(Town.oldBody(6));
    }

    @Test
    void replaysStrangersAndExpiredActionsTakeNoPositionAndNoNumber() {
        Hash network = town.genesis.hash();
        var pay = new Operation.Transfer(2, 1);
        Action first = Action.sign(network, 1, Town.keyOf(1), 0, pay);
        Action sameNumber = Action.sign(network, 1, Town.keyOf(1), 0, new Operation.Transfer(3, 1));
        Action wrongKey = Action.sign(network, 1, Town.keyOf(2), 1, pay);
        Action expired = Action.sign(network, 1, Town.keyOf(1), 1, town.nowMillis() - 1, pay);
        Action nobody = Action.sign(network, 999, Town.keyOf(1), 0, pay);

        assertThat(town.order(ledger, first, first, sameNumber, wrongKey, expired, nobody)
                        .size())
                .isEqualTo(1);
        assertThat(town.order(ledger, first).size()).isZero();
        assertThat(Stream.of(first, sameNumber, wrongKey, expired, nobody).map(ledger::standing))
                .containsExactly(
                        Standing.NUMBER_USED,
                        Standing.NUMBER_USED,
                        Standing.WRONG_KEY,
                        Standing.EXPIRED,
                        Standing.UNKNOWN_SIGNER);
        assertThat(ledger.receipt(first.id())).isPresent();
        assertThat(ledger.receipt(sameNumber.id())).isEmpty();
        assertThat(town.order(ledger, Action.sign(network, 1, Town.keyOf(1), 1, town.nowMillis(), pay))
                        .size())
                .isEqualTo(1);
        assertThat(account(1).balance()).isEqualTo(BALANCE - 2);
    }

    @Test
    void thirtyThousandActionsOfOneKeyApplyOnceEachInAnyOrder() {
        PublicKey key = Town.keyOf(1).publicKey();
        var actions = new ArrayList<Action>();
        for (int number = 0; number < 30_000; number++) {
            Action action = town.unsigned(1, key, 2L * number, Action.NO_EXPIRY, new Operation.Transfer(1, 1));
            actions.addAll(List.of(action, action));
        }
        Collections.shuffle(actions, new Random(1));
        for (int first = 0; first < actions.size(); first += 5_000) {
            ledger.certify(Town.certified(town.applyUnchecked(ledger, actions.subList(first, first + 5_000))));
        }

        assertThat(ledger.certified().header().position()).isEqualTo(30_000);
    }

    /** Case 8: the check of a signature asks nothing of the state, so it cannot matter when a node makes it. */
    @Test
    void case8AKeyIsRotatedWhileAnActionSignedWithItIsBeingVerified() {
        Ledger late = town.open();
        Committee committee = ledger.committee();
        SigningKey newKey = Town.key("new key");
        Event rotation = town.event(
                committee,
                0,
                0,
                town.action(1, new Operation.RotateKey(NewKey.forRotation(newKey, 1)))
                        .toItem());
        Action byNewKey = town.action(1, newKey, new Operation.Transfer(2, 1));
        Event payments = town.event(
                committee, 1, 1, town.action(1, new Operation.Transfer(2, 50)).toItem(), byNewKey.toItem());

        CheckedEvent checkedEarly = CheckedEvent.of(payments, committee);
        for (Ledger node : List.of(ledger, late)) {
            node.certify(Town.certified(town.apply(node, List.of(CheckedEvent.of(rotation, committee)))));
        }
        Applied early = town.apply(ledger, List.of(checkedEarly));

        assertThat(town.apply(late, List.of(CheckedEvent.of(payments, committee))))
                .isEqualTo(early);
        Receipts receipts = ledger.certify(Town.certified(early));
        assertThat(receipts.size()).isEqualTo(1);
        assertThat(receipts.actionId(0)).isEqualTo(byNewKey.id());
        assertThat(ledger.governance().convictions())
                .as("carrying the old key's action is no forgery")
                .isEmpty();
    }

    @Test
    void timeNeverGoesBackAndRoundsComeInOrder() {
        assertThat(ledger.apply(0, 0, 0, List.of()).orElseThrow().header().timeMillis())
                .isEqualTo(Town.FOUNDED_MILLIS);
        assertThat(ledger.apply(0, 0, 0, List.of())).isEmpty();
        assertThatThrownBy(() -> ledger.apply(0, 2, 0, List.of())).isInstanceOf(IllegalArgumentException.class);
    }

    private void expect(Verdict verdict, long signer, Operation operation) {
        assertThat(town.perform(ledger, signer, operation).verdict())
                .as("%s by %d", operation, signer)
                .isEqualTo(verdict);
    }

    private Account account(long number) {
        return Town.read(ledger, new Query.OfAccount(number)).orElseThrow();
    }
}
