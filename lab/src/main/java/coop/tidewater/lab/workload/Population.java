package coop.tidewater.lab.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Who there is, and where: a pure function of the workload and the number of nodes. A <em>person</em> is a member
 * (numbered from 0) or a treasury (numbered on from the members, by co-op). Immutable.
 */
public final class Population {
    public static final long STARTING_CREDITS = 1_000_000_000L;
    private static final int SPACES_DRAWN_PER_MEMBER = 3;
    private static final int REPEAT = -1;

    private final Workload workload;
    private final int nodes;
    private final int[] coopOfMember;
    private final int[] adminOfSpace;
    private final int[][] membersOfCoop;
    private final int[][] rosterOfSpace;
    private final int[] senderByRank;
    private final int[] recipientByRank;
    private final int[] nodeByRank;

    public Population(Workload workload, int nodes) {
        this.workload = workload;
        this.nodes = nodes;
        coopOfMember = drawCoops(workload);
        membersOfCoop = group(coopOfMember, 1, workload.coops());
        adminOfSpace = workload.random("admins")
                .ints(workload.spaces(), 0, workload.members())
                .toArray();
        rosterOfSpace = group(drawSpaces(workload, adminOfSpace), SPACES_DRAWN_PER_MEMBER, workload.spaces());
        senderByRank = Shuffles.of(workload.members(), workload.random("sender ranks"));
        recipientByRank = Shuffles.of(workload.members(), workload.random("recipient ranks"));
        nodeByRank = Shuffles.of(nodes, workload.random("node ranks"));
    }

    public Workload workload() {
        return workload;
    }

    public int nodes() {
        return nodes;
    }

    public int members() {
        return workload.members();
    }

    /** Members and treasuries. */
    public int people() {
        return workload.members() + workload.coops();
    }

    public int treasuryOf(int coop) {
        return members() + coop;
    }

    public int coopOf(int person) {
        return person < members() ? coopOfMember[person] : person - members();
    }

    public int homeOf(int person) {
        return coopOf(person) % nodes;
    }

    public int[] membersOf(int coop) {
        return membersOfCoop[coop].clone();
    }

    public int sizeOf(int coop) {
        return membersOfCoop[coop].length;
    }

    public int largestCoop() {
        return coopsBySize().getFirst();
    }

    public int medianCoop() {
        return coopsBySize().get(workload.coops() / 2);
    }

    public int homeMembers(int node) {
        return IntStream.iterate(node, coop -> coop < workload.coops(), coop -> coop + nodes)
                .map(coop -> membersOfCoop[coop].length)
                .sum();
    }

    /** The nodes, those with the most home members first. */
    public List<Integer> busiestFirst() {
        return IntStream.range(0, nodes)
                .boxed()
                .sorted(Comparator.comparingInt(node -> -homeMembers(node)))
                .toList();
    }

    public int adminOf(int space) {
        return adminOfSpace[space];
    }

    /** How many people start in the space besides its admin. */
    public int othersIn(int space) {
        return rosterOfSpace[space].length;
    }

    public int otherIn(int space, int index) {
        return rosterOfSpace[space][index];
    }

    /** A uniformly drawn member of the space's roster, its admin included. */
    public int drawFromRoster(int space, RandomGenerator random) {
        int index = random.nextInt(othersIn(space) + 1);
        return index == othersIn(space) ? adminOf(space) : otherIn(space, index);
    }

    public int sender(int rank) {
        return senderByRank[rank];
    }

    public int recipient(int rank) {
        return recipientByRank[rank];
    }

    int node(int rank) {
        return nodeByRank[rank];
    }

    private List<Integer> coopsBySize() {
        return IntStream.range(0, workload.coops())
                .boxed()
                .sorted(Comparator.comparingInt(coop -> -sizeOf(coop)))
                .toList();
    }

    private static int[] drawCoops(Workload workload) {
        Zipf coops = new Zipf(workload.coops(), workload.coopSkew());
        RandomGenerator random = workload.random("coops");
        int[] drawn = new int[workload.members()];
        Arrays.setAll(drawn, _ -> coops.draw(random));
        return drawn;
    }

    private static int[] drawSpaces(Workload workload, int[] adminOfSpace) {
        Zipf spaces = new Zipf(workload.spaces(), workload.traffic().zipf().spaces());
        RandomGenerator random = workload.random("rosters");
        int[] drawn = new int[Math.multiplyExact(workload.members(), SPACES_DRAWN_PER_MEMBER)];
        for (int index = 0; index < drawn.length; index++) {
            int member = index / SPACES_DRAWN_PER_MEMBER;
            int space = spaces.draw(random);
            boolean repeats = adminOfSpace[space] == member;
            for (int earlier = member * SPACES_DRAWN_PER_MEMBER; earlier < index; earlier++) {
                repeats |= drawn[earlier] == space;
            }
            drawn[index] = repeats ? REPEAT : space;
        }
        return drawn;
    }

    /** Turns each member's groups into each group's members. */
    private static int[][] group(int[] groupsOfMembers, int groupsPerMember, int groups) {
        int[] sizes = new int[groups];
        Arrays.stream(groupsOfMembers).filter(group -> group != REPEAT).forEach(group -> sizes[group]++);
        int[][] members = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
        for (int index = groupsOfMembers.length - 1; index >= 0; index--) {
            int group = groupsOfMembers[index];
            if (group != REPEAT) {
                members[group][--sizes[group]] = index / groupsPerMember;
            }
        }
        return members;
    }
}
