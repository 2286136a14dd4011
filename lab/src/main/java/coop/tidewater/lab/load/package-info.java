/**
 * The load generator: it plays a workload against running nodes, open loop. Start at {@link Driver}.
 *
 * <pre>
 * What is played    Stage, Cast, Share
 * What falls due    Script, Cue, Prompter, RunClock, Loop
 * The clients       Crowd, PayRun, Window, Probe, Errands, Connections
 * What came of it   Recorder, Reservoir, Tally, Waits, Performance
 * </pre>
 */
package coop.tidewater.lab.load;
