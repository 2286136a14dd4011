package coop.tidewater.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.node.api.json.JsonRequests;
import coop.tidewater.node.api.json.Target;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.MalformedException;
import java.util.stream.Stream;

/** Lets the fuzzer reach what the {@link Router} does with a URL and with a JSON body. */
public final class JsonFuzzing {
    private JsonFuzzing() {}

    public static Stream<byte[]> seeds() {
        return Stream.of(
                        "{\"action\": \"01aa\"}",
                        "[{\"action\": \"01aa\"}, {\"get\": \"/v1/spaces/0/newest-post?min_position=3\"}]",
                        "/v1/accounts/1-95/statement?chain=00&account=1-95&space=3",
                        "/v1/receipts/" + Hash.ZERO,
                        "/v1/spaces/0/ballots?poll=1&from=1-95",
                        "/v1/spaces/0/voters?roll=0&limit=2",
                        "/v1/spaces/0/records?from=hall/%C3%A9",
                        "/v1/blocks?from=1")
                .map(text -> text.getBytes(UTF_8));
    }

    public static void read(byte[] input) {
        asTheRouterDoes(() -> JsonRequests.action(input));
        asTheRouterDoes(() -> JsonRequests.batch(input));
        asTheRouterDoes(() -> {
            var target = new Target(new String(input, UTF_8));
            target.subjects();
            target.read();
        });
    }

    private static void asTheRouterDoes(Runnable parse) {
        try {
            parse.run();
        } catch (MalformedException | IllegalArgumentException answeredWith400) {
            // These two are what it catches.
        }
    }
}
