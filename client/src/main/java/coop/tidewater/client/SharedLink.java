package coop.tidewater.client;

import coop.tidewater.client.payments.Version1Forms;
import coop.tidewater.protocol.access.Access;
import coop.tidewater.protocol.access.Mandate;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.api.Problem;
import coop.tidewater.protocol.claim.ClaimCode;
import coop.tidewater.protocol.claim.Debt;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Numbering;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** What members hand each other as a link or a QR code. All of it is after the {@code #}, so the page's host never sees it. */
public sealed interface SharedLink {
    String MARK = "#go/";

    void encode(Encoder out);

    /** @param page where the members' page is served */
    default String format(String page) {
        var out = new Encoder();
        encode(out);
        return page + MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    static SharedLink parse(String written) {
        try {
            String base64 =
                    written.substring(written.indexOf(MARK) + MARK.length()).replaceAll("\\s", "");
            return Decoder.whole(Base64.getUrlDecoder().decode(base64), SharedLink::decode);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | MalformedException e) {
            throw new MalformedException("that is not a link of this ledger, or a part of it is missing");
        }
    }

    private static SharedLink decode(Decoder in) {
        return switch (in.octet()) {
            case 1 -> Invitation.decode(in);
            case 2 -> PaymentRequest.decode(in, false);
            case 3 -> new Device(in.varint(), NewKey.decode(in));
            case 4 -> PaymentRequest.decode(in, true);
            case 5 -> PaymentRequest.decodeWithSeries(in);
            case 6 -> new OfRent(ByteBuffer.wrap(in.raw(Integer.BYTES)).getInt(), in.varint(), Mandate.decodeName(in));
            default -> throw new MalformedException("a link is of an unknown kind");
        };
    }

    /** An account that waits for its member. Whoever accepts it first has the account, so it is a secret until then, or until it lapses. */
    record Invitation(Hash network, List<String> nodes, long account, SigningKey ticket, NameCard card)
            implements SharedLink {
        /** More would make the QR code hard to scan, and a client finds others by itself. */
        private static final int MAX_NODES = 4;

        private static final int MAX_ADDRESS_BYTES = 300;
        private static final int SEED_BYTES = 32;

        /** Opens an account for a key that only the link holds. It blocks. */
        public static Invitation issue(LedgerClient client, Member steward, String name, List<String> nodes) {
            return issue(client, steward, name, nodes, Operation.OfferAccount.USUAL_LIFE, OptionalLong.empty());
        }

        /** @param waiting an account whose invitation was never accepted, and which this one replaces */
        public static Invitation issue(
                LedgerClient client,
                Member steward,
                String name,
                List<String> nodes,
                Duration life,
                OptionalLong waiting) {
            NameCard.requireName(name);
            var ticket = SigningKey.generate();
            var offer = new Operation.OfferAccount(NewKey.forEnrolment(ticket), life.toSeconds(), waiting);
            Outcome outcome = client.submit(steward.sign(Version1Forms.ifNeeded(offer, client.verifier())))
                    .join()
                    .outcome();
            long account = outcome.created()
                    .orElseThrow(
                            () -> new IllegalStateException(outcome.verdict().reason()));
            return of(client.verifier().network(), nodes, account, ticket, steward.attest(account, name));
        }

        /** For an account that has been opened for that key. */
        public static Invitation of(Hash network, List<String> nodes, long account, SigningKey ticket, NameCard card) {
            return new Invitation(network, nodes.stream().limit(MAX_NODES).toList(), account, ticket, card);
        }

        /**
         * Replaces the link's key by this one, and says whether the account is now this key's alone. It blocks. After a failure it
         * is safe to call it again with the same key.
         */
        public boolean accept(LedgerClient client, SigningKey key) {
            return accept(client, key, _ -> {});
        }

        /** @param onReferencesLeft is told why the key was not given the references that were sealed for the link. A repeat tries that again */
        public boolean accept(LedgerClient client, SigningKey key, Consumer<CompletionException> onReferencesLeft) {
            client.readAs(account, key);
            if (hasOnly(client, ticket)) {
                Member member = client.member(account, ticket).join();
                client.submit(member.sign(new Operation.RotateKey(NewKey.forRotation(key, account))))
                        .join();
            }
            if (!hasOnly(client, key)) {
                return false;
            }
            // What was paid to the waiting account is sealed for the link's key, which could sign nothing but the
            // rotation.
            client.readAs(account, ticket);
            client.readAs(account, key);
            try {
                new SealedReferences(client, account)
                        .handOver(
                                key.publicKey(),
                                share -> client.member(account, key).join().sign(share));
            } catch (CompletionException failure) {
                onReferencesLeft.accept(failure);
            }
            return true;
        }

        /** A second key or a guardian would leave whoever made the link a way back in. */
        private boolean hasOnly(LedgerClient client, SigningKey key) {
            Reading<AccountCard> found = Cards.of(client, account).join();
            return found.value()
                    .map(card -> {
                        Access access = card.accessAt(found.block().timeMillis());
                        return (card.extended().isEmpty() || access.isOffered())
                                && access.keys().contains(key.publicKey());
                    })
                    .orElseThrow(() -> new LedgerException(
                            Problem.Code.BEHIND,
                            "the node that answered does not have the link's account yet; try again"));
        }

        private static Invitation decode(Decoder in) {
            return new Invitation(
                    Hash.decode(in),
                    in.list(MAX_NODES, node -> node.text(MAX_ADDRESS_BYTES)),
                    in.varint(),
                    SigningKey.fromSeed(in.raw(SEED_BYTES)),
                    NameCard.decode(in));
        }

        @Override
        public void encode(Encoder out) {
            network.encode(out.octet(1));
            card.encode(out.list(nodes, (node, list) -> list.text(node))
                    .varint(account)
                    .raw(ticket.seed()));
        }
    }

    /**
     * @param amount 0 if the payer chooses. Such a link is also how a name is handed on
     * @param madeSecond tells the request from another for the same thing. 0 if the link does not say
     * @param debtorSeries what an invoice's {@link #code} has no room for. Otherwise 0
     */
    record PaymentRequest(
            int networkTag,
            long account,
            Optional<NameCard> card,
            long amount,
            String reference,
            long madeSecond,
            int debtorSeries)
            implements SharedLink {
        public PaymentRequest {
            MalformedException.require(
                    amount >= 0
                            && reference.getBytes(StandardCharsets.UTF_8).length
                                    <= Operation.Transfer.MAX_REFERENCE_BYTES,
                    "a request's amount is not negative, and its reference has at most "
                            + Operation.Transfer.MAX_REFERENCE_BYTES + " bytes");
        }

        public PaymentRequest(
                int networkTag, long account, Optional<NameCard> card, long amount, String reference, long madeSecond) {
            this(networkTag, account, card, amount, reference, madeSecond, 0);
        }

        /** The link of the invoice with that code. */
        public PaymentRequest withCode(ClaimCode code) {
            int series = Math.toIntExact(Numbering.seriesOf(code.debtor()));
            return new PaymentRequest(networkTag, account, card, amount, reference, code.asMade(), series);
        }

        /** If it is an invoice's. */
        public Optional<ClaimCode> code() {
            return ClaimCode.in(madeSecond)
                    .map(read -> new ClaimCode(Numbering.numberOf(debtorSeries, read.debtor()), read.secret()));
        }

        public static int tagOf(Hash network) {
            return ByteBuffer.wrap(network.bytes()).getInt();
        }

        /**
         * The ledger pays this once for each payee, amount and reference. To pay once for each link, pay its {@link #debt}. One that leaves
         * the amount open may be paid any number of times.
         */
        public Operation payment(long credits) {
            return amount == 0
                    ? new Operation.Transfer(account, credits, reference)
                    : new Operation.PayRequest(account, credits, reference, madeSecond);
        }

        /** What an outbox is asked, to pay the {@link #debt} from the signer's account or a treasury. It looks up what is paid of an invoice. */
        public Operation paymentBy(long signer, long payer, long credits) {
            Debt debt = debt().orElseThrow();
            var request = new Operation.PayRequest(account, credits, reference, madeSecond);
            if (debt instanceof Debt.Invoice invoice && (payer == signer || invoice.debtor() == payer)) {
                return payer == signer ? request : new Operation.PayFrom(payer, request);
            }
            return new Operation.PayDebt(payer, debt, 0, credits, false);
        }

        /** Empty if it leaves the amount open. */
        public Optional<Debt> debt() {
            return amount == 0
                    ? Optional.empty()
                    : Optional.of(
                            code().<Debt>map(code -> new Debt.Invoice(account, reference, code.debtor(), code.secret()))
                                    .orElseGet(() -> new Debt.Request(account, reference, amount, madeSecond)));
        }

        private static PaymentRequest decodeWithSeries(Decoder in) {
            int series = in.varint(Integer.MAX_VALUE - 1);
            PaymentRequest rest = decode(in, true);
            ClaimCode code = rest.code()
                    .filter(read -> series > 0 && read.debtor() >= 0 && read.debtor() < Numbering.PLACES)
                    .orElseThrow(() -> new MalformedException("a link has a series, and no debtor"));
            return rest.withCode(new ClaimCode(Numbering.numberOf(series, code.debtor()), code.secret()));
        }

        private static PaymentRequest decode(Decoder in, boolean isDated) {
            return new PaymentRequest(
                    ByteBuffer.wrap(in.raw(Integer.BYTES)).getInt(),
                    in.varint(),
                    in.flag() ? Optional.of(NameCard.decode(in)) : Optional.empty(),
                    in.varint(),
                    in.text(Operation.Transfer.MAX_REFERENCE_BYTES),
                    isDated ? in.varint() : 0);
        }

        @Override
        public void encode(Encoder out) {
            if (debtorSeries == 0) {
                out.octet(madeSecond > 0 ? 4 : 2);
            } else {
                out.octet(5).varint(debtorSeries);
            }
            out.raw(ByteBuffer.allocate(Integer.BYTES).putInt(networkTag).array());
            out.varint(account).flag(card.isPresent());
            card.ifPresent(found -> found.encode(out));
            out.varint(amount).text(reference);
            if (madeSecond > 0) {
                out.varint(madeSecond);
            }
        }
    }

    /** Leads each tenant to the terms that the landlord has offered them under that name. It is no secret. */
    record OfRent(int networkTag, long landlord, String name) implements SharedLink {
        @Override
        public void encode(Encoder out) {
            out.octet(6)
                    .raw(ByteBuffer.allocate(Integer.BYTES).putInt(networkTag).array());
            out.varint(landlord).text(name);
        }
    }

    /** A key that asks to act for an account: for the owner to add, or for guardians to recover the account to. */
    record Device(long account, NewKey newKey) implements SharedLink {
        @Override
        public void encode(Encoder out) {
            newKey.encode(out.octet(3).varint(account));
        }
    }
}
