package coop.tidewater.lab.sim;

import coop.tidewater.lab.liar.Insider;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.liar.Tricks;
import coop.tidewater.lab.liar.Twist;
import coop.tidewater.lab.liar.VoteSplitter;
import coop.tidewater.lab.sim.cpu.Processor;
import coop.tidewater.lab.sim.net.Conditions;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.lab.workload.Fault;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Something that can be wrong for a while. Faults may overlap, and begin and end only between windows. */
interface SimFault {
    /** Those that count as under a fault meanwhile. */
    List<Integer> nodes();

    void begin(World world);

    void end(World world);

    /** A workload's fault. An old disk needs an earlier {@link Backup}. */
    static SimFault of(Fault.Effect effect, List<Integer> nodes, int allNodes) {
        return switch (effect) {
            case Fault.Kill _ -> new Crash(nodes, false);
            case Fault.PowerLoss _ -> new Crash(nodes, true);
            case Fault.Pause _ -> new Pause(nodes);
            case Fault.OldDisk _ -> new LostDisk(nodes, LostDisk.Loss.OLD_COPY);
            case Fault.Wipe _ -> new LostDisk(nodes, LostDisk.Loss.ONLY_THE_FOUNDING_STATE);
            case Fault.Leave _ -> new Leave(nodes);
            case Fault.Partition _ ->
                new Partition(
                        nodes,
                        IntStream.range(0, allNodes)
                                .filter(node -> !nodes.contains(node))
                                .boxed()
                                .toList(),
                        false);
            case Fault.Slow(double delayMillis, double loss, double megabits) ->
                new PoorLink(nodes, new Conditions(Micros.ofMillis(delayMillis), loss, megabits, megabits));
            case Fault.Throttle(double cores) -> new Throttle(nodes, cores);
            case Fault.SlowDisk(double syncMillis) -> new SlowDisk(nodes, Micros.ofMillis(syncMillis));
            case Fault.Clock(double offsetSeconds) -> new WrongClock(nodes, Math.round(offsetSeconds * 1000));
            case Fault.Lie lie -> Lie.of(lie, nodes);
        };
    }

    /** A fault that is never healed. */
    record ForGood(SimFault fault) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return fault.nodes();
        }

        @Override
        public void begin(World world) {
            fault.begin(world);
        }

        @Override
        public void end(World world) {}
    }

    /** The senders close a link on which more than this waits, and lose all of it. That is no fault of theirs. */
    record ShortQueues(List<Integer> senders, long bytes) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.machines(senders)
                    .forEach(machine -> machine.port().queueLimits().add(bytes));
        }

        @Override
        public void end(World world) {
            world.machines(senders)
                    .forEach(machine -> machine.port().queueLimits().remove(bytes));
        }
    }

    /** The process is killed, or the machine loses power, and at the end it starts again on its own disk. */
    record Crash(List<Integer> nodes, boolean losesPower) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.stop(losesPower));
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(Machine::restart);
        }
    }

    /** The nodes' disks are copied, for a later {@link LostDisk}. */
    record Backup(List<Integer> owners) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.machines(owners).forEach(Machine::backUp);
        }

        @Override
        public void end(World world) {}
    }

    /** The process is killed, and at the end it starts again on a disk that is not as it left it. */
    record LostDisk(List<Integer> nodes, Loss loss) implements SimFault {
        enum Loss {
            /** Of the whole machine, so that nothing on it can tell. */
            ROLLBACK,
            ONLY_THE_FOUNDING_STATE,
            EMPTY,
            WRONG_RECORD,
            /** Of the data folder. */
            OLD_COPY,
            /** Of the ledger alone, beside the present event log. */
            OLD_LEDGER
        }

        @Override
        public void begin(World world) {
            for (Machine machine : world.machines(nodes)) {
                machine.stop(false);
                switch (loss) {
                    case OLD_COPY -> machine.restoreBackup();
                    case OLD_LEDGER -> machine.restoreLedger();
                    case ROLLBACK -> machine.rollBack();
                    case ONLY_THE_FOUNDING_STATE -> machine.wipe(true);
                    case EMPTY -> machine.wipe(false);
                    case WRONG_RECORD -> machine.ledger().damage();
                }
            }
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(Machine::restart);
        }
    }

    /** From then on, and to the end of the run, the nodes are {@link LyingSyncServer}s. */
    record LyingSyncServers(List<Integer> nodes) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes)
                    .forEach(machine ->
                            machine.corrupt(new LyingSyncServer(machine.random().split())));
        }

        @Override
        public void end(World world) {}
    }

    /** Two such nodes have no link with each other. */
    record DialOutOnly(List<Integer> owners) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.machines(owners).forEach(machine -> machine.port().refuseCalls());
        }

        @Override
        public void end(World world) {
            world.machines(owners).forEach(machine -> machine.port().takeCallsAgain());
        }
    }

    record Pause(List<Integer> nodes) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(Machine::freeze);
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(Machine::thaw);
        }
    }

    /** Nothing gets from the nodes to the others, nor back unless the partition is one way. */
    record Partition(List<Integer> nodes, List<Integer> others, boolean isOneWay) implements SimFault {
        @Override
        public void begin(World world) {
            world.network().cut(nodes, others);
            world.network().cut(isOneWay ? List.of() : others, nodes);
        }

        @Override
        public void end(World world) {
            world.network().mend(nodes, others);
            world.network().mend(isOneWay ? List.of() : others, nodes);
        }
    }

    /** The nodes' links are worse than their configuration says. */
    record PoorLink(List<Integer> nodes, Conditions conditions) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.port().setConditions(conditions));
        }

        @Override
        public void end(World world) {
            world.machines(nodes)
                    .forEach(machine ->
                            machine.port().setConditions(world.plan().topology().access()));
        }
    }

    /** Every link is poor, so no node counts as the faulty one. */
    record PoorNetwork(Conditions conditions) implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.machines().forEach(machine -> machine.port().setConditions(conditions));
        }

        @Override
        public void end(World world) {
            world.machines()
                    .forEach(machine ->
                            machine.port().setConditions(world.plan().topology().access()));
        }
    }

    record Throttle(List<Integer> nodes, double cores) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.limits().setCores(cores));
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(machine -> machine.limits().setCores(Processor.CORES));
        }
    }

    record SlowDisk(List<Integer> nodes, long syncMicros) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.limits().delaySyncs(syncMicros));
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(machine -> machine.limits().delaySyncs(0));
        }
    }

    /** The ledger's writer rests after each of its jobs. The graph and the event log keep their pace. */
    record SlowLedger(List<Integer> nodes, long restMicros) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.limits().slowLedgerBy(restMicros));
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(machine -> machine.limits().slowLedgerBy(-restMicros));
        }
    }

    record WrongClock(List<Integer> nodes, long offsetMillis) implements SimFault {
        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.turnClock(offsetMillis));
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(machine -> machine.turnClock(-offsetMillis));
        }
    }

    /** The network delays events so as to split the votes. No node is at fault. */
    record SplitVotes() implements SimFault {
        @Override
        public List<Integer> nodes() {
            return List.of();
        }

        @Override
        public void begin(World world) {
            world.machines()
                    .forEach(machine -> machine.delayBy(new VoteSplitter(new SimulatedInsider(world, machine))));
        }

        @Override
        public void end(World world) {
            world.machines().forEach(machine -> machine.delayBy(Middleman.NONE));
        }
    }

    /** The nodes' messages pass through a middleman. From then on the nodes no longer count as honest. */
    record Lie(List<Integer> nodes, String name, Function<Insider, Middleman> liar) implements SimFault {
        Lie(List<Integer> nodes, Function<Insider, Middleman> liar) {
            this(nodes, "by hand", liar);
        }

        static Lie of(Fault.Lie lie, List<Integer> gang) {
            return new Lie(gang, lie.toString(), insider -> Middleman.of(lie, gang, insider));
        }

        static Lie of(Twist twist, boolean toAll, List<Integer> gang) {
            return new Lie(
                    gang, twist + (toAll ? " to all" : " to half"), insider -> Tricks.twist(insider, twist, toAll));
        }

        @Override
        public String toString() {
            return "Lie[nodes=" + nodes + ", " + name + "]";
        }

        @Override
        public void begin(World world) {
            world.machines(nodes).forEach(machine -> machine.corrupt(liar.apply(new SimulatedInsider(world, machine))));
        }

        @Override
        public void end(World world) {
            world.machines(nodes).forEach(machine -> machine.corrupt(Middleman.NONE));
        }
    }
}
