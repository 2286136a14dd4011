package coop.tidewater.cli.member;

import coop.tidewater.cli.user.CommandException;
import coop.tidewater.cli.user.Home;
import coop.tidewater.cli.user.Session;
import coop.tidewater.cli.user.Wallet;
import coop.tidewater.cli.user.Words;
import coop.tidewater.client.Fate;
import coop.tidewater.client.NameCard;
import coop.tidewater.client.SharedLink;
import coop.tidewater.client.outbox.Outbox;
import coop.tidewater.client.outbox.WholeFile;
import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Receipt;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** An invitation's key is on disk from before its account is opened until its link is shown, so a repeat shows that link. */
record Inviting(Home home, Session session, Wallet.Key steward, String name, Duration life, OptionalLong waiting) {
    void perform(List<String> nodes, Consumer<SharedLink.Invitation> show) throws IOException {
        NameCard.requireName(name);
        long signer = session.accountOf(steward);
        Outbox outbox = session.outbox();
        List<Action> earlier =
                outbox.folder().pending(action -> action.signer() == signer && Files.exists(ticketFile(action)));
        if (!earlier.isEmpty()) {
            home.warn("An earlier command began an invitation of that name. This is the same one.");
        }
        Action action = earlier.isEmpty() ? signForNewTicket() : earlier.getFirst();
        Path ticketFile = ticketFile(action);
        var ticket = SigningKey.fromSeed(Files.readAllBytes(ticketFile));
        Hash network = session.client().verifier().network();
        Fate fate =
                session.explaining(() -> outbox.deliver(action, steward.secret().publicKey()));
        OptionalLong opened = fate instanceof Fate.Applied(Receipt receipt)
                ? receipt.outcome().created()
                : OptionalLong.empty();
        opened.ifPresent(account -> {
            NameCard card = NameCard.attest(network, signer, steward.secret(), account, name);
            show.accept(SharedLink.Invitation.of(network, nodes, account, ticket, card));
        });
        Files.deleteIfExists(ticketFile);
        outbox.folder().remove(action);
        if (opened.isEmpty()) {
            throw new CommandException("no account was opened. " + Words.of(fate, session.unit()));
        }
    }

    private Action signForNewTicket() throws IOException {
        var ticket = SigningKey.generate();
        var offer = new Operation.OfferAccount(NewKey.forEnrolment(ticket), life.toSeconds(), waiting);
        Action action = session.member(steward)
                .sign(Version1Forms.ifNeeded(offer, session.client().verifier()));
        WholeFile.write(ticketFile(action), ticket.seed());
        return action;
    }

    /** Each action has its own, so no key ever opens two accounts. */
    private Path ticketFile(Action action) {
        String whom = waiting.isPresent() ? name + "\n" + waiting.getAsLong() : name;
        Hash both = Hash.of((action.id() + whom).getBytes(StandardCharsets.UTF_8));
        return home.wallet().path().resolve("invitations").resolve(both + ".ticket");
    }
}
