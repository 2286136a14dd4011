/**
 * The protocol between nodes, as one state machine with no I/O, threads or locks. Start at {@link Replica}. The package
 * is flat so that its parts can stay hidden: only its edge and its messages are public.
 *
 * <pre>
 * The edge             Replica, Effects, Clock, Notary
 *   what it is given   Start, Settings, Pace, ReplayLimit, Manner
 *   what it reports    Submission, Progress, Glimpse, Tally
 * Messages             Message, Sketch, Vouch, Want, SlotCodec, Limits
 * Actions going in     Outbox, Outgoing, Dispatches, Cargo, Uplink, Brake
 *   their copies       Sightings, Rendezvous
 * One roster's graph   Epoch, Tips
 *   own events         Gate, Author, Tempo, Gossip
 *   peers' events      Intake, Orphans, Orphan, Repair, Relays, EarlySketches
 *   their signatures   Vouching, Cases
 *   liars              Budgets, Pushes, Forkers
 * Blocks               Chain, Shares, Durability
 * Coming back          CatchUp, Rejoining, Supply, Slices
 *   by a snapshot      Leap, Offers, Succession, Pieces, Restorer
 * Used throughout      Context, Peers, Peer, Allowance, Rate
 * </pre>
 */
package coop.tidewater.node.core;
