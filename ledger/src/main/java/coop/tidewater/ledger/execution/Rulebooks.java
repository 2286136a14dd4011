package coop.tidewater.ledger.execution;

import coop.tidewater.protocol.Version;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.IntStream;

/** Finds a version's {@link Rulebook}. */
final class Rulebooks {
    private static final Rulebook LIVE = new LiveRulebook();

    /** A class of its own, so that a network of the newest version never loads them. */
    private static final class Earlier {
        static final Rulebook.Frozen SERVICE = ServiceLoader.load(
                        Rulebook.Frozen.class, Rulebook.class.getClassLoader())
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the module migrate is not on the class path"));

        static final List<Rulebook> BY_VERSION =
                IntStream.range(0, Version.FOURTH).mapToObj(SERVICE::of).toList();
    }

    private Rulebooks() {}

    static Rulebook of(int version) {
        return version >= Version.FOURTH ? LIVE : Earlier.BY_VERSION.get(version);
    }
}
