package coop.tidewater.lab.sim.time;

import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One actor's clock and future. Actors share nothing that changes within a window: they only post tasks. */
public final class Agenda {
    private static final int ID_BITS = 16;

    private final int id;
    private final long windowMicros;
    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private final AtomicReference<@Nullable Task> mail = new AtomicReference<>();
    private long nowMicros;
    private long tasksSet;
    private boolean isFrozen;

    Agenda(int id, long windowMicros) {
        this.id = id;
        this.windowMicros = windowMicros;
    }

    public long nowMicros() {
        return nowMicros;
    }

    public void at(long dueMicros, Runnable work) {
        at(dueMicros, Task.of(work));
    }

    public void at(long dueMicros, Task task) {
        tasks.add(stamp(task, dueMicros));
    }

    /** Sets a task for another actor, who may be running on another thread. */
    public void post(Agenda receiver, long dueMicros, Task task) {
        if (dueMicros < nowMicros + windowMicros) {
            throw new IllegalArgumentException("nothing may reach another actor sooner than a window");
        }
        stamp(task, dueMicros);
        do {
            task.next = receiver.mail.get();
        } while (!receiver.mail.compareAndSet(task.next, task));
    }

    private Task stamp(Task task, long dueMicros) {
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
            Task task = tasks.remove();
            nowMicros = Math.max(nowMicros, task.dueMicros);
            task.run();
        }
        nowMicros = endMicros;
    }

    /** Mail posted in this same window is not due in it, so it makes no difference whether it is read yet. */
    private void readMail() {
        Task task = mail.get() == null ? null : mail.getAndSet(null);
        while (task != null) {
            Task next = task.next;
            task.next = null;
            tasks.add(task);
            task = next;
        }
    }
}
