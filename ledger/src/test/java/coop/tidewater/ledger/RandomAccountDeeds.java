package coop.tidewater.ledger;

import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.protocol.access.Board;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.access.Motion;
import coop.tidewater.protocol.action.Depart;
import coop.tidewater.protocol.action.OfferWithBalance;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.SetCreditLimit;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Accounts that open, change keys, move and close, and co-ops that come and go. */
record RandomAccountDeeds(Townsfolk folk) {
    private static final int COOPS = Town.COOP + 1;
    private static final int MAX_ACCOUNTS = 48;

    List<Deed> ofAccess() {
        long account = folk.someone();
        return switch (folk.random.nextInt(14)) {
            case 0 -> List.of(new Deed(account, new Operation.RotateKey(folk.newKey())));
            case 1 -> List.of(new Deed(account, new Operation.AddKey(folk.newKey())));
            case 2 -> byAnyVoters(account, new Operation.Recover(account, folk.newKey()));
            case 3 -> vote(account, new Motion.Revoke(folk.keyOf(folk.oneIn(2) ? account : folk.someone())));
            case 4 -> vote(account, new Motion.Appoint(folk.board(account, folk.oneIn(3))));
            case 5 -> vote(account, folk.oneIn(2) ? new Motion.Halt() : new Motion.Appoint(Board.NONE));
            case 6, 7 -> wishToLeave(account, folk.oneIn(3) ? OptionalInt.empty() : OptionalInt.of(coop()));
            case 8, 9 ->
                depart(folk.someoneWho(
                        any -> any.accessAt(folk.nowMillis()).departure().isPresent()));
            case 10 -> comeBack(folk.someoneWho(Account::isClosed));
            default ->
                unlock(folk.someoneWho(any -> any.accessAt(folk.nowMillis()).isLocked()));
        };
    }

    /** All accounts of a co-op that has no seat ask to leave it, or do so. */
    List<Deed> exodus() {
        int coop = coop();
        if (folk.governance().roster().creatorOf(coop) >= 0 || (coop == Town.COOP && !folk.oneIn(10))) {
            return List.of();
        }
        return folk.allWho(account -> account.coop() == coop && !account.isClosed()).stream()
                .flatMap(account -> (folk.access(account).departure().isPresent()
                                ? depart(account)
                                : wishToLeave(account, folk.oneIn(2) ? OptionalInt.empty() : OptionalInt.of(0)))
                        .stream())
                .toList();
    }

    List<Deed> ofSteward() {
        long steward = folk.someoneWho(Account::steward);
        int coop = folk.account(steward).coop();
        long member = folk.mostly(folk.someoneWho(account -> account.coop() == coop));
        boolean hasRoom = folk.count(StateTable.ACCOUNTS) < MAX_ACCOUNTS;
        Operation operation = switch (folk.random.nextInt(hasRoom ? 8 : 5)) {
            case 0 -> new Operation.OfferAccount(folk.newKey(), 1000, OptionalLong.of(member));
            case 1, 2, 3, 4 -> new SetCreditLimit(member, folk.oneIn(4) ? 0 : folk.amount());
            case 5 -> new Operation.Enrol(folk.newKey());
            case 6 -> new Operation.OfferAccount(folk.newKey(), 1000, OptionalLong.empty());
            default ->
                new OfferWithBalance(folk.newKey(), 100_000, folk.random.nextInt(-9, 9), folk.random.nextInt(9), "");
        };
        return List.of(new Deed(steward, operation));
    }

    List<Deed> ofOperator() {
        long operator = folk.oneOf(operators());
        int coop = folk.account(operator).coop();
        long member = folk.someoneWho(account -> account.coop() == coop);
        Operation alone = switch (folk.random.nextInt(20)) {
            case 0, 1 -> new Operation.AppointSteward(folk.newKey());
            case 2 -> new Operation.DismissSteward(member);
            case 3 -> new Operation.SetFrozen(member, folk.oneIn(3));
            case 4 -> new Operation.Move(folk.oneIn(2) ? "none" : "moved:1");
            case 5 -> new Operation.SetPublicAddress("https://coop.example");
            case 6 ->
                new Operation.WithdrawApproval(Math.max(0, folk.governance().proposalCount() - 1));
            default -> new Operation.Propose(change());
        };
        return switch (alone) {
            case Operation.Propose(Change change) -> decide(change);
            case Operation.OpensAccount _ when folk.count(StateTable.ACCOUNTS) >= MAX_ACCOUNTS -> List.of();
            default -> List.of(new Deed(operator, alone));
        };
    }

    List<Deed> ofSeat() {
        long operator = folk.oneOf(operators());
        Operation operation = switch (folk.random.nextInt(3)) {
            case 0 -> new Operation.NameProxy(coop(), folk.oneIn(2) ? 1 : 86_400);
            case 1 ->
                new Operation.SetCard(folk.oneOf(List.of("", "Bakers")), folk.oneOf(List.of("", "a@coop.example")));
            default ->
                new Operation.Rekey(
                        RekeyingTest.keys(folk.account(operator).coop(), "rekeyed" + folk.random.nextInt(9) + "of"));
        };
        return List.of(new Deed(operator, operation));
    }

    List<Deed> decide(Change change) {
        long number = folk.governance().proposalCount();
        var deeds = new ArrayList<>(List.of(new Deed(folk.oneOf(operators()), new Operation.Propose(change))));
        operators().forEach(each -> deeds.add(new Deed(each, new Operation.Approve(number, change))));
        deeds.add(new Deed(folk.oneOf(operators()), new Operation.Enact(number, change)));
        return deeds;
    }

    private List<Long> operators() {
        Governance governance = folk.governance();
        return governance.roster().seats().stream()
                .map(seat -> governance.operatorAccount(seat.id()).orElseThrow())
                .toList();
    }

    List<Deed> ofArchive() {
        var held = new Reach(folk.mostly(folk.random.nextInt(300)), folk.mostly(folk.random.nextInt(2)));
        Operation attestation = folk.oneIn(10)
                ? new Operation.LegacyAttest(held)
                : new Operation.Attest(folk.committee().id(), held);
        return folk.some(folk.governance().archives().listed())
                .map(archive -> List.of(new Deed(archive.account(), attestation)))
                .orElse(List.of());
    }

    private Change change() {
        return switch (folk.random.nextInt(18)) {
            case 0, 1, 2 -> new Change.Admit(Town.candidate(coop(), "node"));
            case 3, 4 -> new Change.Remove(coop());
            case 5 -> new Change.Replace(Town.candidate(coop(), folk.oneIn(2) ? "node" : "renewed"));
            case 6, 7, 8 -> new Change.Issue(folk.someone(), folk.mostly(300));
            case 9 -> new Change.SetFrozen(folk.someone(), true);
            case 10 -> new Change.SetFrozen(folk.someoneWho(Account::frozen), false);
            case 11 ->
                new Change.SetBudget(
                        coop(),
                        folk.oneIn(3) ? Budget.BASE.withMemoryBytes(folk.random.nextInt(1, 400_000)) : Budget.BASE);
            case 12 ->
                new Change.ScaleBudgets(
                        folk.oneOf(List.of(Quota.MEMORY, Quota.BUSINESS)), folk.oneOf(List.of(50, 200, 10_000)));
            case 13, 14, 15 -> new Change.SetCeiling(List.of(coop()), folk.mostly(folk.oneIn(5) ? 0 : 400));
            case 16 -> new Change.SetArchive(folk.someone(), folk.oneIn(2) ? "" : "http://archive:1");
            default ->
                folk.oneIn(2)
                        ? new Change.RequireArchives(folk.random.nextInt(2))
                        : Change.ReleaseHistory.in(folk.committee());
        };
    }

    private List<Deed> wishToLeave(long account, OptionalInt coop) {
        var wish = new Mandate.Departure(folk.keyOf(account), coop);
        return folk.asHolders(account, new Operation.Vote(account, new Motion.Grant(wish)));
    }

    private List<Deed> comeBack(long account) {
        return wishToLeave(
                account,
                OptionalInt.of(folk.account(folk.someoneWho(Account::steward)).coop()));
    }

    private List<Deed> depart(long account) {
        OptionalInt coop =
                folk.access(account).departure().map(Mandate.Departure::coop).orElse(OptionalInt.empty());
        long signer = coop.isEmpty() ? account : folk.someoneWho(any -> any.steward() && any.coop() == coop.getAsInt());
        return List.of(new Deed(signer, new Depart(account, coop)));
    }

    private List<Deed> unlock(long account) {
        var withdraw = new Operation.Vote(account, Motion.WITHDRAW);
        return Stream.concat(Stream.of(new Deed(account, withdraw)), folk.asTrustees(account, withdraw).stream())
                .toList();
    }

    private List<Deed> vote(long account, Motion motion) {
        return byAnyVoters(account, new Operation.Vote(account, motion));
    }

    private List<Deed> byAnyVoters(long account, Operation vote) {
        return folk.oneIn(3) ? folk.asTrustees(account, vote) : folk.asHolders(account, vote);
    }

    private int coop() {
        return folk.random.nextInt(COOPS);
    }
}
