package coop.tidewater.migrate.v1.ledger.rules;

import coop.tidewater.migrate.v1.protocol.Genesis;
import coop.tidewater.migrate.v1.protocol.access.Motion;
import coop.tidewater.migrate.v1.protocol.action.Action;
import coop.tidewater.migrate.v1.protocol.action.NewKey;
import coop.tidewater.migrate.v1.protocol.action.Operation;
import coop.tidewater.migrate.v1.protocol.action.Outcome;
import coop.tidewater.migrate.v1.protocol.action.Ruling;
import coop.tidewater.migrate.v1.protocol.action.Standing;
import coop.tidewater.migrate.v1.protocol.action.Verdict;
import coop.tidewater.migrate.v1.protocol.proof.Evidence;
import coop.tidewater.migrate.v1.protocol.quota.Quota;
import coop.tidewater.migrate.v1.protocol.state.Account;
import coop.tidewater.migrate.v1.protocol.state.Change;
import coop.tidewater.migrate.v1.protocol.state.NumberedAccount;
import coop.tidewater.migrate.v1.protocol.state.Reach;
import coop.tidewater.migrate.v1.protocol.state.Role;
import coop.tidewater.protocol.crypto.PublicKey;
import java.util.Optional;

/**
 * The co-ops' rules, for one block: its actions in order, then its evidence, then {@link #close}. They depend on nothing
 * but the records and the block's time. Every rule checks first and changes last, so a refusal changes nothing.
 */
public final class LedgerRules {
    /** An erasure checks a path or reads a page of posts, even if it fails, and the block hashes up to 8 KB of erasures anew. */
    private static final int MAX_ERASURES_PER_BLOCK = 1 << 11;

    /** A vote may count those on hundreds of other accounts again. */
    private static final int MAX_WARDS_READ_PER_BLOCK = 1 << 11;

    /** A block must fit in one read of an archive, and one round can order all that a lying node has made in seconds. */
    private static final int MAX_ENTRY_BYTES_PER_BLOCK = 32 << 20;

    /** More than an action's length and its outcome take. */
    private static final int ENTRY_OVERHEAD_BYTES = 24;

    private final BlockRoom entryBytes = new BlockRoom(MAX_ENTRY_BYTES_PER_BLOCK);
    private final BlockRoom erasures = new BlockRoom(MAX_ERASURES_PER_BLOCK);
    private final BlockRoom wards = new BlockRoom(MAX_WARDS_READ_PER_BLOCK);
    private final Records records;
    private final Records.Array<Account> accounts;
    private final long timeMillis;
    private final Meter meter;
    private final SpaceRules spaces;
    private final PostRules posts;
    private final PayRuns payRuns;
    private final AccessRules access;
    private final Sanctions sanctions;
    private final ArchiveRules archives;
    private final Council council;
    private final Court court;

    public LedgerRules(Records records, Genesis.Discipline discipline, long height, long timeMillis) {
        this.records = records;
        this.accounts = records.accounts();
        this.timeMillis = timeMillis;
        this.meter = new Meter(records, timeMillis);
        this.spaces = new SpaceRules(records, meter);
        this.posts = new PostRules(records, timeMillis);
        this.payRuns = new PayRuns(records, meter, timeMillis);
        this.access = new AccessRules(records, meter, timeMillis);
        this.sanctions = new Sanctions(records);
        this.archives = new ArchiveRules(records, height, timeMillis);
        this.council = new Council(records, sanctions, archives, meter, timeMillis);
        this.court = new Court(council, discipline, height, timeMillis);
    }

    /** Takes evidence that is known to hold, and says whether it convicted anyone who was not convicted before. */
    public boolean hear(Evidence evidence) {
        return court.convict(evidence.creator());
    }

    /** Applies an action whose signature is known to hold. Empty if it takes no position, and then nothing has changed. */
    public Optional<Outcome> apply(Action action) {
        Optional<NumberedAccount> account =
                accounts.get(action.signer()).map(found -> NumberedAccount.of(found, action.number(), meter::page));
        if (Standing.of(action, account, timeMillis) != Standing.OPEN) {
            return Optional.empty();
        }
        var signer = new ActingAccount(action.signer(), account.orElseThrow().account(), action.key());
        Charge charge = meter.chargeFor(action, signer.account());
        Optional<Quota> allowance = charge.allowance();
        int coop = signer.account().coop();
        int bytes = action.bareBytes().length + ENTRY_OVERHEAD_BYTES;
        boolean hasRoom = charge.needsNoAllowance() || hasRoomFor(signer, action.operation(), coop);
        if (allowance.isEmpty() || !entryBytes.fits(bytes, coop) || !hasRoom) {
            return Optional.empty();
        }
        entryBytes.use(bytes, coop);
        meter.useNumber(signer, action.number(), charge.addsPage());
        int wardsReadBefore = access.wardsRead();
        access.settle(signer);
        Outcome outcome = perform(signer, action.operation());
        int wardsRead = access.wardsRead() - wardsReadBefore;
        meter.draw(action, allowance.get(), outcome, wardsRead);
        if (wardsRead > 0) {
            wards.useUnforeseen(wardsRead, coop);
        }
        if (action.operation() instanceof Operation.Erase) {
            erasures.use(1, coop);
        }
        return Optional.of(outcome);
    }

    /** Ends the block. What the evidence and any suspension have changed takes one position, the last. */
    public Optional<Ruling> close() {
        return court.rule();
    }

    /** Ends the block, and the epoch with it. The next has the same seats, and runs that version. */
    public Ruling restart(int version) {
        return court.restart(version);
    }

    private boolean hasRoomFor(ActingAccount signer, Operation operation, int coop) {
        return switch (operation) {
            case Operation.PayBatch batch -> payRuns.blockHasRoomFor(batch.payments(), coop);
            case Operation.Erase _ -> erasures.fits(1, coop);
            default -> wards.fits(1, coop) || !access.mayReadWards(signer, operation);
        };
    }

    private Outcome perform(ActingAccount signer, Operation operation) {
        return switch (operation) {
            case Operation.Transfer(long recipient, long amount, String _) ->
                Outcome.of(
                        access.isTreasury(signer) ? Verdict.NO_MANDATE : transfer(signer.number(), recipient, amount));
            case Operation.PayBatch batch ->
                Outcome.of(access.payBatch(signer, batch, () -> payRuns.pay(signer, batch)));
            case Operation.Collect wanted ->
                Outcome.of(access.collect(
                        signer, wanted, () -> transfer(wanted.payer(), wanted.recipient(), wanted.amount())));
            case Operation.Enrol(NewKey newKey) -> enrol(signer, newKey.key());
            case Operation.RotateKey(NewKey newKey) -> Outcome.of(access.rotateKey(signer, newKey.key()));
            case Operation.AddKey(NewKey newKey) -> Outcome.of(access.addKey(signer, newKey.key()));
            case Operation.Vote(long account, Motion motion) -> Outcome.of(access.vote(signer, account, motion));
            case Operation.Recover(long account, NewKey newKey) ->
                Outcome.of(access.vote(signer, account, new Motion.KeepOnly(newKey.key())));
            case Operation.CreateSpace(String name, boolean open) -> spaces.create(signer, name, open);
            case Operation.Invite(long space, long member) -> Outcome.of(spaces.invite(signer, space, member));
            case Operation.Join(long space) -> Outcome.of(spaces.join(signer, space));
            case Operation.Expel(long space, long member, boolean bans) ->
                Outcome.of(spaces.expel(signer, space, member, bans));
            case Operation.Leave(long space) -> Outcome.of(spaces.leave(signer, space));
            case Operation.SetRole(long space, long member, Role role) ->
                Outcome.of(spaces.setRole(signer, space, member, role));
            case Operation.Publish publish -> posts.publish(signer, publish);
            case Operation.Erase erase -> Outcome.of(posts.erase(signer, erase));
            case Operation.Attest(Reach held) -> Outcome.of(archives.attest(signer, held));
            case Operation.AppointSteward(NewKey newKey) ->
                council.asOperator(signer, seat -> appointSteward(seat, newKey.key()));
            case Operation.Propose(Change change) -> council.asOperator(signer, seat -> council.propose(seat, change));
            case Operation.Approve(long proposal, Change change) ->
                council.asOperator(signer, seat -> council.approve(seat, proposal, change));
            case Operation.Enact(long proposal, Change change) ->
                council.asOperator(signer, seat -> council.enact(proposal, change));
            case Operation.SetPublicAddress(String address) ->
                council.asOperator(
                        signer, seat -> council.changeOperator(seat, operator -> operator.withPublicAddress(address)));
            case Operation.Move(String address) ->
                council.asOperator(
                        signer, seat -> council.changeOperator(seat, operator -> operator.withMovedTo(address)));
            case Operation.WithdrawApproval(long proposal) ->
                council.asOperator(signer, seat -> council.withdrawApproval(seat, proposal));
            case Operation.DismissSteward(long account) ->
                council.asOperator(signer, seat -> Outcome.of(sanctions.dismiss(seat, account)));
            case Operation.SetFrozen(long account, boolean frozen) ->
                council.asOperator(signer, seat -> Outcome.of(sanctions.setFrozen(seat, account, frozen)));
        };
    }

    private Verdict transfer(long payer, long recipient, long amount) {
        if (accounts.get(recipient).isEmpty()) {
            return Verdict.NO_SUCH_ACCOUNT;
        }
        if (accounts.get(payer).orElseThrow().balance() < amount) {
            return Verdict.INSUFFICIENT_FUNDS;
        }
        accounts.change(payer, account -> account.withBalance(account.balance() - amount));
        // The sum of all balances is the supply, which fits in a long.
        accounts.change(recipient, account -> account.withBalance(Math.addExact(account.balance(), amount)));
        return Verdict.DONE;
    }

    private Outcome enrol(ActingAccount steward, PublicKey key) {
        if (!steward.account().steward()) {
            return Outcome.of(Verdict.NOT_A_STEWARD);
        }
        if (records.governance().hasLeft(steward.account().coop())) {
            return Outcome.of(Verdict.COOP_HAS_LEFT);
        }
        return Outcome.creating(meter.open(Account.member(key, steward.account().coop(), 0)));
    }

    private Outcome appointSteward(int coop, PublicKey key) {
        return Outcome.creating(meter.open(Account.steward(key, coop, 0)));
    }
}
