/**
 * What the state knows of history on the seats (docs/ARCHITECTURE.md). The rules cut it into {@link Period}s, each seat says by a {@link Hold} that it
 * has its shard of one, and {@link Sealing} says how far that has got. No client needs any of it.
 */
package coop.tidewater.protocol.history;
