/**
 * Shares a node among its clients before any signature says who they are. Nothing here is a fixed rate, because honest
 * traffic is very uneven, and a proxy or a carrier's NAT has thousands of members behind one address.
 *
 * <p>Each resource has a {@link FairScheduler}, which divides it along a {@link Source}'s path: each I/O thread, the
 * threads that check actions, the readers, the thread for bulk reads, TLS handshakes, and the uplink. Receipts do not
 * wait for the uplink, since admission has limited them already. One steward's many prefixes have a single share
 * between them. Every buffer counts for more than its length against the memory budget, since a client can make each
 * hold one byte.
 *
 * <p><b>Limits.</b> A member with no recent receipt who shares an address with a flood gets one connection's part of
 * that address's share. A request for a very long block in JSON, or for every roster, holds the I/O thread until its
 * answer is built. The ration for whole blocks is one for all clients, so a flood can use it up, although no receipt
 * needs it. Old blocks and lines are read at low priority, and take seconds if other programs keep every core busy. On
 * a link that is thinner than {@code uplink-megabits}, the clients' part shrinks only once peers' messages queue.
 * An I/O thread is shared fairly only once it has been busy for 10 ms without a break. Handshakes may take half the cores.
 */
package coop.tidewater.node.api.fair;
