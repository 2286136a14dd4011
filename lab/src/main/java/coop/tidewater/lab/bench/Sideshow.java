package coop.tidewater.lab.bench;

import coop.tidewater.client.Endpoint;
import coop.tidewater.client.LedgerClient;
import coop.tidewater.client.Member;
import coop.tidewater.client.Patience;
import coop.tidewater.lab.check.Findings;
import coop.tidewater.lab.check.Promise;
import coop.tidewater.lab.load.RunClock;
import coop.tidewater.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** What some members do beside a workload, during its last phase but one. The phases around that show what it costs the others. */
record Sideshow(
        BenchPlan plan,
        Hash network,
        List<Endpoint> nodes,
        RunClock clock,
        Findings findings,
        Consumer<String> progress) {
    /** Above any number that the workload gives an action. */
    static final long FIRST_NUMBER = 1L << 40;

    enum Act {
        ASSEMBLY,
        RACE
    }

    /** Gives the ids of its actions, for the final order may hold no others. */
    Collection<Hash> perform(Act act) throws InterruptedException {
        var sent = new ConcurrentLinkedQueue<Hash>();
        clock.sleepUntil(startSeconds());
        switch (act) {
            case ASSEMBLY -> new GeneralMeeting(this, sent::add).hold();
            case RACE -> new SlotRace(this, sent::add).run();
        }
        return sent;
    }

    double startSeconds() {
        return endSeconds() - plan.workload().phases().reversed().get(1).seconds();
    }

    double endSeconds() {
        return plan.workload().seconds() - plan.workload().phases().getLast().seconds();
    }

    Member member(int account) {
        return new Member(network, account, plan.cast().key(account), FIRST_NUMBER);
    }

    LedgerClient clientPreferring(int node) {
        var order = new ArrayList<>(nodes);
        Collections.rotate(order, -node);
        return LedgerClient.of(network, order, Patience.STANDARD);
    }

    void expect(boolean holds, String otherwise) {
        if (!holds) {
            findings.add(Promise.P2, otherwise);
        }
    }
}
