/**
 * Gives the protocol in {@code replica} its threads, disks and sockets. Start at {@link Node}, which {@link Supervisor} keeps running.
 *
 * <pre>
 * config/      the files that an operator writes      startup/     from the files to a running node
 * net/         the links to peers                     api/         the client API
 * runtime/     the threads around the replica         signatures/  checking the actions in events
 * log/         the event log                          archive/     copying history to an archive
 * metrics/     what an operator watches               cleanup/     deleting what must not stay on the disk
 * rescue/      restarts a network that has lost a third of its disks
 * </pre>
 */
package coop.tidewater.node;
