/**
 * The {@code commons} command. Start at {@link Commons}; a class named for a command holds it and its options.
 *
 * <pre>
 * Shared steps      Home, Online, Offline, Sending, Acting, Session, Task, Words
 * A user's files    Wallet, HexFile
 * Pay runs          Sheet, SheetRun, RunPlan, RunSender, RunResults, RunFolder, ReceiptLog
 * A local network   DemoNetwork, NodeProcesses, Ports
 * The doctor        MachineChecks, Finding
 * </pre>
 */
package coop.tidewater.cli;
