/**
 * The load generator: it gives the clients of {@code lab.crowd} real time, threads and sockets. Start at {@link Driver}.
 *
 * <pre>
 * Time      RunClock, Loop, Prompter, ProgressLines
 * Threads   LaneLayout, ClientLane, ThreadWatch
 * Sockets   ClientConnections, SocketNodes, DeviceNodes, SocketLimit
 * </pre>
 */
package coop.tidewater.lab.load;
