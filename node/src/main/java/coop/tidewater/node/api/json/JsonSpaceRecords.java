package coop.tidewater.node.api.json;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.records.SpaceRecord;
import coop.tidewater.protocol.tree.Entries;
import coop.tidewater.protocol.tree.Sorts;
import java.util.HexFormat;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Shows a space's records to people. */
final class JsonSpaceRecords {
    private JsonSpaceRecords() {}

    /** Empty if the query is not for those. It leaves out the ones that have expired. */
    static Optional<ObjectNode> of(Query<?> query, Object value, long timeMillis) {
        if (!(query instanceof Query.OfEntries<?, ?> asked) || !asked.sort().equals(Sorts.RECORDS)) {
            return Optional.empty();
        }
        var range = (Entries.Range<?, ?>) value;
        return Optional.of(Json.object()
                .put("next", range.next().map(Object::toString).orElse(null))
                .set(
                        "entries",
                        Json.array(
                                range.entries().stream()
                                        .filter(entry -> ((SpaceRecord) entry.getValue()).isLiveAt(timeMillis))
                                        .toList(),
                                entry -> entry((String) entry.getKey(), (SpaceRecord) entry.getValue()))));
    }

    static ObjectNode entry(String key, SpaceRecord found) {
        SpaceRecord.Content content = found.content();
        ObjectNode json = Json.object()
                .put("key", key)
                .put("value", HexFormat.of().formatHex(content.value()))
                .put("version", found.version())
                .put("owner", AccountName.of(found.owner()))
                .put("shared", content.isShared())
                .put("puts", found.puts());
        found.fee().ifPresent(fee -> json.put("paid", fee.amount()).put("paidTo", AccountName.of(fee.recipient())));
        return content.expiresMillis() == SpaceRecord.Content.NEVER
                ? json
                : json.put("expires", Json.time(content.expiresMillis()));
    }
}
