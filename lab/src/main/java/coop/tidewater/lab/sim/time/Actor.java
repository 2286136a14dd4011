package coop.tidewater.lab.sim.time;

import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One actor's clock and future. Actors share nothing that changes within a window: they only post tasks. */
public final class Actor {
    private static final int ID_BITS = 16;

    private final int id;
    private final long windowMicros;
    private final PriorityQueue<ScheduledTask> tasks = new PriorityQueue<>();
    private final AtomicReference<@Nullable ScheduledTask> mail = new AtomicReference<>();
    private long nowMicros;
    private long tasksSet;
    private boolean isFrozen;

    Actor(int id, long windowMicros) {
        this.id = id;
        this.windowMicros = windowMicros;
    }

    public long nowMicros() {
        return nowMicros;
    }

    public void at(long dueMicros, Runnable work) {
        at(dueMicros, ScheduledTask.of(work));
    }

    public void at(long dueMicros, ScheduledTask task) {
        tasks.add(stamp(task, dueMicros));
    }

    /** Sets a task for another actor, who may be running on another thread. */
    public void post(Actor receiver, long dueMicros, ScheduledTask task) {
        if (dueMicros < nowMicros + windowMicros) {
            throw new IllegalArgumentException("nothing may reach another actor sooner than a window");
        }
        stamp(task, dueMicros);
        do {
            task.next = receiver.mail.get();
        } while (!receiver.mail.compareAndSet(task.next, task));
    }

    private ScheduledTask stamp(ScheduledTask task, long dueMicros) {
        task.dueMicros = dueMicros;
        task.serial = tasksSet++ << ID_BITS | id;
        return task;
    }

    /** While frozen, time passes and tasks pile up. Only to be set between windows. */
    public void setFrozen(boolean isFrozen) {
        this.isFrozen = isFrozen;
    }

    public boolean isFrozen() {
        return isFrozen;
    }

    void runUntil(long endMicros) {
        readMail();
        while (!isFrozen && !tasks.isEmpty() && tasks.peek().dueMicros < endMicros) {
            ScheduledTask task = tasks.remove();
            nowMicros = Math.max(nowMicros, task.dueMicros);
            task.run();
        }
        nowMicros = endMicros;
    }

    /** For actors that share a machine, and so may touch each other: their tasks run in one order, by one clock. */
    static void runTogether(List<Actor> actors, long endMicros) {
        actors.forEach(Actor::readMail);
        while (earliest(actors, endMicros) instanceof Actor next) {
            ScheduledTask task = next.tasks.remove();
            for (Actor actor : actors) {
                actor.nowMicros = Math.max(actor.nowMicros, task.dueMicros);
            }
            task.run();
        }
        actors.forEach(actor -> actor.nowMicros = endMicros);
    }

    private static @Nullable Actor earliest(List<Actor> actors, long endMicros) {
        Actor earliest = null;
        long earliestMicros = endMicros;
        for (Actor actor : actors) {
            if (!actor.isFrozen
                    && actor.tasks.peek() instanceof ScheduledTask task
                    && task.dueMicros < earliestMicros) {
                earliest = actor;
                earliestMicros = task.dueMicros;
            }
        }
        return earliest;
    }

    /** Mail posted in this same window is not due in it, so it makes no difference whether it is read yet. */
    private void readMail() {
        ScheduledTask task = mail.get() == null ? null : mail.getAndSet(null);
        while (task != null) {
            ScheduledTask next = task.next;
            task.next = null;
            tasks.add(task);
            task = next;
        }
    }
}
