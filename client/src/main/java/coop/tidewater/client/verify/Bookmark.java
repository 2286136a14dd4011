package coop.tidewater.client.verify;

import static coop.tidewater.protocol.wire.MalformedException.require;

import coop.tidewater.protocol.Genesis;
import coop.tidewater.protocol.crypto.Hash;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.proof.EpochEdit;
import coop.tidewater.protocol.proof.Lineage;
import coop.tidewater.protocol.roster.Committee;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Optional;

/** All that a client carries from one run to the next. Its certificates are not checked again, so it ends in a hash against damage. */
public record Bookmark(Optional<Lineage> lineage, Seen seen) {
    private static final String MAGIC = "commons/bookmark/1";

    public static Bookmark fromBytes(byte[] bytes) {
        int length = bytes.length - Hash.BYTES;
        require(
                length >= 0 && Hash.of(bytes, 0, length).equals(Hash.decode(new Decoder(bytes, length, Hash.BYTES))),
                "the bookmark is damaged");
        return Decoder.whole(Arrays.copyOf(bytes, length), in -> {
            require(in.text(MAGIC.length()).equals(MAGIC), "it does not begin with " + MAGIC);
            return new Bookmark(in.flag() ? Optional.of(decodeLineage(in)) : Optional.empty(), Seen.decode(in));
        });
    }

    private static Lineage decodeLineage(Decoder in) {
        Genesis genesis = Genesis.decode(in);
        var changes = new ArrayList<EpochChange>();
        for (EpochEdit edit : in.list(Integer.MAX_VALUE, EpochEdit::decode)) {
            changes.add(edit.applyTo(
                    changes.isEmpty() ? genesis.roster() : changes.getLast().next()));
        }
        return Lineage.of(genesis).thenTrusting(changes);
    }

    public byte[] bytes() {
        var out = new Encoder().text(MAGIC).flag(lineage.isPresent());
        lineage.ifPresent(known -> {
            known.genesis().encode(out);
            out.list(known.changes(), (change, to) -> {
                Committee ending =
                        known.committee(change.lastBlock().header().epoch()).orElseThrow();
                EpochEdit.of(ending.roster(), change).encode(to);
            });
        });
        seen.encode(out);
        Hash.of(out).encode(out);
        return out.toBytes();
    }
}
