package coop.tidewater.node.api.json;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.access.Tenancy;
import coop.tidewater.protocol.claim.Tenant;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.tree.Entries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tools.jackson.databind.node.ObjectNode;

/** Shows a landlord's mandates as they stand at the answer's block. */
final class JsonTenants {
    private JsonTenants() {}

    static Optional<ObjectNode> of(Query<?> query, Object value, long timeMillis) {
        if (!(query instanceof Query.OfTenants) || !(value instanceof Entries.Range<?, ?> range)) {
            return Optional.empty();
        }
        ObjectNode json = Json.object()
                .put(
                        "next",
                        range.next().map(next -> AccountName.of((Long) next)).orElse(null));
        var entries = json.putArray("entries");
        for (Map.Entry<?, ?> entry : range.entries()) {
            List<Tenant.Terms> rents = ((Tenant) entry.getValue()).at(timeMillis);
            if (!rents.isEmpty()) {
                entries.addObject()
                        .put("account", AccountName.of((Long) entry.getKey()))
                        .set("rents", Json.array(rents, JsonTenants::rent));
            }
        }
        return Optional.of(json);
    }

    private static ObjectNode rent(Tenant.Terms terms) {
        Tenancy mandate = terms.mandate();
        return Json.object()
                .put("name", mandate.name())
                .put("amount", terms.monthlyAmount())
                .put("ceiling", mandate.amount())
                .put("nextMonth", Months.named(mandate.nextMonth()).toString())
                .put("held", mandate.held());
    }
}
