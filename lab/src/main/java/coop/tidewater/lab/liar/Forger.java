package coop.tidewater.lab.liar;

import coop.tidewater.protocol.crypto.Signature;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.ForkProof;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.wire.Decoder;
import coop.tidewater.protocol.wire.Encoder;
import coop.tidewater.protocol.wire.MalformedException;
import coop.tidewater.replica.wire.CompactEvent;
import coop.tidewater.replica.wire.Message;
import coop.tidewater.replica.wire.Vouch;
import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Of ten actions in its events one has a bad signature and one is a replay, and it alters half the history it serves. */
final class Forger implements Middleman {
    private static final int GOOD_ACTIONS_IN_TEN = 8;
    private static final int MAX_TRIES = 20;

    private final Insider insider;
    private final Set<Item> smuggled = new HashSet<>();
    private @Nullable Item older;
    private int goodActions;

    Forger(Insider insider) {
        this.insider = insider;
    }

    @Override
    public void logged(Event event) {
        if (!insider.isOwn(event.ref())) {
            return;
        }
        for (Item item : event.payload().items()) {
            // Another of its lies may have filled an event with empty items.
            boolean isAction = item.bytes().length >= Signature.BYTES && !ForkProof.isOne(item);
            if (!smuggled.remove(item) && isAction && goodActions++ % GOOD_ACTIONS_IN_TEN == 0) {
                List<Item> lies = List.of(withBadSignature(item), older == null ? item : older);
                smuggled.addAll(lies);
                insider.smuggle(lies);
                older = item;
            }
        }
    }

    /** The signature stays well formed, so that it costs a whole check. Another liar's item may be too short to have one. */
    static Item withBadSignature(Item action) {
        if (action.bytes().length < Signature.BYTES) {
            return action;
        }
        byte[] bytes = action.bytes().clone();
        bytes[bytes.length - Signature.BYTES / 2] ^= 1;
        return new Item(bytes);
    }

    @Override
    public void outgoing(int peer, Message message, Channel links) {
        boolean isHistory = switch (message) {
            case CompactEvent compact -> !insider.isOwn(compact.ref());
            case Vouch _, Message.Share _, Message.ForwardBatch _, Message.Declined _, Message.ForkAlert _ -> false;
            case Message.Pull _, Message.Inventory _, Message.Request _, Message.Status _, Message.Echo _ -> false;
            default -> true;
        };
        links.pass(peer, isHistory && insider.random().nextBoolean() ? altered(message, insider) : message);
    }

    /** With one bit changed, but still well formed: a malformed message would only close the link. */
    static Message altered(Message message, Insider insider) {
        var out = new Encoder();
        message.encode(out);
        for (int tries = 0; tries < MAX_TRIES && out.size() > 1; tries++) {
            byte[] bytes = out.toBytes();
            bytes[insider.random().nextInt(1, bytes.length)] ^=
                    (byte) (1 << insider.random().nextInt(Byte.SIZE));
            try {
                return Decoder.whole(bytes, in -> Message.decode(in, insider.network()));
            } catch (MalformedException _) {
                // Another bit, then.
            }
        }
        return message;
    }
}
