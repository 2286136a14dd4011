package coop.tidewater.lab.sim;

import coop.tidewater.hashgraph.OrderedRound;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.liar.Middleman;
import coop.tidewater.lab.sim.net.Port;
import coop.tidewater.lab.sim.store.Books;
import coop.tidewater.lab.sim.time.Agenda;
import coop.tidewater.lab.sim.time.Micros;
import coop.tidewater.node.core.Replica;
import coop.tidewater.node.core.Restorer;
import coop.tidewater.node.core.edge.Effects;
import coop.tidewater.node.core.edge.Start;
import coop.tidewater.node.core.message.Message;
import coop.tidewater.protocol.block.Block;
import coop.tidewater.protocol.block.BlockHeader;
import coop.tidewater.protocol.block.CertifiedHeader;
import coop.tidewater.protocol.event.Event;
import coop.tidewater.protocol.event.Item;
import coop.tidewater.protocol.proof.Anchor;
import coop.tidewater.protocol.proof.CheckedItem;
import coop.tidewater.protocol.proof.EpochChange;
import coop.tidewater.protocol.roster.Roster;
import java.util.List;
import java.util.function.Consumer;

/** One life of a node, from start to kill: the real {@link Replica}, with a schedule in place of sockets and threads. */
final class NodeProcess implements Effects, Port.Listener {
    /** Inputs that come this close together are one run, after which the replica ticks. */
    private static final long RUN_MICROS = 500;

    /** To read an answer for a peer from the disk. */
    private static final long READ_MICROS = 1_000;

    private static final long TEND_MICROS = Micros.ofMillis(100);

    private final World world;
    private final Machine machine;
    private final Agenda agenda;
    private final Costs costs;
    private final Books books;
    private final Scribe scribe;
    private final WatchedNotary notary;
    private final Replica replica;
    private final Restorer restorer;
    private final Desk desk;
    private final Middleman.Channel toLinks;
    private final Middleman.Channel toReplica;

    private Roster roster;
    private boolean isAlive = true;
    private boolean isTickSet;
    private long timerMicros = Micros.NEVER;
    private long applierFreeMicros;
    private long withheldMark;

    NodeProcess(World world, Machine machine) {
        this.world = world;
        this.machine = machine;
        this.agenda = machine.agenda();
        this.costs = world.plan().costs();
        this.books = machine.books();
        this.notary = new WatchedNotary(new CheapNotary(machine.seat()));
        Books.Head head = books.open();
        roster = head.nextRoster();
        Middleman.Channel sender = machine.port()::send;
        toLinks = (peer, message) -> machine.courier().outgoing(peer, message, sender);
        scribe = new Scribe(machine, costs, this::later, this::synced);
        var start = new Start(
                world.genesis().hash(),
                machine.id(),
                head.header(),
                roster,
                books.hasState(),
                scribe.open(),
                machine.diskIsOriginal(),
                machine.random().nextLong());
        replica = new Replica(start, world.settings(), notary, machine, this);
        Middleman.Channel receiver = this::hear;
        toReplica = (peer, message) -> machine.middleman().incoming(peer, message, receiver);
        restorer = new Restorer(books, input -> {
            input.accept(replica);
            tickSoon();
        });
        restorer.reportShortfall();
        desk = new Desk(world, machine, replica);
        later(machine.random().nextLong(TEND_MICROS), this::tendLinks);
        tickSoon();
    }

    Replica replica() {
        return replica;
    }

    Roster roster() {
        return roster;
    }

    void smuggle(List<Item> items) {
        later(0, () -> replica.screened(new Message.Parcel(0, List.of(), true), items));
    }

    void kill() {
        isAlive = false;
        scribe.interrupt();
    }

    void serve(Consumer<Desk> request) {
        if (!machine.middleman().ignoresClients()) {
            request.accept(desk);
            tickSoon();
        }
    }

    private void later(long delayMicros, Runnable work) {
        agenda.at(agenda.nowMicros() + delayMicros, () -> {
            if (isAlive) {
                work.run();
            }
        });
    }

    private void tendLinks() {
        machine.tendLinks();
        if (withheldMark > 0) {
            sync(withheldMark);
        }
        later(TEND_MICROS, this::tendLinks);
    }

    private void tickSoon() {
        if (!isTickSet) {
            isTickSet = true;
            later(RUN_MICROS, () -> {
                isTickSet = false;
                tick();
            });
        }
    }

    private void tick() {
        long dueMicros = Math.max(replica.tick(), machine.nowMillis() + 1) * Micros.PER_MILLI;
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            later(dueMicros - agenda.nowMicros(), () -> {
                if (timerMicros == dueMicros) {
                    timerMicros = Micros.NEVER;
                    tick();
                }
            });
        }
    }

    /** Queues work for the one thread that writes the ledger. */
    private void onApplier(long micros, Runnable work) {
        applierFreeMicros = Math.max(applierFreeMicros, agenda.nowMicros()) + micros;
        later(applierFreeMicros - agenda.nowMicros(), work);
    }

    @Override
    public void connected(int peer) {
        replica.connected(peer, world.machines().get(peer).seat().nodeKey());
        tickSoon();
    }

    @Override
    public void disconnected(int peer) {
        replica.disconnected(peer);
        tickSoon();
    }

    @Override
    public void received(int peer, Message message) {
        machine.courier().incoming(peer, message, toReplica);
        tickSoon();
    }

    private void hear(int peer, Message message) {
        machine.hearsay().ifPresent(told -> told.heard(peer, message, roster, machine.nowMillis()));
        replica.receive(peer, message);
    }

    private void synced(long mark) {
        replica.synced(mark);
        tickSoon();
    }

    @Override
    public void send(int peer, Message message) {
        machine.conduct().sends(message, roster);
        machine.middleman().outgoing(peer, message, toLinks);
    }

    @Override
    public void broadcast(int[] peers, Message message) {
        machine.conduct().sends(message, roster);
        for (int peer : peers) {
            machine.middleman().outgoing(peer, message, toLinks);
        }
    }

    @Override
    public void serve(int peer, Message.Request request) {
        later(READ_MICROS, () -> {
            replica.served(peer, request.answerFrom(books));
            tickSoon();
        });
    }

    @Override
    public void restore(Anchor snapshot, List<EpochChange> changes) {
        onApplier(0, () -> restorer.restore(snapshot, changes));
    }

    @Override
    public void keep(int peer, Message.Piece piece) {
        onApplier(costs.keepMicros(piece), () -> restorer.keep(peer, piece));
    }

    @Override
    public void diverged(BlockHeader own, CertifiedHeader certified) {
        halt("it made " + own + " but the network certified " + certified);
    }

    @Override
    public void log(Event event) {
        machine.courier().logged(event);
        machine.middleman().logged(event);
        boolean isOwn = notary.hasJustSigned(event);
        if (isOwn) {
            world.referee().signed(machine.id(), roster, event.round());
            machine.hearsay().ifPresent(told -> told.knows(event));
        }
        scribe.append(event, isOwn);
    }

    @Override
    public void sync(long mark) {
        withheldMark = machine.middleman().gagsReplica() ? mark : 0;
        if (withheldMark == 0) {
            scribe.sync(mark);
        }
    }

    /** Checking overlaps with the rounds that ordering takes, so it delays only this node's vouch. */
    @Override
    public void check(Event event, Roster creators, int rank) {
        if (world.verdicts().isGood(event, creators)) {
            later(costs.screenMicros(event.payload().count()), () -> replica.foundGood(event.ref()));
        }
    }

    @Override
    public void trust(Event event, Roster creators) {
        if (machine.isHonest() && !world.verdicts().isGood(event, creators)) {
            world.referee()
                    .broken(Promise.P3, "node " + machine.id() + " trusted " + event + ", which holds a forgery");
        }
    }

    @Override
    public void screen(Message.Parcel parcel) {
        later(costs.screenMicros(parcel.items().size()), () -> {
            List<Item> wellSigned = parcel.items().stream()
                    .filter(item -> CheckedItem.of(item, world.genesis().hash(), roster, CheapNotary::verifies)
                            instanceof CheckedItem.Signed)
                    .toList();
            replica.screened(parcel, wellSigned);
            tickSoon();
        });
    }

    @Override
    public void apply(Roster orderers, OrderedRound round) {
        long decidingEvents = machine.conduct().eventsLogged();
        long items = round.events().stream()
                .mapToLong(event -> event.payload().count())
                .sum();
        onApplier(
                costs.applyMicros(items),
                () -> restorer.extend(() -> books.apply(orderers, round).ifPresent(head -> {
                    machine.conduct().decided(head.header().height(), decidingEvents);
                    applied(head);
                })));
    }

    @Override
    public void replay(Block block) {
        onApplier(
                costs.applyMicros(block.header().actionCount()),
                () -> restorer.extend(() -> applied(books.replay(block))));
    }

    private void applied(Books.Head head) {
        world.referee().applied(machine.id(), head.header());
        replica.applied(head.header(), head.nextRoster());
        tickSoon();
    }

    @Override
    public void certify(CertifiedHeader certified) {
        // Of the block's own roster: the replica may be in the next epoch before the applier gets to it.
        int depth = world.plan().rules().apply(roster.size()).depth();
        onApplier(costs.certifyMicros(roster.supermajority()), () -> {
            books.certify(certified);
            world.referee().certified(certified.header().height(), books);
            desk.review();
            BlockHeader durable = books.durable();
            machine.logbook().trim(durable.nextEpoch(), durable.nextRound() - 1 - depth);
        });
    }

    @Override
    public void enter(Roster next) {
        roster = next;
    }

    @Override
    public void halt(String reason) {
        if (machine.isHonest()) {
            world.referee().broken(Promise.P6, "node " + machine.id() + " halted: " + reason);
        }
    }
}
