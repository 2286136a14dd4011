/**
 * Members' own devices, each with its own address and HTTPS connections, and the TLS of a run that has any. Start at
 * {@link Devices}.
 *
 * <pre>
 * Requests      Devices, DeviceRequest
 * Connections   DevicePool, DeviceConnection
 * TLS           BenchTls
 * </pre>
 */
package coop.tidewater.lab.device;
