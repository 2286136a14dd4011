package coop.tidewater.node.rescue;

import coop.tidewater.node.config.DataFolder;
import coop.tidewater.node.rescue.Endorsement.Subject;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** All that a node has ever endorsed. An endorsement cannot be taken out of a liar's hands, so it is kept when the node runs again. */
record EndorsedPlans(List<Subject> subjects) {
    static EndorsedPlans read(DataFolder data) throws IOException {
        return new EndorsedPlans(data.read(DataFolder.RescueFile.ENDORSED)
                .map(bytes -> Decoder.whole(bytes, in -> in.list(Integer.MAX_VALUE, Subject::decode)))
                .orElse(List.of()));
    }

    /** The time of the latest that would pass for the node's leaving that plan. */
    OptionalLong outdating(Subject next) {
        return subjects.stream()
                .filter(next::rivals)
                .mapToLong(Subject::timeMillis)
                .filter(millis -> millis >= next.timeMillis())
                .max();
    }

    /** The time of the latest that ends that epoch or a later one, or 0. */
    long latestMillisFrom(long epoch) {
        return subjects.stream()
                .filter(subject -> subject.closing().number() >= epoch)
                .mapToLong(Subject::timeMillis)
                .max()
                .orElse(0);
    }

    /** Whether that restart's nonce came from an offer of this folder's, so that it is younger than the folder. */
    boolean sawTheMakingOf(Hash restart) {
        return subjects.stream()
                .anyMatch(
                        subject -> subject.hasItsOwnNonce() && subject.restart().equals(restart));
    }

    void writeWith(Subject next, DataFolder data) throws IOException {
        List<Subject> all =
                Stream.concat(subjects.stream(), Stream.of(next)).distinct().toList();
        data.write(
                DataFolder.RescueFile.ENDORSED,
                new Encoder().list(all, Subject::encode).toBytes());
    }
}
