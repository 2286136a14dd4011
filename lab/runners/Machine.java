import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The cores and memory that this run may use, and on which cores a job runs. */
final class Machine {
    static final int CORES = Runtime.getRuntime().availableProcessors();
    static final double GIGABYTES =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / (double) (1 << 30);

    static final int ISOLATED_CORES = 4;
    private static final List<String> CORE_NUMBERS = coreNumbers();

    /** Otherwise an isolated job runs alone. */
    static final boolean CAN_SET_CORES_ASIDE = Math.min(CORES, CORE_NUMBERS.size()) >= 3 * ISOLATED_CORES;

    private static volatile boolean hasCoresAside;

    private Machine() {}

    /** It holds for the jobs that start from now on. */
    static void setCoresAside(boolean areWanted) {
        hasCoresAside = areWanted && CAN_SET_CORES_ASIDE;
    }

    /** What goes before a command, to give it its cores and priority. */
    static List<String> launcherFor(Job.Kind kind) {
        var words = new ArrayList<String>();
        if (hasCoresAside) {
            int border = CORE_NUMBERS.size() - ISOLATED_CORES;
            List<String> cores = kind == Job.Kind.ISOLATED
                    ? CORE_NUMBERS.subList(border, CORE_NUMBERS.size())
                    : CORE_NUMBERS.subList(0, border);
            words.addAll(List.of("taskset", "-c", String.join(",", cores)));
        }
        if (kind == Job.Kind.COMPUTING) {
            words.add("nice");
        }
        return words;
    }

    /** Empty except on Linux. */
    private static List<String> coreNumbers() {
        Path status = Path.of("/proc/self/status");
        return (Files.exists(status) ? Sources.read(status) : "")
                .lines()
                .filter(line -> line.startsWith("Cpus_allowed_list:"))
                .flatMap(line -> Stream.of(line.split("\\s+")[1].split(",")))
                .map(range -> range.split("-"))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .mapToObj(String::valueOf)
                .toList();
    }
}
