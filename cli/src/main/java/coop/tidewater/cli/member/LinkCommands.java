package coop.tidewater.cli.member;

import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.sheet.Sheet;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.AccountName;
import coop.tidewater.client.LedgerException;
import coop.tidewater.client.NameCard;
import coop.tidewater.client.Patience;
import coop.tidewater.client.SharedLink;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Sorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "link",
        description = "Invite a member, join, vouch for a name, and ask for or make a payment, all by links.")
public final class LinkCommands {
    static final String PAGE_HELP = "Where members open the page (default: your first node).";

    @Command(
            name = "invite",
            description = {
                "As a steward, open an account, and print the link that takes it. It works once, and lapses.",
                "With a register, do that for each row, for a mail merge. It is safe to repeat, also once rows are added."
            })
    void invite(
            @Mixin Acting acting,
            @Parameters(
                            paramLabel = "NAME|FILE.csv",
                            description = {
                                "The member's, which you vouch for. It is not put on the ledger.",
                                "Or a .csv or .xlsx file with the column name, and perhaps balance and limit."
                            })
                    String name,
            @Option(
                            names = "--days",
                            paramLabel = "N",
                            defaultValue = "14",
                            description = "How long it lasts, up to 90 (default: ${DEFAULT-VALUE}).")
                    int days,
            @Option(
                            names = "--account",
                            paramLabel = "ACCOUNT",
                            description =
                                    "Open none, but replace the link to this one, which has lapsed or gone astray.")
                    @Nullable
                    String account,
            @Option(names = "--page", paramLabel = "URL", description = PAGE_HELP) @Nullable String page,
            @Mixin RegisterOptions register)
            throws IOException {
        acting.requirePlain("an invitation");
        if (Sheet.isNamedBy(name)) {
            if (account != null) {
                throw new CommandException("--account is for one person. For a register, use --renew");
            }
            register.invite(
                    acting,
                    Path.of(name),
                    Duration.ofDays(days),
                    addresses(acting.wallet()),
                    pageOf(acting.home(), page));
            return;
        }
        register.requireNone();
        try (Session session = acting.open()) {
            OptionalLong waiting = account == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(acting.wallet().account(account));
            new Inviting(acting.home(), session, acting.key(), name, Duration.ofDays(days), waiting)
                    .perform(addresses(acting.wallet()), invitation -> {
                        acting.home()
                                .say("Whoever opens this first gets account " + AccountName.of(invitation.account())
                                        + ":");
                        print(acting.home(), invitation, page);
                    });
        }
    }

    @Command(
            name = "join",
            description = "Take the account that a steward's link holds, with a new key. It needs no 'connect'.")
    void join(
            @Mixin Online online,
            @Parameters(paramLabel = "LINK") String link,
            @Parameters(paramLabel = "KEY", description = "A name for your key.") String name)
            throws IOException {
        if (!(SharedLink.parse(link) instanceof SharedLink.Invitation invitation)) {
            throw new CommandException("that link is not an invitation");
        }
        Wallet wallet = online.home().wallet();
        wallet.requireNoOtherThan(invitation.network());
        if (!Files.exists(wallet.networkFile())) {
            wallet.save(new Wallet.Network(invitation.network(), wallet.endpoints(invitation.nodes())));
            online.home()
                    .warn("Anyone can make such a link. See that this is the network id that your co-op gave you: "
                            + invitation.network());
        }
        online.unlinkIfUndone(name);
        Wallet.Key key = wallet.hasKey(name) ? wallet.key(name) : wallet.newKey(name);
        if (key.account().filter(account -> account != invitation.account()).isPresent()) {
            throw new CommandException("the key " + name + " has an account already; choose another name");
        }
        try (Session session = online.openToSign(Patience.STANDARD)) {
            Consumer<CompletionException> warn = failure -> online.home()
                    .warn("keep the link, and repeat this command later to read the references of earlier payments: "
                            + Words.explain(failure));
            if (!invitation.accept(session.client(), key.secret(), warn)) {
                throw new CommandException(
                        "this link has been used already, or has lapsed; ask your steward for another");
            }
        }
        wallet.link(key, invitation.account());
        online.home()
                .say("The key " + name + " speaks for " + AccountName.of(invitation.account())
                        + ". Keep this link to your name, for 'link request':");
        print(online.home(), request(wallet, invitation.account(), Optional.of(invitation.card()), 0, ""), null);
    }

    @Command(name = "name", description = "As a steward, vouch for the name of a member of your co-op.")
    void name(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Parameters(paramLabel = "NAME") String name,
            @Option(names = "--page", paramLabel = "URL", description = PAGE_HELP) @Nullable String page)
            throws IOException {
        long number = acting.wallet().account(account);
        NameCard card = NameCard.attest(
                acting.wallet().network().id(),
                acting.signersAccount(),
                acting.key().secret(),
                number,
                name);
        try (Session session = acting.open()) {
            if (!card.isOf(number, session.client()).join()) {
                throw new CommandException("only a steward of that account's co-op can vouch for its name");
            }
            print(acting.home(), request(acting.wallet(), number, Optional.of(card), 0, ""), page);
        }
    }

    @Command(
            name = "request",
            description =
                    "Print a link that asks for a payment, once from each who opens it. For one that is paid once in all, see 'commons claim invoice'.")
    void request(
            @Mixin Online online,
            @Parameters(
                            paramLabel = "ACCOUNT|LINK",
                            description = "Who is to be paid: with their name, if you give the link to it.")
                    String payee,
            @Parameters(paramLabel = "AMOUNT", arity = "0..1") @Nullable String amount,
            @Option(
                            names = "--reference",
                            paramLabel = "TEXT",
                            defaultValue = "",
                            description = "The request's name. Operators can read it once it is paid, for ever.")
                    String reference,
            @Option(names = "--page", paramLabel = "URL", description = PAGE_HELP) @Nullable String page)
            throws IOException {
        Home home = online.home();
        Wallet wallet = home.wallet();
        var named = payee.contains(SharedLink.MARK)
                ? requestIn(payee, wallet)
                : request(wallet, wallet.account(payee), Optional.empty(), 0, "");
        print(
                home,
                request(
                        wallet,
                        named.account(),
                        named.card(),
                        amount == null ? 0 : online.unit().parse(amount),
                        reference),
                page);
    }

    @Command(name = "show", description = "Say what a request asks for, and check its name.")
    void show(
            @Mixin Online online,
            @Parameters(paramLabel = "LINK") String link,
            @Option(names = "--for", paramLabel = "ACCOUNT", description = "Say too whether this account has paid it.")
                    @Nullable
                    String payer)
            throws IOException {
        try (Session session = online.open()) {
            SharedLink.PaymentRequest request = requestIn(link, online.home().wallet());
            online.home()
                    .tell(
                            describe(request, session),
                            json -> json.put("account", AccountName.of(request.account()))
                                    .put(
                                            "name",
                                            request.card().map(NameCard::name).orElse(null))
                                    .put("amount", request.amount() == 0 ? null : (Long) request.amount())
                                    .put("reference", request.reference())
                                    .put("invoice", request.code().isPresent()));
            request.code().ifPresent(code -> online.home().say(standingOf(request, code, session, online.home())));
            if (payer != null && request.debt().orElse(null) instanceof Debt.Request asked) {
                long account = online.home().wallet().account(payer);
                boolean isOpen = session.duesOf(account)
                        .find(asked)
                        .filter(Claim::isOpen)
                        .isPresent();
                online.home().tell(json -> json.put("paidByLink", !isOpen));
                online.home()
                        .say(AccountName.of(account)
                                + (isOpen
                                        ? " has not paid it by a link. A transfer shows only on its statement."
                                        : " has paid it already."));
            }
        }
    }

    /** From the creditor's tree, or else from the debtor's. */
    private static String standingOf(SharedLink.PaymentRequest invoice, ClaimCode code, Session session, Home home) {
        ClaimKey key = ClaimKey.of(code.debtor(), invoice.reference(), ClaimKey.INVOICE);
        var views = new ArrayList<List<Query<Claim>>>(
                List.of(List.of(new Query.OfEntry<>(Sorts.CLAIMS, invoice.account(), key))));
        if (code.debtor() != ClaimKey.ANYBODY) {
            ClaimKey mirrored = key.withParty(invoice.account());
            views.add(List.of(
                    new Query.OfEntry<>(Sorts.OFFERS, code.debtor(), mirrored),
                    new Query.OfEntry<>(Sorts.DEBTS, code.debtor(), mirrored)));
        }
        for (List<Query<Claim>> view : views) {
            try {
                Optional<Claim> found = view.stream()
                        .flatMap(query -> session.read(query).value().stream())
                        .findFirst();
                home.tell(json -> json.put("left", found.map(Claim::left).orElse(0L)));
                return found.map(open ->
                                "It is an invoice, of which " + session.unit().format(open.left()) + " is left.")
                        .orElse("It is an invoice that is paid or withdrawn. Nothing is left to pay.");
            } catch (CompletionException failure) {
                if (!LedgerException.isDenial(failure)) {
                    throw failure;
                }
            }
        }
        return "It is an invoice. Only its two parties see what is left of it, and the ledger refuses a payment beyond that.";
    }

    @Command(name = "pay", description = "Pay a request. If it has a name, that must hold.")
    void pay(
            @Mixin Acting acting,
            @Mixin TreasuryOption treasury,
            @Parameters(paramLabel = "LINK") String link,
            @Parameters(
                            paramLabel = "AMOUNT",
                            description =
                                    "What you agree to pay. If the request has an amount, they must be equal; but an invoice can be paid in parts.")
                    String agreed,
            @Option(names = "--public", description = "Do not seal the reference of a request without an amount.")
                    boolean isPublic,
            @Option(names = "--paid", paramLabel = "AMOUNT", description = ClaimPayment.PAID_HELP) @Nullable
                    String paid)
            throws IOException {
        if (!isPublic) {
            acting.sealReference();
        }
        SharedLink.PaymentRequest request = requestIn(link, acting.wallet());
        acting.perform(session -> {
            long amount = session.unit().parse(agreed);
            if (request.amount() != 0 && request.code().isEmpty() && request.amount() != amount) {
                throw new CommandException(
                        "the request is for " + session.unit().format(request.amount()));
            }
            acting.home().say(describe(request, session));
            if (paid == null) {
                return treasury.applyTo(request, amount, OptionalLong.empty(), acting, session);
            }
            if (request.code().isEmpty()) {
                throw new CommandException("--paid is for a part of an invoice");
            }
            acting.statePart();
            return treasury.applyTo(
                    request, amount, OptionalLong.of(session.unit().parse(paid)), acting, session);
        });
    }

    private static String describe(SharedLink.PaymentRequest request, Session session) {
        String account = AccountName.of(request.account());
        int coop = session.card(request.account()).coop();
        if (request.card()
                .filter(card -> !card.isOf(request.account(), session.client()).join())
                .isPresent()) {
            throw new CommandException("the name in that link does NOT hold for " + account + ", of co-op " + coop);
        }
        return "%s asks for %s%s."
                .formatted(
                        request.card()
                                .map(card ->
                                        account + ", whom co-op " + coop + " vouches for as \"" + card.name() + "\",")
                                .orElse(account + ", of co-op " + coop + " and with no name,"),
                        request.amount() == 0 ? "any amount" : session.unit().format(request.amount()),
                        request.reference().isEmpty() ? "" : " for \"" + Words.harmless(request.reference()) + "\"");
    }

    private static SharedLink.PaymentRequest requestIn(String link, Wallet wallet) {
        if (SharedLink.parse(link) instanceof SharedLink.PaymentRequest request
                && request.networkTag()
                        == SharedLink.PaymentRequest.tagOf(wallet.network().id())) {
            return request;
        }
        throw new CommandException("that link is not a request for payment in this network");
    }

    private static SharedLink.PaymentRequest request(
            Wallet wallet, long account, Optional<NameCard> card, long amount, String reference) {
        return new SharedLink.PaymentRequest(
                SharedLink.PaymentRequest.tagOf(wallet.network().id()),
                account,
                card,
                amount,
                reference,
                amount > 0 ? Instant.now().getEpochSecond() : 0);
    }

    private static List<String> addresses(Wallet wallet) {
        return wallet.network().nodes().stream()
                .map(node -> node.uri("").toString())
                .toList();
    }

    static void print(Home home, SharedLink link, @Nullable String page) {
        String written = link.format(pageOf(home, page));
        home.tell(written, json -> json.put("link", written));
        home.requireWritten();
    }

    private static String pageOf(Home home, @Nullable String named) {
        return named != null ? named : addresses(home.wallet()).getFirst() + "/";
    }
}
