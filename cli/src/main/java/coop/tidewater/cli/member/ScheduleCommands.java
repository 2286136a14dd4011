package coop.tidewater.cli.member;

import coop.tidewater.cli.member.ClaimCommands.Party;
import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.sheet.ScheduleSheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.ScheduleWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.ScheduleDraft;
import coop.tidewater.client.Schedules;
import coop.tidewater.client.outbox.Sent;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.schedule.Escrow;
import coop.tidewater.protocol.schedule.Schedule;
import coop.tidewater.protocol.schedule.ScheduledBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "schedule", description = "Pay on a date, pay together, and hold deposits.")
public final class ScheduleCommands {
    private static final String DAY = "YYYY-MM-DD";
    private static final String ACCOUNT = "ACCOUNT";
    private static final String AMOUNT = "AMOUNT";
    private static final int ROWS_SHOWN = Schedule.SHORT_ROWS;

    /** All that makes a schedule what it is. */
    static final class Terms {
        @Parameters(
                index = "0",
                paramLabel = "ACCOUNT|FILE.csv",
                description =
                        "A recipient, or a sheet with the columns account and credits, and perhaps reference, paid by and held.")
        private String written;

        @Parameters(index = "1", paramLabel = AMOUNT, arity = "0..1", description = "For one recipient.")
        private @Nullable String amount;

        @Mixin
        private PaymentSheetOptions saved;

        @Option(
                names = "--run",
                required = true,
                paramLabel = "NAME",
                description = "Its name, which each payer can pay once. Operators can read it.")
        private String name;

        @Option(names = "--on", paramLabel = DAY, description = "Its first day, in UTC (default: at once).")
        private @Nullable LocalDate from;

        @Option(
                names = "--through",
                paramLabel = DAY,
                description = "Its last day (default: none, or that of --hold-through).")
        private @Nullable LocalDate through;

        @Option(
                names = "--hold-through",
                paramLabel = DAY,
                description =
                        "Hold the credits until they are released or returned. After that day they can only go back.")
        private @Nullable LocalDate heldThrough;

        @Option(
                names = "--arbiter",
                paramLabel = ACCOUNT,
                description = "Who can both release and return what is held. It may be the recipient.")
        private @Nullable String arbiter;

        ScheduleSheet sheet(Acting acting) throws IOException {
            Unit unit = acting.unit();
            if (Sheet.isNamedBy(written) == (amount != null)) {
                throw new CommandException("give a recipient and an amount, or else only a sheet");
            }
            if (amount == null) {
                return saved.readSchedule(Path.of(written), unit);
            }
            saved.requireNoTotal();
            return ScheduleSheet.ofOne(
                    new Operation.Transfer(acting.wallet().account(written), unit.parse(amount)), unit);
        }

        ScheduleDraft draft(long owner, ScheduleSheet sheet, Acting acting) {
            if (arbiter != null && heldThrough == null) {
                throw new CommandException("--arbiter is for rows that are held, with --hold-through");
            }
            OptionalLong judge = arbiter == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(acting.wallet().account(arbiter));
            Optional<Escrow.Terms> hold =
                    Optional.ofNullable(heldThrough).map(day -> new Escrow.Terms(day.toEpochDay(), judge));
            return new ScheduleDraft(
                    owner, name, Optional.ofNullable(from), Optional.ofNullable(through), sheet.rows(owner, hold));
        }
    }

    /** Which held row is meant, and how much of it. */
    static final class Held {
        @Mixin
        private Party party;

        @Parameters(paramLabel = "NAME", description = "That of its schedule.")
        private String name;

        @Option(names = "--payer", paramLabel = ACCOUNT, description = "If several have that name.")
        private @Nullable String payer;

        @Option(names = "--row", paramLabel = "NUMBER", description = "If several rows are held.")
        private @Nullable Integer row;

        @Option(names = "--part", paramLabel = AMOUNT, description = "Only so much. It needs --of.")
        private @Nullable String part;

        @Option(
                names = "--of",
                paramLabel = AMOUNT,
                description = "What is held so far, so that a repeat moves nothing.")
        private @Nullable String whole;

        void payOut(boolean releases) throws IOException {
            if (part != null && whole == null) {
                throw new CommandException("say what is held so far, with --of");
            }
            party.acting().statePart();
            party.acting().perform(session -> {
                Escrow escrow = find(session);
                long amount = part == null ? escrow.amount() : session.unit().parse(part);
                var payout = new Escrow.Payout(escrow, releases, amount);
                if (!payout.isUpTo(party.own()) && !escrow.hasLapsedAt(session.lastReadMillis())) {
                    throw new CommandException(
                            releases
                                    ? "only its payer or its arbiter can release it"
                                    : "until its last day is over, only its recipient or its arbiter can return it");
                }
                return new Operation.SettleEscrow(party.own(), payout);
            });
        }

        private Escrow find(Session session) {
            List<Escrow> found = schedulesOf(party.own(), session).escrows().stream()
                    .filter(escrow -> PaymentName.same(escrow.name(), name)
                            && (payer == null
                                    || escrow.payer() == party.acting().wallet().account(payer))
                            && (row == null || escrow.row() + 1 == row))
                    .toList();
            if (found.size() == 1
                    && (whole == null
                            || found.getFirst().amount() == session.unit().parse(whole))) {
                return found.getFirst();
            }
            throw new CommandException("nothing was sent, because as of " + session.asOf()
                    + (found.isEmpty()
                            ? " nothing is held under that name"
                            : found.size() == 1
                                    ? " another amount is held:"
                                    : " several rows are held. Choose one with --payer and --row:")
                    + found.stream()
                            .map(escrow -> "\n  " + ScheduleWords.of(escrow, session.unit()))
                            .collect(Collectors.joining()));
        }
    }

    @Command(
            name = "add",
            description =
                    "Propose payments unless that is done, and approve them. If they are then due, send them. It is safe to repeat.")
    void add(
            @Mixin Party party,
            @Mixin Terms terms,
            @Option(names = "--by", paramLabel = ACCOUNT, description = "The other payer who has proposed just this.")
                    @Nullable
                    String proposer,
            @Option(
                            names = "--as-well",
                            description = "Approve it for a treasury though rows stand twice or were paid lately.")
                    boolean asWell)
            throws IOException {
        Acting acting = party.acting();
        acting.requirePlain("a schedule");
        long own = party.own();
        ScheduleSheet sheet = terms.sheet(acting);
        ScheduleDraft draft =
                terms.draft(proposer == null ? own : acting.wallet().account(proposer), sheet, acting);
        Schedules.Open open;
        boolean isTreasury;
        try (Session session = acting.openForMany()) {
            Schedules schedules = schedulesOf(own, session);
            isTreasury = session.access(own).board().areOfficers();
            List<ScheduledBatch> batches = schedules.batchesOf(draft);
            Optional<Schedules.Open> known = schedules.find(draft.owner(), draft.name());
            requireSameTerms(known, batches.getFirst().schedule(), own, session);
            if (known.filter(Schedules.Open::isApproved).isEmpty()) {
                sheet.review(session, draft, own).ifPresent(review -> {
                    review.requireNoneOfVersion1();
                    review.requireNoRepeats(asWell || !isTreasury);
                    review.requireNoDebts(acting.isBesideRent());
                });
            }
            open = known.filter(Schedules.Open::isWhole).orElse(null);
            if (open == null) {
                List<Operation.OfSchedule> proposal = schedules.proposalOf(draft);
                propose(proposal, acting, session);
                open = schedules.open(
                        ((Operation.ProposeSchedule) proposal.getFirst()).part().schedule());
            }
            acting.home()
                    .say("The ledger has "
                            + ScheduleWords.of(open, session.lastReadMillis(), ROWS_SHOWN, session.unit()));
            if (open.schedule().isShort()) {
                ScheduleWords.obstaclesTo(open.unpaid().getFirst(), own, session)
                        .forEach(acting.home()::warn);
            }
        }
        if (isTreasury && acting.signersAccount() == own && !open.isApproved()) {
            acting.home().say("It waits for the officers, who approve it with 'commons schedule approve'.");
        } else {
            approve(acting, open);
        }
    }

    private static void requireSameTerms(Optional<Schedules.Open> known, Schedule meant, long own, Session session) {
        // This is read after the schedule, so one that is paid meanwhile is in either.
        session.read(new Query.OfRun(own, meant.name()))
                .value()
                .filter(run -> !run.id().equals(meant.id()) || run.unpaid().isEmpty())
                .ifPresent(run -> {
                    throw new CommandException(String.format(
                            Locale.ROOT,
                            "nothing was sent, because a run of that name has paid %,d of its %,d rows, and a name is paid once",
                            run.paidRows(),
                            run.id().rows()));
                });
        if (known.isEmpty() && meant.owner() != own) {
            throw new CommandException("nothing was sent, because " + AccountName.of(meant.owner())
                    + " has proposed no schedule of that name to " + AccountName.of(own));
        }
        if (known.isPresent() && !known.get().schedule().equals(meant)) {
            throw new CommandException(
                    "nothing was sent, because the ledger has other rows or days under that name. 'commons schedule cancel' ends "
                            + ScheduleWords.of(known.get(), session.lastReadMillis(), ROWS_SHOWN, session.unit()));
        }
    }

    private static void propose(List<Operation.OfSchedule> proposal, Acting acting, Session session)
            throws IOException {
        for (Sent sent : ScheduleVolley.send(acting, session, proposal)) {
            if (!sent.succeeded() && sent.receipt().outcome().verdict() != Verdict.ALREADY_PAID) {
                throw new CommandException(
                        "nothing was approved. " + Words.of(sent.action(), sent.receipt(), session.unit()));
            }
        }
    }

    @Command(
            name = "approve",
            description = "Approve a schedule that 'commons schedule list' shows. If it is then due, send it.")
    void approve(@Mixin Party party, @Parameters(paramLabel = "FINGERPRINT") String fingerprint) throws IOException {
        Schedules.Open open;
        try (Session session = party.acting().open()) {
            Schedules schedules = schedulesOf(party.own(), session);
            open = schedules.open(schedules.all().stream()
                    .filter(schedule -> ScheduleWords.fingerprintOf(schedule).equalsIgnoreCase(fingerprint))
                    .findFirst()
                    .orElseThrow(() -> new CommandException("nothing was sent, because as of " + session.asOf()
                            + " no unpaid schedule has that fingerprint")));
        }
        approve(party.acting(), open);
    }

    private static void approve(Acting acting, Schedules.Open open) throws IOException {
        if (!open.isApproved()
                && acting.perform(open.approval()).filter(Outcome::succeeded).isEmpty()) {
            return;
        }
        try (Session session = acting.openForMany()) {
            Schedules.Agenda agenda = schedulesOf(open.account(), session).due().of(open.schedule());
            if (agenda.operations().isEmpty() && agenda.stuck().isEmpty()) {
                acting.home()
                        .say(
                                open.schedule().hasBegunAt(session.lastReadMillis())
                                        ? "Nothing of it is left to send: see the statement."
                                        : "From its first day on, 'commons schedule send' or a mirror with --send-as sends it.");
            } else {
                send(agenda, open.account(), acting, session);
            }
        }
    }

    @Command(
            name = "send",
            description =
                    "Send an account's schedules that are due, return what has lapsed, and clear lapsed schedules away. It is safe to repeat.")
    void send(@Mixin Party party) throws IOException {
        party.acting().requirePlain("a schedule");
        try (Session session = party.acting().openForMany()) {
            Schedules.Agenda agenda = schedulesOf(party.own(), session).due();
            if (agenda.operations().isEmpty() && agenda.stuck().isEmpty()) {
                party.acting().home().say("Nothing that is approved is due, as of " + session.asOf() + ".");
            } else {
                send(agenda, party.own(), party.acting(), session);
            }
        }
    }

    private static void send(Schedules.Agenda agenda, long payer, Acting acting, Session session) throws IOException {
        var failures = new ArrayList<String>();
        var answered = new ArrayList<>(ScheduleVolley.send(acting, session, agenda.operations()));
        Set<Operation> refused = answered.stream()
                .filter(sent -> !sent.succeeded())
                .map(sent -> sent.action().operation())
                .collect(Collectors.toSet());
        for (Schedules.Open stuck : agenda.stuck()) {
            // The credits that were kept for a refused one are free.
            List<Operation.OfSchedule> freed = refused.isEmpty()
                    ? List.of()
                    : schedulesOf(payer, session)
                            .due(refused::contains)
                            .of(stuck.schedule())
                            .operations();
            if (freed.isEmpty()) {
                failures.add(ScheduleWords.whyStuck(stuck, session.unit()));
            } else {
                answered.addAll(ScheduleVolley.send(acting, session, freed));
            }
        }
        for (Sent sent : answered) {
            String words = Words.of(sent.action(), sent.receipt(), session.unit());
            switch (sent.receipt().outcome().verdict()) {
                case DONE, ALREADY_PAID -> acting.home().say(words);
                case NOT_APPROVED -> acting.home().say(words + " It waits for the others.");
                case ROW_REFUSED -> {
                    failures.add(words);
                    failures.addAll(ScheduleWords.obstaclesTo(
                            ((Operation.SendSchedule) sent.action().operation()).part(), payer, session));
                }
                default -> failures.add(words);
            }
        }
        if (!failures.isEmpty()) {
            throw new CommandException(
                    String.join("\n", failures) + "\nWhat is approved stays so. 'commons schedule send' tries again");
        }
    }

    @Command(
            name = "cancel",
            description =
                    "End a schedule, with all its approvals. Any payer can, and one officer is enough. What is paid or held stays so.")
    void cancel(
            @Mixin Party party,
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--by", paramLabel = ACCOUNT, description = "The other payer who has proposed it.")
                    @Nullable
                    String proposer)
            throws IOException {
        long owner = proposer == null ? party.own() : party.acting().wallet().account(proposer);
        party.acting()
                .perform(session -> schedulesOf(party.own(), session)
                        .find(owner, name)
                        .orElseThrow(
                                () -> new CommandException(
                                        "nothing was sent, because as of " + session.asOf() + " "
                                                + AccountName.of(owner)
                                                + " has no unpaid schedule of that name. It may have been paid: see the statement"))
                        .cancellation());
    }

    @Command(name = "release", description = "As their payer or arbiter, give held credits to their recipient.")
    void release(@Mixin Held held) throws IOException {
        held.payOut(true);
    }

    @Command(name = "return", description = "As their recipient or arbiter, give held credits back to their payer.")
    void giveBack(@Mixin Held held) throws IOException {
        held.payOut(false);
    }

    @Command(name = "list", description = "An account's schedules, and the held credits in which it has a part.")
    void list(
            @Mixin Online online,
            @Parameters(paramLabel = ACCOUNT, description = MemberCommands.ACCOUNT_HELP) String account,
            @Option(names = "--rows", description = "Every row of a long schedule.") boolean showsAll)
            throws IOException {
        try (Session session = online.open()) {
            Schedules schedules = schedulesOf(online.home().wallet().account(account), session);
            List<Schedule> all = schedules.all();
            online.home().say("Schedules, which anybody can propose: " + all.size());
            online.home().beginList("schedules");
            for (Schedule schedule : all) {
                Schedules.Open open = schedules.open(schedule);
                online.home()
                        .item(
                                "  "
                                        + ScheduleWords.of(
                                                open,
                                                session.lastReadMillis(),
                                                showsAll ? Schedule.MAX_ROWS : ROWS_SHOWN,
                                                session.unit()),
                                json -> Facts.put(open, session.lastReadMillis(), json));
            }
            List<Escrow> escrows = schedules.escrows();
            online.home().say("Held: " + escrows.size());
            online.home().beginList("held");
            escrows.forEach(escrow -> online.home()
                    .item("  " + ScheduleWords.of(escrow, session.unit()), json -> Facts.put(escrow, json)));
            online.home().say("That is all, as of " + session.asOf() + ".");
        }
    }

    private static Schedules schedulesOf(long account, Session session) {
        session.find(new Query.OfAccount(account), "account " + AccountName.of(account));
        if (Version1Forms.versionOf(session.client().verifier()) < Version.FOURTH) {
            throw new CommandException("there are no schedules until the network has voted for version 4");
        }
        return session.duesOf(account).schedules();
    }
}
