package coop.tidewater.migrate.v3.ledger.rules;

import coop.tidewater.migrate.v3.protocol.action.Operation;
import coop.tidewater.migrate.v3.protocol.action.Outcome;
import coop.tidewater.migrate.v3.protocol.action.Seal;
import coop.tidewater.migrate.v3.protocol.action.Verdict;
import coop.tidewater.migrate.v3.protocol.action.WriteRecords;
import coop.tidewater.migrate.v3.protocol.records.RecordWrite;
import coop.tidewater.migrate.v3.protocol.records.SpaceRecord;
import coop.tidewater.migrate.v3.protocol.state.Secrecy;
import coop.tidewater.migrate.v3.protocol.state.Space;
import coop.tidewater.migrate.v3.protocol.tree.Sorts;
import coop.tidewater.protocol.tree.Entries;
import java.util.List;
import java.util.Optional;

/** A space's records. The payment is the last thing that can fail, and nothing is written before it. */
record RecordRules(
        Records records, Trees trees, Meter meter, Memberships members, PaymentRules payments, long timeMillis) {
    /** A put deletes the expired among so many first records of its folder. Where keys have dates, that is all the clearing they need. */
    static final int SWEPT = 4;

    Outcome write(ActingAccount signer, WriteRecords asked) {
        Optional<Space> space = records.spaces().get(asked.space());
        if (space.isEmpty()) {
            return Outcome.of(Verdict.NO_SUCH_SPACE);
        }
        Entries<String, SpaceRecord> stored = trees.of(Sorts.RECORDS, asked.space());
        Verdict verdict = check(signer.number(), asked, space.get().secrecy(), stored);
        if (verdict == Verdict.DONE && asked.fee().isPresent()) {
            verdict = payments.transfer(
                    signer,
                    new Operation.Transfer(
                            asked.fee().get().recipient(), asked.fee().get().amount()));
        }
        return verdict == Verdict.DONE
                ? Outcome.creating(carryOut(signer.number(), asked, stored))
                : Outcome.of(verdict);
    }

    private Verdict check(
            long signer, WriteRecords asked, Optional<Secrecy> secrecy, Entries<String, SpaceRecord> stored) {
        // Whoever has left can still get their memory back, and learns of no other record.
        if (!members.isIn(signer, asked.space())
                && !asked.writes().stream()
                        .allMatch(write -> write instanceof RecordWrite.Delete
                                && ownUnder(write, signer, stored).isPresent())) {
            return Verdict.NOT_IN_SPACE;
        }
        if (!asked.puts().isEmpty() && secrecy.isPresent() != asked.turn().isPresent()) {
            return Verdict.WRONG_SEAL;
        }
        if (!asked.puts().isEmpty()
                && secrecy.isPresent()
                && !secrecy.get()
                        .admits(new Seal(Seal.Purpose.TEXT, asked.turn().orElseThrow()))) {
            return Verdict.KEYS_CHANGED;
        }
        if (!asked.puts().stream().allMatch(put -> put.content().isLiveAt(timeMillis))) {
            return Verdict.ALREADY_EXPIRED;
        }
        long moreBytes = 0;
        for (RecordWrite write : asked.writes()) {
            Optional<SpaceRecord> live = stored.get(write.key()).filter(found -> found.isLiveAt(timeMillis));
            if (live.map(SpaceRecord::version).orElse(SpaceRecord.ABSENT) != write.expected()) {
                return Verdict.VERSION_DIFFERS;
            }
            if (live.isPresent() && !mayWrite(signer, asked.space(), write, live.get())) {
                return Verdict.NOT_THE_OWNER;
            }
            moreBytes += write instanceof RecordWrite.Put put ? Prices.of(put.key(), put.content()) : 0;
            moreBytes -= write instanceof RecordWrite.Expect
                    ? 0
                    : ownUnder(write, signer, stored)
                            .map(old -> Prices.of(write.key(), old.content()))
                            .orElse(0L);
        }
        return meter.limitsOf(records.accounts().get(signer).orElseThrow()).allow(moreBytes)
                ? Verdict.DONE
                : Verdict.OVER_BUDGET;
    }

    private static Optional<SpaceRecord> ownUnder(RecordWrite write, long signer, Entries<String, SpaceRecord> stored) {
        return stored.get(write.key()).filter(found -> found.owner() == signer);
    }

    private boolean mayWrite(long signer, long space, RecordWrite write, SpaceRecord found) {
        return found.owner() == signer
                || found.content().isShared()
                || switch (write) {
                    case RecordWrite.Expect _ -> true;
                    case RecordWrite.Delete _ -> members.moderates(signer, space);
                    case RecordWrite.Put _ -> false;
                };
    }

    private long carryOut(long signer, WriteRecords asked, Entries<String, SpaceRecord> stored) {
        Entries<Boolean, Long> last = trees.of(Sorts.LAST_VERSION, asked.space());
        long version = last.get(true).orElse(SpaceRecord.ABSENT) + 1;
        last.put(true, version);
        List<RecordWrite.Put> puts = asked.puts();
        for (RecordWrite write : asked.writes()) {
            switch (write) {
                case RecordWrite.Expect _ -> {}
                case RecordWrite.Delete _ -> set(stored, write.key(), Optional.empty());
                case RecordWrite.Put put ->
                    set(
                            stored,
                            put.key(),
                            Optional.of(new SpaceRecord(version, signer, asked.fee(), puts.size(), put.content())));
            }
        }
        puts.stream().map(RecordWrite.Put::folder).distinct().forEachOrdered(folder -> sweep(stored, folder));
        return version;
    }

    private void sweep(Entries<String, SpaceRecord> stored, String folder) {
        stored.from(folder, SWEPT).entries().stream()
                .filter(entry -> !entry.getValue().isLiveAt(timeMillis))
                .forEachOrdered(entry -> set(stored, entry.getKey(), Optional.empty()));
    }

    private void set(Entries<String, SpaceRecord> stored, String key, Optional<SpaceRecord> next) {
        stored.get(key).ifPresent(old -> meter.hold(old.owner(), -Prices.of(key, old.content())));
        next.ifPresent(given -> meter.hold(given.owner(), Prices.of(key, given.content())));
        stored.set(key, next);
    }
}
