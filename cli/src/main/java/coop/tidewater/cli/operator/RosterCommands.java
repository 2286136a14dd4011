package coop.tidewater.cli.operator;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.cli.member.MemberCommands;
import coop.tidewater.cli.options.Acting;
import coop.tidewater.cli.options.Offline;
import coop.tidewater.cli.options.Online;
import coop.tidewater.cli.options.OutputFile;
import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.SeatNames;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.EvidenceFile;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.migrate.VersionedJudge;
import coop.tidewater.node.api.json.Json;
import coop.tidewater.node.config.Address;
import coop.tidewater.protocol.Version;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Mending;
import coop.tidewater.protocol.state.Proposal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "roster",
        subcommands = {RekeyCommand.class, AwaitUpgradeCommand.class},
        description = "As an operator, propose, approve and enact changes to the network.")
public final class RosterCommands {
    private static final int LAG_SECONDS = 5;
    private static final String PROPOSAL = "PROPOSAL";
    private static final String BY_VOTE_HELP = "Propose it to all the operators instead, for an account of any co-op.";

    @Command(name = "show", description = "Show the nodes, the open proposals, and the nodes that were proved to lie.")
    void show(@Mixin Online online) throws IOException {
        Home home = online.home();
        try (Session session = online.open()) {
            CouncilState council = session.council();
            Governance governance = council.governance();
            Roster roster = governance.roster();
            home.tell(json -> json.setAll(Json.ofRecord(council, session.lastReadMillis())));
            var names = new SeatNames(council.details());
            home.say("Epoch " + roster.epoch() + " has " + roster.size() + " nodes, under version " + roster.version()
                    + " of the protocol. There are " + session.unit().format(governance.supply()) + ". (Proved at "
                    + session.asOf() + ".)");
            roster.seats()
                    .forEach(seat -> home.say("  " + Words.of(seat, names.withContact(seat.id()))
                            + (governance.addressOf(seat).equals(seat.address())
                                    ? ""
                                    : ", moved to " + governance.addressOf(seat))));
            governance
                    .publicOperators()
                    .forEach(operator -> home.say(
                            "Members reach node " + names.of(operator.seat()) + " at " + operator.publicAddress()));
            council.details()
                    .proxies()
                    .forEach(proxy -> home.say("Co-op " + names.of(proxy.seat())
                            + " leaves budgets and ceilings to co-op " + names.of(proxy.holder()) + ", with "
                            + Words.span(Duration.ofSeconds(proxy.waitSeconds())) + " to object."));
            new Agenda(session, council).lines().forEach(home::say);
            governance
                    .convictions()
                    .forEach(conviction -> home.say("Node " + names.of(conviction.seat())
                            + " was proved to lie in block " + conviction.height() + "."));
            for (Mending mending : council.details().mendings()) {
                mending.reprieveAt(session.lastReadMillis())
                        .ifPresent(reprieve -> home.say(
                                "Node " + names.of(mending.seat()) + " may come back by 'commons roster rekey' until "
                                        + Words.time(reprieve.untilMillis()) + ", unless it is removed."));
            }
        }
    }

    @Command(name = "export-evidence", description = "Save the proof that a node lied.")
    void exportEvidence(
            @Mixin Online online,
            @Parameters(paramLabel = "ID") int id,
            @Parameters(paramLabel = "FILE", converter = OutputFile.OfEvidence.class) Path file)
            throws IOException {
        try (Session session = online.open()) {
            Governance.Conviction newest = session.governance().convictions().reversed().stream()
                    .filter(conviction -> conviction.seat() == id)
                    .findFirst()
                    .orElseThrow(() -> new CommandException("node " + id + " was never proved to lie"));
            WholeFile.publish(file, session.client().evidenceFor(newest).join().bytes());
            online.home()
                    .tell(
                            "Saved. Anyone can check it with: commons roster check-evidence " + file,
                            json -> json.put("file", file.toString()));
        }
    }

    @Command(name = "check-evidence", description = "Check, offline, the proof that a node lied.")
    void checkEvidence(@Mixin Offline offline, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        offline.check(file, "evidence", (bytes, network) -> {
            var whole = EvidenceFile.fromBytes(bytes);
            String lie = whole.evidence().isFork() ? "two events for one slot" : "an event that holds a forgery";
            return "In epoch " + whole.evidence().epoch() + ", " + Words.of(whole.verify(network, new VersionedJudge()))
                    + " signed " + lie + ".";
        });
    }

    @Command(
            name = "propose",
            description = "Propose several changes for one vote. They are made in their order, all or none.")
    void propose(
            @Mixin Proposing proposing,
            @Parameters(
                            paramLabel = "CHANGE",
                            arity = "1..*",
                            description = "Each is written like its own command, in quotes:"
                                    + " 'admit FILE' 'budget 4 --memory 200MB' 'ceiling 5000 --coop 4'.")
                    List<String> changes)
            throws IOException {
        proposing.propose(changes.stream().map(Draft::parse).toList());
    }

    @Command(name = "admit", description = "Propose to seat a new node, or one that has left.")
    void admit(@Mixin Proposing proposing, @Mixin Draft.Admit draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(name = "replace", description = "Propose new keys for a seated node, where 'rekey' cannot seat them.")
    void replace(@Mixin Proposing proposing, @Mixin Draft.Replace draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(name = "remove", description = "Propose to remove a node.")
    void remove(@Mixin Proposing proposing, @Mixin Draft.Remove draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(name = "issue", description = "Propose to create credits.")
    void issue(@Mixin Proposing proposing, @Mixin Draft.Issue draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(name = "ceiling", description = "Propose how much credit a co-op may give its members, in all.")
    void ceiling(@Mixin Proposing proposing, @Mixin Draft.Ceiling draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(name = "budget", description = "Propose a new budget for a co-op. 'status --coop' shows its present one.")
    void budget(@Mixin Proposing proposing, @Mixin Draft.OneBudget draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(name = "budgets", description = "Propose to scale one limit of every co-op.")
    void budgets(@Mixin Proposing proposing, @Mixin Draft.AllBudgets draft) throws IOException {
        proposing.propose(draft);
    }

    @Command(
            name = "upgrade",
            description = "Propose to start a newer version of the protocol, which your own node already speaks.")
    void upgrade(
            @Mixin Proposing proposing,
            @Parameters(paramLabel = "VERSION") int version,
            @Option(
                            names = "--grace-days",
                            paramLabel = "DAYS",
                            defaultValue = "14",
                            description =
                                    "For so long it takes nine tenths of the operators, and then two thirds (default: ${DEFAULT-VALUE}).")
                    int days)
            throws IOException {
        long graceMillis = Duration.ofDays(days).toMillis();
        require(
                days >= 0 && graceMillis < Proposal.LIFETIME_MILLIS,
                "--grace-days is from 0 to 29, since a proposal lapses");
        proposing.propose((session, acting, _) -> {
            int running = session.governance().roster().version();
            require(version > running, "the network already runs version " + running);
            requireOwnNodeSpeaks(version, session, acting);
            return new Change.Upgrade(version, session.client().clock().newestBlockMillis() + graceMillis);
        });
    }

    @Command(
            name = "approve",
            description = "Approve proposals that you have read in 'status'. The last approval of each carries it out.")
    void approve(@Mixin Acting acting, @Parameters(paramLabel = PROPOSAL, arity = "1..*") List<Long> numbers)
            throws IOException {
        List<Long> distinct = numbers.stream().distinct().toList();
        if (distinct.size() > 1) {
            acting.requirePlain("several proposals");
            // A mistyped number is found before anything is signed.
            try (Session session = acting.open()) {
                distinct.forEach(number -> approvable(number, session, acting));
            }
        }
        var failures = new ArrayList<String>();
        for (long number : distinct) {
            try {
                approveOne(number, acting);
            } catch (CommandException failure) {
                if (distinct.size() == 1) {
                    throw failure;
                }
                failures.add("proposal " + number + ": " + failure.getMessage());
            }
        }
        require(failures.isEmpty(), String.join("; ", failures));
    }

    private static void approveOne(long number, Acting acting) throws IOException {
        Optional<Outcome> approved = acting.perform(session -> {
            Proposal proposal = approvable(number, session, acting);
            if (acting.sends()) {
                new Agenda(session, session.council()).describe(proposal).forEach(acting.home()::say);
            }
            return new Operation.Approve(number, proposal.change());
        });
        if (approved.isPresent()) {
            acting.followUp(session -> enactmentIfCarried(number, session, acting.home()));
        }
    }

    private static Proposal approvable(long number, Session session, Acting acting) {
        Proposal proposal = proposalOf(session, number);
        for (Change part : proposal.change().parts()) {
            if (part instanceof Change.Upgrade upgrade) {
                requireOwnNodeSpeaks(upgrade.version(), session, acting);
            }
        }
        return proposal;
    }

    /** An action of its own, so that one receipt proves what was done. The read reflects the approval, so the last one sees them all. */
    private static Optional<Operation> enactmentIfCarried(long number, Session session, Home home) {
        var agenda = new Agenda(session, session.council());
        Optional<Proposal> open = agenda.find(number);
        open.filter(proposal -> !agenda.isCarried(proposal))
                .map(agenda::standingOf)
                .ifPresent(home::say);
        return open.filter(agenda::isCarried).map(proposal -> new Operation.Enact(number, proposal.change()));
    }

    /** Only the node's word, and only against mistakes: an operator who approves is counted on. */
    private static void requireOwnNodeSpeaks(int version, Session session, Acting acting) {
        if (version == Version.oldest()) {
            // No node speaks both that version and the one before. The operator has its release, which is this one.
            return;
        }
        int seat = session.governance()
                .seatOperatedBy(session.accountOf(acting.key()))
                .orElse(-1);
        boolean speaks = session.client().nodes().stream()
                .map(node -> node.status()
                        .orTimeout(LAG_SECONDS, TimeUnit.SECONDS)
                        .thenApply(status ->
                                status.node().id() == seat && status.node().newestVersion() >= version)
                        .exceptionally(_ -> false))
                .toList()
                .stream()
                .anyMatch(CompletableFuture::join);
        require(
                speaks,
                "your own node does not say that it speaks version " + version
                        + ". Install the new release first, or name your node with --node");
    }

    @Command(
            name = "proxy",
            description =
                    "Let another operator's approval of a budget or a ceiling count as yours, unless you object in time.")
    void proxy(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ID|none", description = "None revokes it, also for the open proposals.")
                    String holder,
            @Option(
                            names = "--wait",
                            paramLabel = "SECONDS",
                            defaultValue = "259200",
                            description = "Your time to object, after each such approval (default: three days).")
                    int waitSeconds)
            throws IOException {
        require(holder.matches("none|[0-9]{1,5}"), "a proxy is a co-op's number, or none");
        acting.perform(session -> {
            Governance governance = session.governanceOfVersion4("a proxy");
            int own = governance
                    .seatOperatedBy(session.accountOf(acting.key()))
                    .orElseThrow(() -> new CommandException(Verdict.NOT_AN_OPERATOR.reason()));
            return new Operation.NameProxy(holder.equals("none") ? own : Integer.parseInt(holder), waitSeconds);
        });
    }

    @Command(
            name = "withdraw",
            aliases = "object",
            description = "Take back your approval of an open proposal, or keep your proxy's from counting for you.")
    void withdraw(@Mixin Acting acting, @Parameters(paramLabel = PROPOSAL) long proposal) throws IOException {
        acting.perform(new Operation.WithdrawApproval(proposal));
    }

    @Command(
            name = "card",
            description =
                    "Say who your co-op is, and how to reach you. Anybody can read it, for good. It needs no approval.")
    void card(
            @Mixin Acting acting,
            @Parameters(index = "0", paramLabel = "NAME", description = "Two empty texts remove the card.") String name,
            @Parameters(index = "1", paramLabel = "CONTACT", description = "Such as a shared mailbox.") String contact)
            throws IOException {
        var card = new Operation.SetCard(name.strip(), contact.strip());
        acting.perform(session -> {
            session.governanceOfVersion4("a seat's card");
            return card;
        });
    }

    @Command(name = "move", description = "Say where other nodes now reach your own. It needs no approval.")
    void move(
            @Mixin Acting acting,
            @Parameters(paramLabel = "HOST:PORT|none", description = "None if it can only dial out.") String address)
            throws IOException {
        acting.perform(moveTo(address));
    }

    /** The ledger takes any five digits for a port. */
    static Operation.Move moveTo(String address) {
        var move = new Operation.Move(address);
        if (!address.equals(Seat.NO_ADDRESS)) {
            Address.parse(address);
        }
        return move;
    }

    /** Another operator may have had the proposal's receipt a moment before the node that answers here has its block. */
    private static Proposal proposalOf(Session session, long number) {
        CouncilState council = session.council();
        for (int left = LAG_SECONDS; left > 0 && council.governance().proposalCount() <= number; left--) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            council = session.council();
        }
        return council.proposals().stream()
                .filter(open -> open.number() == number)
                .findFirst()
                .orElseThrow(() -> new CommandException("there is no open proposal " + number));
    }

    @Command(
            name = "enact",
            description =
                    "Carry out a proposal that came to have enough approvals in another way, as by proxies or its deadline.")
    void enact(@Mixin Acting acting, @Parameters(paramLabel = PROPOSAL) long proposal) throws IOException {
        acting.perform(session ->
                new Operation.Enact(proposal, proposalOf(session, proposal).change()));
    }

    @Command(
            name = "appoint-steward",
            description = "Open an account for a steward of your own co-op. It needs no approval.")
    void appointSteward(
            @Mixin Acting acting, @Parameters(paramLabel = "KEY", description = MemberCommands.KEY_HELP) String key)
            throws IOException {
        acting.openAccount(key, Operation.AppointSteward::new);
    }

    @Command(
            name = "public-address",
            description = "Say where any member may reach your own node. It needs no approval.")
    void publicAddress(
            @Mixin Acting acting,
            @Parameters(paramLabel = "URL|none", description = "As in https://ledger.example.coop:8700.") String url)
            throws IOException {
        acting.perform(new Operation.SetPublicAddress(url.equals("none") ? "" : url.replaceAll("/$", "")));
    }

    @Command(name = "dismiss-steward", description = "Make a steward of your own co-op an ordinary member.")
    void dismissSteward(@Mixin Acting acting, @Parameters(paramLabel = "ACCOUNT") String account) throws IOException {
        acting.perform(new Operation.DismissSteward(acting.wallet().account(account)));
    }

    @Command(
            name = "freeze",
            description = "Stop the actions of an account of your own co-op. It keeps its credits, and can be paid.")
    void freeze(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Option(names = "--by-vote", description = BY_VOTE_HELP) boolean byVote)
            throws IOException {
        acting.perform(setFrozen(acting.wallet().account(account), true, byVote));
    }

    @Command(name = "unfreeze", description = "Let a frozen account act again.")
    void unfreeze(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Option(names = "--by-vote", description = BY_VOTE_HELP) boolean byVote)
            throws IOException {
        acting.perform(setFrozen(acting.wallet().account(account), false, byVote));
    }

    private static Operation setFrozen(long account, boolean frozen, boolean byVote) {
        return byVote
                ? new Operation.Propose(new Change.SetFrozen(account, frozen))
                : new Operation.SetFrozen(account, frozen);
    }
}
