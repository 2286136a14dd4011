package coop.tidewater.cli.member;

import coop.tidewater.cli.member.ClaimCommands.Party;
import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.sheet.RentSheet;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Facts;
import coop.tidewater.cli.user.RentWords;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.Rents;
import coop.tidewater.client.SharedLink;
import coop.tidewater.protocol.Unit;
import coop.tidewater.protocol.action.ChangeRent;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.PaymentName;
import coop.tidewater.protocol.action.PaymentRun;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.claim.RentChange;
import coop.tidewater.protocol.claim.RentOffer;
import coop.tidewater.protocol.proof.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "rent", description = "State, accept, change and end rents. 'commons mandate collect' collects them.")
public final class RentCommands {
    private static final String DAY = "YYYY-MM-DD";
    private static final String AMOUNT = "AMOUNT";
    private static final String TENANT = "TENANT";
    private static final String LANDLORD = "LANDLORD";

    /** The account that acts, and which of its rents with the other party is meant. */
    static final class Which {
        @Mixin
        private Party party;

        @Option(
                names = "--name",
                paramLabel = "NAME",
                description = "The rent's (default: Rent). Operators can read it.")
        private @Nullable String name;

        String name() {
            return PaymentRun.normalised(name == null ? "Rent" : name);
        }

        Acting acting() {
            return party.acting();
        }

        long account(String written) {
            return acting().wallet().account(written);
        }

        /** False if it was only signed, or awaits other officers. */
        boolean change(RentChange change) throws IOException {
            boolean isDone = acting().perform(session -> {
                        requireVersion4(session);
                        return new ChangeRent(party.own(), change);
                    })
                    .filter(Outcome::succeeded)
                    .isPresent();
            if (isDone) {
                FixedMonths.report(acting(), party.own(), List.of(change));
            }
            return isDone;
        }
    }

    /** One tenant and an amount, or a sheet of them. */
    static final class Tenants {
        @Parameters(
                index = "0",
                paramLabel = "TENANT|FILE.csv",
                description = "An account, or a sheet with the columns account and rent.")
        private String written;

        @Parameters(index = "1", paramLabel = AMOUNT, arity = "0..1", description = "For each month, of one tenant.")
        private @Nullable String amount;

        @Mixin
        private SheetOptions saved;

        boolean change(Which which, Function<RentSheet.Row, RentChange> changeOf) throws IOException {
            Unit unit = which.acting().unit();
            if (Sheet.isNamedBy(written) == (amount != null)) {
                throw new CommandException("give a tenant and an amount, or else only a sheet");
            }
            if (amount != null) {
                return which.change(changeOf.apply(new RentSheet.Row(0, which.account(written), unit.parse(amount))));
            }
            List<RentSheet.Row> rows = RentSheet.read(Path.of(written), saved.in(unit));
            SheetVolley.ofRents(which.acting(), which.party.own(), rows, changeOf);
            return true;
        }
    }

    static void requireVersion4(Session session) {
        session.requireVersion4("only a tenant sets a rent up, with 'commons mandate monthly'");
    }

    @Command(
            name = "offer",
            description =
                    "State rents, and print the one link by which each tenant accepts theirs. It is safe to repeat.")
    void offer(
            @Mixin Which which,
            @Mixin Tenants tenants,
            @Option(names = "--from", required = true, paramLabel = DAY, description = "The first day.") LocalDate from,
            @Option(names = "--through", paramLabel = DAY, description = "The last day (default: none).") @Nullable
                    LocalDate through,
            @Option(names = "--page", paramLabel = "URL", description = LinkCommands.PAGE_HELP) @Nullable String page)
            throws IOException {
        long lastDay = through == null ? Claim.LAST_DAY : through.toEpochDay();
        if (tenants.change(
                which,
                row -> RentChange.offer(
                        row.tenant(), new RentOffer(which.name(), row.amount(), from.toEpochDay(), lastDay)))) {
            which.acting().home().say("Nothing is owed until a tenant accepts. This link shows each their own terms:");
            LinkCommands.print(
                    which.acting().home(), new SharedLink.OfRent(tagOf(which), which.party.own(), which.name()), page);
        }
    }

    private static int tagOf(Which which) {
        return SharedLink.PaymentRequest.tagOf(which.acting().wallet().network().id());
    }

    @Command(name = "withdraw", description = "Take back an offer that is not accepted.")
    void withdraw(@Mixin Which which, @Parameters(paramLabel = TENANT) String tenant) throws IOException {
        which.change(RentChange.withdraw(which.account(tenant), which.name()));
    }

    @Command(
            name = "change",
            description = "Lower rents, or raise them up to their ceilings with 30 days' notice. It is safe to repeat.")
    void change(
            @Mixin Which which,
            @Mixin Tenants tenants,
            @Option(names = "--from", required = true, paramLabel = DAY, description = "The new amount's first day.")
                    LocalDate from)
            throws IOException {
        tenants.change(which, row -> RentChange.amend(row.tenant(), which.name(), row.amount(), from.toEpochDay()));
    }

    @Command(name = "end", description = "As landlord, end a rent. What is paid for later days you can then refund.")
    void end(
            @Mixin Which which,
            @Parameters(paramLabel = TENANT) String tenant,
            @Parameters(paramLabel = DAY, description = "The last day.") LocalDate last)
            throws IOException {
        which.change(RentChange.end(which.account(tenant), which.name(), last.toEpochDay()));
    }

    @Command(name = "accept", description = "Owe a rent that is offered to you, and let its landlord collect it.")
    void accept(
            @Mixin Which which,
            @Parameters(paramLabel = "LANDLORD|LINK") String landlord,
            @Parameters(paramLabel = AMOUNT, description = "The offer's.") String amount,
            @Option(
                            names = "--ceiling",
                            paramLabel = AMOUNT,
                            description = "Up to which the landlord may raise it (default: no raise).")
                    @Nullable
                    String ceiling)
            throws IOException {
        SharedLink.OfRent meant = !landlord.contains(SharedLink.MARK)
                ? new SharedLink.OfRent(tagOf(which), which.account(landlord), which.name())
                : SharedLink.parse(landlord) instanceof SharedLink.OfRent link && link.networkTag() == tagOf(which)
                        ? link
                        : null;
        if (meant == null) {
            throw new CommandException("that link is not to a rent in this network");
        }
        Unit unit = which.acting().unit();
        long agreed = unit.parse(amount);
        long most = ceiling == null ? agreed : unit.parse(ceiling);
        Optional<RentOffer> terms = termsOf(which, meant, agreed, most);
        if (terms.isPresent()) {
            which.change(RentChange.accept(meant.landlord(), terms.get(), most));
        }
    }

    /** Empty if they are accepted already. */
    private static Optional<RentOffer> termsOf(Which which, SharedLink.OfRent meant, long amount, long ceiling)
            throws IOException {
        try (Session session = which.acting().open()) {
            Rents rents =
                    session.duesOf(which.party.own()).with(meant.landlord()).rents();
            Optional<Rents.Offered> offer = rents.offeredToIt().stream()
                    .filter(each -> PaymentName.same(each.terms().name(), meant.name()))
                    .findAny();
            if (offer.isPresent()) {
                if (offer.get().terms().amount() != amount) {
                    throw new CommandException("nothing was sent, because the offer differs: "
                            + RentWords.of(offer.get(), session.unit()));
                }
                return offer.map(Rents.Offered::terms);
            }
            Rents.Running running = rents.byIt().stream()
                    .filter(each -> each.rent().isStated()
                            && PaymentName.same(each.rent().name(), meant.name()))
                    .findAny()
                    .orElseThrow(() -> new CommandException("nothing was sent, because as of " + session.asOf() + " "
                            + AccountName.of(meant.landlord()) + " offers you no rent called \""
                            + Words.harmless(meant.name()) + "\""));
            Rent rent = running.rent();
            String words = "nothing was sent, because it is accepted already: " + RentWords.of(running, session.unit());
            if (rent.ceiling() != ceiling
                    || rent.collecting() != Rent.Collecting.ALLOWED
                    || rent.steps().stream().noneMatch(step -> step.amount() == amount)) {
                throw new CommandException(
                        words + ". 'commons rent allow' sets its ceiling and resumes its collection");
            }
            which.acting().home().warn(words);
            return Optional.empty();
        }
    }

    @Command(name = "decline", description = "Refuse a rent that is offered to you.")
    void decline(@Mixin Which which, @Parameters(paramLabel = LANDLORD) String landlord) throws IOException {
        which.change(RentChange.decline(which.account(landlord), which.name()));
    }

    @Command(
            name = "allow",
            description = "Set the ceiling of a rent that you have accepted, and resume its collection.")
    void allow(
            @Mixin Which which,
            @Parameters(paramLabel = LANDLORD) String landlord,
            @Parameters(paramLabel = "CEILING") String ceiling)
            throws IOException {
        which.change(RentChange.allow(
                which.account(landlord), which.name(), which.acting().unit().parse(ceiling)));
    }

    @Command(name = "leave", description = "As tenant, end a rent with 30 days' notice. It cannot be undone.")
    void leave(
            @Mixin Which which,
            @Parameters(paramLabel = LANDLORD) String landlord,
            @Parameters(paramLabel = DAY, description = "The last day.") LocalDate last)
            throws IOException {
        which.change(RentChange.giveNotice(which.account(landlord), which.name(), last.toEpochDay()));
    }

    @Command(
            name = "list",
            description = "An account's rents and offers, proved complete, each from its first unpaid day.")
    void list(
            @Mixin Online online,
            @Parameters(paramLabel = "ACCOUNT", description = MemberCommands.ACCOUNT_HELP) String account)
            throws IOException {
        long number = online.home().wallet().account(account);
        try (Session session = online.open()) {
            session.find(new Query.OfAccount(number), "account " + AccountName.of(number));
            Rents rents = session.duesOf(number).rents();
            Unit unit = session.unit();
            show("toIt", "Rents to it", rents.toIt(), each -> RentWords.of(each, unit), Facts::put, online, session);
            show(
                    "offeredByIt",
                    "Offered by it, and not accepted",
                    rents.offeredByIt(),
                    each -> RentWords.of(each, unit),
                    Facts::put,
                    online,
                    session);
            show(
                    "byIt",
                    "Rents that it pays",
                    rents.byIt(),
                    each -> RentWords.of(each, unit),
                    Facts::put,
                    online,
                    session);
            show(
                    "offeredToIt",
                    "Offered to it, by anybody who likes",
                    rents.offeredToIt(),
                    each -> RentWords.of(each, unit),
                    Facts::put,
                    online,
                    session);
        }
    }

    private static <T> void show(
            String field,
            String title,
            List<T> all,
            Function<T, String> words,
            BiConsumer<T, ObjectNode> facts,
            Online online,
            Session session) {
        online.home().say(String.format(Locale.ROOT, "%s: %,d (proved at %s)", title, all.size(), session.asOf()));
        online.home().beginList(field);
        all.forEach(each -> online.home().item("  " + words.apply(each), json -> facts.accept(each, json)));
    }
}
