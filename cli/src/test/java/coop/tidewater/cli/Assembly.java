package coop.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coop.tidewater.cli.user.Wallet;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.closed.ClosedSpace;
import coop.tidewater.protocol.action.Action;
import coop.tidewater.protocol.action.NewKey;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Outcome;
import coop.tidewater.protocol.action.Verdict;
import coop.tidewater.protocol.crypto.SigningKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A closed space of many new members, made through the library. The first of them is its admin. */
final class Assembly {
    final long space;
    final List<Device> members;
    private final LedgerClient client;

    final class Device {
        final long account;
        final SigningKey key;
        private final Member member;

        Device(long account, SigningKey key, long firstNumber) {
            this.account = account;
            this.key = key;
            this.member = new Member(client.verifier().network(), account, key, firstNumber);
        }

        Outcome does(Operation operation) {
            return done(List.of(member.sign(operation))).getFirst();
        }

        Device addsAnother() {
            var added = SigningKey.generate();
            does(new Operation.AddKey(NewKey.forRotation(added, account)));
            return new Device(account, added, member.nextNumber() + 1_000_000);
        }

        /** It remembers nothing of earlier visits. */
        ClosedSpace visit(Consumer<Action> sent) {
            return new ClosedSpace(client, space, account, key, operation -> {
                Action action = member.sign(operation);
                sent.accept(action);
                return action;
            });
        }

        ClosedSpace visit() {
            return visit(_ -> {});
        }

        Optional<String> readsTheNewest() {
            WholePost post =
                    client.read(new Query.OfNewestPost(space)).join().value().orElseThrow();
            return visit().open(post).text().map(text -> new String(text, UTF_8));
        }

        /** Gives the key notes that it took. */
        List<Action> posts(String text) {
            var sent = new ArrayList<Action>();
            assertThat(visit(sent::add).post(text.getBytes(UTF_8)).outcome().succeeded())
                    .isTrue();
            return sent.subList(0, sent.size() - 1);
        }
    }

    Assembly(LedgerClient client, Wallet.Key stewards, int size) {
        this(client, stewards, size, false);
    }

    Assembly(LedgerClient client, Wallet.Key stewards, int size, boolean showsPast) {
        this.client = client;
        Member steward = client.member(stewards.account().orElseThrow(), stewards.secret())
                .join();
        List<SigningKey> keys =
                Stream.generate(SigningKey::generate).limit(size).toList();
        List<Outcome> opened = done(keys.stream()
                .map(key -> steward.sign(new Operation.Enrol(NewKey.forEnrolment(key))))
                .toList());
        this.members = IntStream.range(0, size)
                .mapToObj(at -> new Device(opened.get(at).created().orElseThrow(), keys.get(at), 0))
                .toList();
        Device admin = members.getFirst();
        this.space = admin.does(new Operation.CreateClosedSpace("Assembly", showsPast))
                .created()
                .orElseThrow();
        done(members.stream()
                .skip(1)
                .map(guest -> admin.member.sign(new Operation.Invite(space, guest.account)))
                .toList());
        done(members.stream()
                .skip(1)
                .map(guest -> guest.member.sign(new Operation.Join(space)))
                .toList());
    }

    void remove(Device removed) {
        members.getFirst().does(new Operation.Expel(space, removed.account, false));
    }

    private List<Outcome> done(List<Action> actions) {
        List<Outcome> outcomes = actions.stream()
                .gather(Gatherers.windowFixed(200))
                .flatMap(some -> some.stream().map(client::submit).toList().stream())
                .map(receipt -> receipt.join().outcome())
                .toList();
        assertThat(outcomes).extracting(Outcome::verdict).containsOnly(Verdict.DONE);
        return outcomes;
    }
}
