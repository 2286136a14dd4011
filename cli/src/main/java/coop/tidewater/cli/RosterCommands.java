package coop.tidewater.cli;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.WholeFile;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.EvidenceFile;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.proof.Evidence;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Proposal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "roster", description = "As an operator, propose, approve and enact changes to the network.")
final class RosterCommands {
    private static final String DESCRIPTOR = "DESCRIPTOR";
    private static final int LAG_SECONDS = 5;
    private static final String PROPOSAL = "PROPOSAL";
    private static final String BY_VOTE_HELP = "Propose it to all the operators instead, for an account of any co-op.";

    @Command(name = "show", description = "Show the nodes, the open proposals, and the nodes that were proved to lie.")
    void show(@Mixin Online online) throws IOException {
        Home home = online.home();
        try (Session session = online.open()) {
            Governance governance = session.governance();
            Roster roster = governance.roster();
            home.say("Epoch " + roster.epoch() + " has " + roster.size() + " nodes. There are "
                    + Words.credits(governance.supply()) + ". (Proved at " + session.asOf() + ".)");
            roster.seats().forEach(seat -> home.say("  " + Words.of(seat)));
            governance
                    .publicOperators()
                    .forEach(operator ->
                            home.say("Members reach node " + operator.seat() + " at " + operator.publicAddress()));
            for (Proposal proposal : governance.proposals()) {
                home.say("Proposal " + proposal.number() + ", to " + Words.of(proposal.change()) + ", is approved by "
                        + proposal.approvers() + " and needs " + roster.supermajority() + " approvals.");
            }
            governance
                    .convictions()
                    .forEach(conviction -> home.say(
                            "Node " + conviction.seat() + " was proved to lie in block " + conviction.height() + "."));
        }
    }

    @Command(name = "export-evidence", description = "Save the proof that a node lied.")
    void exportEvidence(
            @Mixin Online online, @Parameters(paramLabel = "ID") int id, @Parameters(paramLabel = "FILE") Path file)
            throws IOException {
        try (Session session = online.open()) {
            Governance.Conviction newest = session.governance().convictions().reversed().stream()
                    .filter(conviction -> conviction.seat() == id)
                    .findFirst()
                    .orElseThrow(() -> new CommandException("node " + id + " was never proved to lie"));
            WholeFile.write(file, session.client().evidenceFor(newest).join().bytes());
            online.home().say("Saved. Anyone can check it with: commons roster check-evidence " + file);
        }
    }

    @Command(name = "check-evidence", description = "Check, offline, the proof that a node lied.")
    void checkEvidence(@Mixin Offline offline, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        offline.check(file, "evidence", (bytes, network) -> {
            var whole = EvidenceFile.fromBytes(bytes);
            String lie = whole.evidence() instanceof Evidence.Fork
                    ? "two events for one slot"
                    : "an event that holds a forgery";
            return "In epoch " + whole.evidence().epoch() + ", " + Words.of(whole.verify(network)) + " signed " + lie
                    + ".";
        });
    }

    @Command(name = "admit", description = "Propose to seat a new node, or one that has left.")
    void admit(@Mixin Acting acting, @Parameters(paramLabel = DESCRIPTOR) Path descriptor) throws IOException {
        acting.perform(new Operation.Propose(new Change.Admit(FoundingCommands.readDescriptor(descriptor))));
    }

    @Command(name = "replace", description = "Propose new keys or a new address for a seated node.")
    void replace(@Mixin Acting acting, @Parameters(paramLabel = DESCRIPTOR) Path descriptor) throws IOException {
        acting.perform(new Operation.Propose(new Change.Replace(FoundingCommands.readDescriptor(descriptor))));
    }

    @Command(name = "remove", description = "Propose to remove a node.")
    void remove(@Mixin Acting acting, @Parameters(paramLabel = "ID") int id) throws IOException {
        acting.perform(new Operation.Propose(new Change.Remove(id)));
    }

    @Command(name = "issue", description = "Propose to create credits.")
    void issue(
            @Mixin Acting acting,
            @Parameters(paramLabel = "ACCOUNT") String account,
            @Parameters(paramLabel = "CREDITS") long amount)
            throws IOException {
        acting.perform(new Operation.Propose(new Change.Issue(acting.wallet().account(account), amount)));
    }

    @Command(name = "budget", description = "Propose a new budget for a co-op. 'status --coop' shows its present one.")
    void budget(@Mixin Acting acting, @Parameters(paramLabel = "ID") int id, @Mixin BudgetOptions options)
            throws IOException {
        acting.perform(session -> new Operation.Propose(new Change.SetBudget(
                id,
                options.applyTo(
                        session.find(new Query.OfCoop(id), "co-op " + id).budget()))));
    }

    @Command(name = "approve", description = "Approve a proposal that you have read with 'roster show'.")
    void approve(@Mixin Acting acting, @Parameters(paramLabel = PROPOSAL) long proposal) throws IOException {
        acting.perform(session -> new Operation.Approve(proposal, changeOf(session, proposal)));
    }

    private static Change changeOf(Session session, long proposal) {
        return governanceSince(proposal, session).proposals().stream()
                .filter(open -> open.number() == proposal)
                .map(Proposal::change)
                .findFirst()
                .orElseThrow(() -> new CommandException("there is no open proposal " + proposal));
    }

    /** Another operator may have had the proposal's receipt a moment before the node that answers here has its block. */
    private static Governance governanceSince(long proposal, Session session) {
        Governance governance = session.governance();
        for (int left = LAG_SECONDS; left > 0 && governance.proposalCount() <= proposal; left--) {
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            governance = session.governance();
        }
        return governance;
    }

    @Command(
            name = "enact",
            description = "Carry out a proposal that more than two thirds of the operators have approved.")
    void enact(@Mixin Acting acting, @Parameters(paramLabel = PROPOSAL) long proposal) throws IOException {
        acting.perform(session -> new Operation.Enact(proposal, changeOf(session, proposal)));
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
