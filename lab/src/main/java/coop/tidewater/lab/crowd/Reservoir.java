package coop.tidewater.lab.crowd;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** A uniform sample of all that was ever added, in bounded memory (Vitter's algorithm R). */
final class Reservoir<T> {
    private final int capacity;
    private final RandomGenerator random;
    private final List<T> sample = new ArrayList<>();
    private long added;

    Reservoir(int capacity, RandomGenerator random) {
        this.capacity = capacity;
        this.random = random;
    }

    void add(T element) {
        long place = random.nextLong(++added);
        if (sample.size() < capacity) {
            sample.add(element);
        } else if (place < capacity) {
            sample.set((int) place, element);
        }
    }

    Optional<T> draw() {
        return sample.isEmpty() ? Optional.empty() : Optional.of(sample.get(random.nextInt(sample.size())));
    }
}
