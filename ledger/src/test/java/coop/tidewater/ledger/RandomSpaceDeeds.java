package coop.tidewater.ledger;

import coop.tidewater.ledger.Townsfolk.Deed;
import coop.tidewater.protocol.action.Operation;
import coop.tidewater.protocol.action.Seal;
import coop.tidewater.protocol.action.WriteRecords;
import coop.tidewater.protocol.poll.Bylaws;
import coop.tidewater.protocol.poll.Poll;
import coop.tidewater.protocol.poll.Question;
import coop.tidewater.protocol.poll.Roll;
import coop.tidewater.protocol.poll.Slate;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.records.Fee;
import coop.tidewater.protocol.records.RecordWrite;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.state.Role;
import coop.tidewater.protocol.state.Secrecy;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.state.StateTable;
import coop.tidewater.protocol.tree.Sorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Spaces, with their posts, records, polls and elections. */
record RandomSpaceDeeds(Townsfolk folk) {
    private static final int MAX_SPACES = 40;

    List<Deed> ofRoles() {
        long space = space();
        long other = folk.mostly(folk.someone());
        return switch (folk.random.nextInt(9)) {
            case 0 -> create();
            case 1 ->
                List.of(
                        new Deed(adminOf(space), new Operation.Invite(space, other)),
                        new Deed(other, new Operation.Join(space)));
            case 2 -> List.of(new Deed(adminOf(space), new Operation.Invite(space, other)));
            case 3, 4, 5 -> List.of(new Deed(folk.someone(), new Operation.Join(space)));
            case 6 -> List.of(new Deed(memberOf(space), new Operation.Leave(space)));
            case 7 -> List.of(new Deed(adminOf(space), new Operation.Expel(space, other, folk.oneIn(3))));
            default ->
                List.of(new Deed(
                        adminOf(space),
                        new Operation.SetRole(
                                space, memberOf(space), folk.oneOf(List.of(Role.MEMBER, Role.MODERATOR, Role.ADMIN)))));
        };
    }

    private List<Deed> create() {
        Operation create = folk.oneIn(3)
                ? new Operation.CreateClosedSpace("closed", folk.oneIn(2))
                : new Operation.CreateSpace("plain", folk.oneIn(2));
        return folk.count(StateTable.SPACES) < MAX_SPACES ? List.of(new Deed(folk.someone(), create)) : List.of();
    }

    List<Deed> ofContents() {
        long space = space();
        long member = memberOf(space);
        Optional<Secrecy> secrecy = folk.read(new Query.OfSpace(space)).flatMap(Space::secrecy);
        if (folk.oneIn(5)) {
            long post = folk.count(StateTable.POSTS) - 1 - folk.random.nextInt(folk.oneIn(2) ? 5 : Town.OLD_POSTS);
            return folk.read(new Query.OfPostRecord(post))
                    .map(found -> List.of(new Deed(found.author(), folk.erasure(post))))
                    .orElse(List.of());
        }
        if (folk.oneIn(2)) {
            Operation.Publish plain = Operation.Publish.unsalted(space, new byte[] {1});
            Optional<Seal> seal =
                    secrecy.map(found -> new Seal(folk.oneOf(List.of(Seal.Purpose.values())), found.turn()));
            return List.of(new Deed(
                    member, new Operation.Publish(space, plain.textBytes(), plain.bodyHash(), plain.body(), seal)));
        }
        return List.of(new Deed(
                member,
                new WriteRecords(
                        space,
                        Stream.generate(() -> write(space))
                                .limit(folk.random.nextInt(1, 3))
                                .toList(),
                        Optional.of(new Fee(folk.someone(), folk.amount())).filter(_ -> folk.oneIn(3)),
                        secrecy.map(found -> OptionalLong.of(found.turn())).orElse(OptionalLong.empty()))));
    }

    private RecordWrite write(long space) {
        String key = folk.oneOf(List.of("a", "a/1", "a/2", "b/é"));
        long expected = folk.read(new Query.OfEntry<>(Sorts.RECORDS, space, key))
                .filter(found -> found.isLiveAt(folk.nowMillis()))
                .map(SpaceRecord::version)
                .orElse(SpaceRecord.ABSENT);
        long expiresMillis = folk.oneIn(2) ? SpaceRecord.Content.NEVER : folk.mostly(folk.nowMillis() + 60_000);
        return switch (folk.random.nextInt(5)) {
            case 0 -> new RecordWrite.Expect(key, expected);
            case 1 -> new RecordWrite.Delete(key, expected);
            default ->
                new RecordWrite.Put(
                        key,
                        expected,
                        new SpaceRecord.Content(new byte[folk.oneIn(3) ? 2_000 : 3], expiresMillis, folk.oneIn(2)));
        };
    }

    List<Deed> ofPolls() {
        long space = folk.oneIn(4) ? space() : Town.COMMONS;
        Optional<Map.Entry<Long, Roll>> roll = folk.someEntry(Sorts.ROLLS, space, 0L);
        long rollNumber = roll.map(Map.Entry::getKey).orElse(0L);
        long treasury = folk.someoneWho(
                account -> account.accessAt(folk.nowMillis()).board().areOfficers());
        long count =
                folk.read(new Query.OfEntry<>(Sorts.POLL_COUNT, space, true)).orElse(0L);
        return switch (folk.random.nextInt(12)) {
            case 0 ->
                List.of(new Deed(
                        roll.map(found -> found.getValue().keeper())
                                .filter(_ -> folk.oneIn(2))
                                .orElseGet(() -> adminOf(space)),
                        new Operation.DrawRoll(
                                space,
                                folk.oneIn(3) ? OptionalLong.of(rollNumber) : OptionalLong.empty(),
                                List.of(1L, 2L, 3L, 4L, 5L),
                                !folk.oneIn(4))));
            case 1 ->
                List.of(new Deed(
                        adminOf(space),
                        new Operation.OpenPoll(
                                space,
                                rollNumber,
                                new Question("?", List.of("a", "b"), 1),
                                2,
                                folk.mostly(folk.nowMillis() + 60_000))));
            case 2, 3 ->
                folk.asTrustees(
                        treasury,
                        new Operation.AdoptBylaws(
                                treasury,
                                Optional.of(new Bylaws(space, rollNumber, 2, 5)).filter(_ -> !folk.oneIn(6))));
            case 4, 5 ->
                folk.someEntry(Sorts.BYLAWS, space, 0L)
                        .flatMap(found -> found.getValue().bylaws().map(bylaws -> elect(found.getKey(), bylaws, count)))
                        .orElse(List.of());
            case 6 ->
                roll.map(found -> List.of(
                                new Deed(found.getValue().keeper(), new Operation.ClearPoll(space, rollNumber))))
                        .orElse(List.of());
            default ->
                folk.someEntry(Sorts.POLLS, space, folk.oneIn(3) ? 0 : Math.max(0, count - 3))
                        .map(poll -> List.of(use(space, poll.getKey(), poll.getValue())))
                        .orElse(List.of());
        };
    }

    private List<Deed> elect(long treasury, Bylaws bylaws, long poll) {
        var slate = new Slate(treasury, folk.board(treasury, true));
        var deeds = new ArrayList<>(
                List.of(new Deed(voter(), new Operation.CallElection(bylaws.space(), bylaws.roll(), slate))));
        LongStream.rangeClosed(1, 5)
                .forEach(voter -> deeds.add(
                        new Deed(voter, new Operation.CastBallot(bylaws.space(), poll, bylaws.roll(), List.of(0)))));
        return deeds;
    }

    private Deed use(long space, long number, Poll poll) {
        if (poll.isOpenAt(folk.nowMillis())) {
            return new Deed(
                    voter(), new Operation.CastBallot(space, number, poll.roll(), List.of(folk.random.nextInt(2))));
        }
        return poll.election().isPresent() && folk.nowMillis() < poll.keptUntilMillis()
                ? new Deed(
                        voter(),
                        new Operation.SeatBoard(
                                space, number, poll.election().get().slate()))
                : new Deed(poll.convener(), new Operation.ClearPoll(space, number));
    }

    private long voter() {
        return folk.random.nextInt(1, 6);
    }

    private long space() {
        return folk.random.nextLong(Math.min(folk.count(StateTable.SPACES), folk.oneIn(2) ? 4 : MAX_SPACES));
    }

    private long memberOf(long space) {
        return folk.someEntry(Sorts.MEMBERS, space, 0L).map(Map.Entry::getKey).orElseGet(folk::someone);
    }

    private long adminOf(long space) {
        return folk.someEntry(Sorts.MODERATORS, space, 0L)
                .map(Map.Entry::getKey)
                .orElseGet(folk::someone);
    }
}
