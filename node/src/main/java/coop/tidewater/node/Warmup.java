package coop.tidewater.node;

import coop.tidewater.node.net.Mesh;
import coop.tidewater.protocol.crypto.SigningKey;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the libraries for signatures, TLS and sockets while a starting node reads its disk. It uses a key of its own and keeps
 * nothing, so it changes only how long the start takes.
 */
record Warmup(CompletableFuture<Void> loading) {
    static Warmup begin() {
        return new Warmup(CompletableFuture.runAsync(
                Warmup::load, Thread.ofPlatform().name("warmup").daemon()::start));
    }

    private static void load() {
        SigningKey key = SigningKey.generate();
        var _ = key.sign(new byte[0]);
        Mesh.loadLibraries(key);
    }

    /** After it no other thread is initialising those libraries. */
    void await() {
        loading.join();
    }
}
