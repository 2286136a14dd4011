package coop.tidewater.protocol.poll;

import static coop.tidewater.protocol.wire.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.List;
import java.util.Set;

/** @param mostChoices how many of the options one ballot may choose */
public record Question(String text, List<String> options, int mostChoices) {
    public static final int MAX_OPTIONS = 32;

    private static final int MAX_TEXT_BYTES = 1_000;
    private static final int MAX_OPTION_BYTES = 100;

    /** Whoever calls an election chooses no words, so cannot swap them. */
    public static final Question OF_ELECTION =
            new Question("Shall these be the officers?", List.of("For", "Against"), 1);

    public static final Question OF_AMENDMENT =
            new Question("Shall the bylaws be changed?", List.of("For", "Against"), 1);

    public Question {
        require(fits(text, MAX_TEXT_BYTES), "a question has 1 to 1,000 bytes");
        require(
                options.size() >= 2
                        && options.size() <= MAX_OPTIONS
                        && Set.copyOf(options).size() == options.size(),
                "a poll has 2 to 32 different options");
        require(options.stream().allMatch(option -> fits(option, MAX_OPTION_BYTES)), "an option has 1 to 100 bytes");
        require(
                mostChoices >= 1 && mostChoices <= options.size(),
                "a ballot may choose from one of the options to all");
    }

    private static boolean fits(String words, int maxBytes) {
        return !words.isEmpty() && words.getBytes(UTF_8).length <= maxBytes;
    }

    public boolean allows(List<Integer> choices) {
        return choices.size() <= mostChoices && choices.stream().allMatch(choice -> choice < options.size());
    }

    /** The same whatever the roll and the closing time, which each of a convener's devices chooses anew. */
    public long markFor(long convener) {
        var out = new Encoder().varint(convener);
        encode(out);
        return Hash.of(out).first() >>> 1;
    }

    public static Question decode(Decoder in) {
        return new Question(
                in.text(MAX_TEXT_BYTES),
                in.list(MAX_OPTIONS, from -> from.text(MAX_OPTION_BYTES)),
                in.varint(MAX_OPTIONS));
    }

    public void encode(Encoder out) {
        out.text(text).list(options, (option, into) -> into.text(option)).varint(mostChoices);
    }
}
