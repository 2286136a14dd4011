package coop.tidewater.lab.crowd;

import coop.tidewater.lab.workload.WorkloadException;

/** One client machine's part of the load: the nodes whose number is {@code index} mod {@code count}, and their members. */
public record Share(int index, int count) {
    public static final Share WHOLE = new Share(0, 1);

    public Share {
        if (index < 0 || index >= count) {
            throw new WorkloadException("there is no share %d of %d: they count from 0".formatted(index, count));
        }
    }

    public boolean owns(int number) {
        return number % count == index;
    }
}
