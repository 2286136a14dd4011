package coop.tidewater.node.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import coop.tidewater.client.AccountName;
import coop.tidewater.protocol.access.Months;
import coop.tidewater.protocol.claim.Claim;
import coop.tidewater.protocol.claim.ClaimKey;
import coop.tidewater.protocol.claim.Rent;
import coop.tidewater.protocol.crypto.PublicKey;
import coop.tidewater.protocol.proof.Query;
import coop.tidewater.protocol.proof.WholePost;
import coop.tidewater.protocol.quota.Budget;
import coop.tidewater.protocol.quota.Limit;
import coop.tidewater.protocol.quota.Quota;
import coop.tidewater.protocol.quota.Usage;
import coop.tidewater.protocol.roster.Roster;
import coop.tidewater.protocol.roster.Seat;
import coop.tidewater.protocol.state.Account;
import coop.tidewater.protocol.state.AccountCard;
import coop.tidewater.protocol.state.Archives;
import coop.tidewater.protocol.state.Change;
import coop.tidewater.protocol.state.Coop;
import coop.tidewater.protocol.state.CouncilState;
import coop.tidewater.protocol.state.CreditLine;
import coop.tidewater.protocol.state.Governance;
import coop.tidewater.protocol.state.Listing;
import coop.tidewater.protocol.state.Post;
import coop.tidewater.protocol.state.Proposal;
import coop.tidewater.protocol.state.Reach;
import coop.tidewater.protocol.state.Space;
import coop.tidewater.protocol.statement.LineChain;
import coop.tidewater.protocol.statement.LinePage;
import coop.tidewater.protocol.statement.StatementLine;
import coop.tidewater.protocol.tree.Entries;
import java.time.LocalDate;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Shows the state's records to people. */
final class JsonRecords {
    private JsonRecords() {}

    /** An account's record is not written anew when a recovery's delay passes. */
    static ObjectNode asOf(Object value, long timeMillis) {
        return of(
                switch (value) {
                    case Account account -> account.withAccess(account.accessAt(timeMillis));
                    case AccountCard card -> AccountCard.of(card.asAccount().withAccess(card.accessAt(timeMillis)));
                    default -> value;
                });
    }

    /** Of anything that a {@link Query} can yield. */
    static ObjectNode of(Object value) {
        return switch (value) {
            case Account account -> account(account);
            case AccountCard card ->
                Json.object()
                        .put("coop", card.coop())
                        .put("steward", card.steward())
                        .put("frozen", card.frozen())
                        .set(
                                "keys",
                                Json.array(
                                        card.accessAt(0).keys(),
                                        key -> JsonNodeFactory.instance.stringNode(key.toString())));
            case Coop coop -> coop(coop);
            case Space space -> space(space);
            case Entries.Range<?, ?> range -> range(range);
            case WholePost post -> post(post);
            case Governance governance -> governance(governance);
            case CouncilState council -> council(council);
            case Roster roster ->
                Json.object()
                        .put("epoch", roster.epoch())
                        .put("version", roster.version())
                        .set("seats", Json.array(roster.seats(), JsonRecords::seat));
            default -> throw new IllegalArgumentException("there is no JSON for " + value.getClass());
        };
    }

    /** Of a list by account, of claims or of rents. */
    private static ObjectNode range(Entries.Range<?, ?> range) {
        return Json.object()
                .put(
                        "next",
                        range.next()
                                .map(next -> next instanceof ClaimKey key
                                        ? Json.hex(key::encode)
                                        : AccountName.of((Long) next))
                                .orElse(null))
                .set("entries", Json.array(range.entries(), entry -> entry(entry.getKey(), entry.getValue())));
    }

    static ObjectNode entry(Object key, Object value) {
        if (key instanceof ClaimKey claimKey) {
            return value instanceof Rent rent ? terms(claimKey, rent) : claim(claimKey, (Claim) value);
        }
        return ofAccount((Long) key, value);
    }

    private static ObjectNode claim(ClaimKey key, Claim claim) {
        return Json.object()
                .put("account", key.party() == ClaimKey.ANYBODY ? null : AccountName.of(key.party()))
                .put("kind", key.kindName())
                .put("name", claim.name())
                .put("month", key.isOfRent() ? Months.named(key.month()).toString() : null)
                .put("amount", claim.amount())
                .put("paid", claim.paid())
                .put("forgiven", claim.forgiven())
                .put("left", claim.left())
                .put("consent", Json.slug(claim.consent()))
                .put("day", LocalDate.ofEpochDay(claim.day()).toString())
                .put("secret", claim.secret());
    }

    private static ObjectNode terms(ClaimKey key, Rent rent) {
        return Json.object()
                .put("account", AccountName.of(key.party()))
                .put("name", rent.name())
                .put("ceiling", rent.ceiling())
                .put("stated", rent.isStated())
                .put("collecting", Json.slug(rent.collecting()))
                .put(
                        "unconfirmedFrom",
                        rent.isStated() || rent.isOver() || rent.collecting() != Rent.Collecting.HELD
                                ? null
                                : Months.named(Math.max(rent.firmMonths(), rent.nextMonth()))
                                        .toString())
                .set(
                        "steps",
                        Json.array(
                                rent.steps(),
                                step -> Json.object()
                                        .put(
                                                "from",
                                                LocalDate.ofEpochDay(step.day()).toString())
                                        .put("amount", step.amount())));
    }

    private static ObjectNode ofAccount(long account, Object value) {
        ObjectNode json = Json.object().put("account", AccountName.of(account));
        return switch (value) {
            case Enum<?> role -> json.put("role", Json.slug(role));
            case PublicKey key -> json.put("namedBy", key.toString());
            case CreditLine line -> json.put("creditLimit", line.limit()).put("backed", line.backed());
            case Listing listing -> json.put("role", listing.isBan() ? "banned" : "invited");
            default -> json;
        };
    }

    private static ObjectNode account(Account account) {
        ObjectNode roles = Json.object();
        account.roles().bySpace().forEach((space, role) -> roles.put(space.toString(), Json.slug(role)));
        return Json.object()
                .put("key", account.key().toString())
                .put("extended", account.extended().isPresent())
                .put("coop", account.coop())
                .put("steward", account.steward())
                .put("frozen", account.frozen())
                .put("closed", account.isClosed())
                .put("balance", account.balance())
                .put("creditLimit", account.creditLimit())
                .put("nextNumber", account.used().next())
                .put("chain", Json.hex(account.lines()::encode))
                .set("usage", usage(account.usage()))
                .set("roles", roles);
    }

    /** The newest line first. */
    static ObjectNode of(LinePage page) {
        var lines = new ArrayList<StatementLine>();
        LineChain end = page.walk(lines::add);
        return Json.object()
                .put("chain", Json.hex(end::encode))
                .put("before", page.before().isEmpty() ? null : Json.hex(page.before()::encode))
                .set("lines", Json.array(lines.reversed(), JsonRecords::line))
                .put("proof", Json.hex(page::encode));
    }

    static ObjectNode line(StatementLine line) {
        ObjectNode json = Json.object()
                .put("position", line.position())
                .put("time", Json.time(line.timeMillis()))
                .put("outcome", Json.slug(line.verdict()))
                .put("flow", Json.slug(line.flow()))
                .put("change", line.change());
        if (line.number() != StatementLine.NOT_SIGNED) {
            json.put("number", line.number());
        }
        return line.flow() == StatementLine.Flow.NONE
                ? json
                : json.put("counterparty", AccountName.of(line.counterparty()))
                        .put("amount", line.amount())
                        .put("reference", line.reference());
    }

    private static ObjectNode coop(Coop coop) {
        Coop.Heaviest heaviest = coop.heaviest();
        ObjectNode json = Json.object()
                .put("creditCeiling", coop.backing().ceiling())
                .put("creditBacked", coop.backing().backed())
                .set("budget", budget(coop.budget()))
                .set(
                        "usage",
                        usage(coop.usage())
                                .put("posts", coop.unarchived().postBytes())
                                .put("history", coop.unarchived().historyBytes()));
        return heaviest.percent() == 0
                ? json
                : json.set(
                        "heaviest",
                        Json.object()
                                .put("account", AccountName.of(heaviest.account()))
                                .put("quota", heaviest.quota().slug())
                                .put("percent", heaviest.percent())
                                .put("time", Json.time(heaviest.timeMillis())));
    }

    private static ObjectNode budget(Budget budget) {
        return Json.object()
                .put("weight", budget.weight())
                .put("memory", budget.memory().bytes())
                .put("posts", budget.posts().bytes())
                .put("history", budget.history().bytes())
                .set("business", limit(budget.business()))
                .set("personal", limit(budget.personal()));
    }

    private static ObjectNode limit(Limit limit) {
        return Json.object().put("bytes", limit.bytes()).put("refillPerHour", limit.refillBytesPerHour());
    }

    private static ObjectNode usage(Usage usage) {
        ObjectNode json = Json.object().put("time", Json.time(usage.timeMillis()));
        Quota.OF_ACCOUNT.forEach(quota -> json.put(quota.slug(), usage.of(quota)));
        return json;
    }

    private static ObjectNode space(Space space) {
        return Json.object()
                .put("name", space.name())
                .put("open", space.open())
                .put("closed", space.secrecy().isPresent())
                .put("members", space.members())
                .put("admins", space.admins())
                .put("posts", space.posts())
                .put("newestPost", postNumber(space.newestPost()));
    }

    private static ObjectNode post(WholePost whole) {
        Post post = whole.post();
        return Json.object()
                .put("number", whole.number())
                .put("space", post.space())
                .put("author", post.author() == Post.NOBODY ? "" : AccountName.of(post.author()))
                .put("time", Json.time(post.timeMillis()))
                .put("previous", postNumber(post.previous()))
                .put("erased", whole.isErased())
                .put("text", new String(whole.text(), UTF_8));
    }

    private static @Nullable Long postNumber(long number) {
        return number == Post.NONE ? null : number;
    }

    private static ObjectNode governance(Governance governance) {
        return Json.object()
                .set("roster", of(governance.roster()))
                .put("supply", governance.supply())
                .set("proposals", Json.array(governance.proposals(), JsonRecords::proposal))
                .set("convictions", Json.array(governance.convictions(), JsonRecords::conviction))
                .set("archives", archives(governance.archives(), governance.roster()));
    }

    private static ObjectNode council(CouncilState council) {
        return governance(council.governance())
                .set(
                        "cards",
                        Json.array(
                                council.details().cards(),
                                card -> Json.object()
                                        .put("seat", card.seat())
                                        .put("name", card.name())
                                        .put("contact", card.contact())))
                .set(
                        "proposals",
                        Json.array(
                                council.proposals(),
                                proposal -> proposal(proposal)
                                        .set(
                                                "byProxy",
                                                Json.array(
                                                        council.castByProxy(proposal),
                                                        vote -> Json.object()
                                                                .put("seat", vote.seat())
                                                                .put("holder", vote.holder())
                                                                .put("countsFrom", Json.time(vote.dueMillis()))))))
                .set(
                        "proxies",
                        Json.array(
                                council.details().proxies(),
                                proxy -> Json.object()
                                        .put("seat", proxy.seat())
                                        .put("holder", proxy.holder())
                                        .put("waitSeconds", proxy.waitSeconds())));
    }

    private static ObjectNode archives(Archives archives, Roster roster) {
        return Json.object()
                .put("required", archives.required())
                .set("released", reach(archives.released()))
                .set(
                        "listed",
                        Json.array(
                                archives.listed(),
                                archive -> Json.object()
                                        .put("account", AccountName.of(archive.account()))
                                        .put("address", archive.address())
                                        .set("attested", reach(archive.attested()))));
    }

    private static ObjectNode reach(Reach reach) {
        return Json.object().put("height", reach.height()).put("pages", reach.pages());
    }

    private static ObjectNode seat(Seat seat) {
        return Json.object()
                .put("id", seat.id())
                .put("address", seat.address())
                .put("nodeKey", seat.nodeKey().toString())
                .put("blockKey", seat.blockKey().toString())
                .put("operatorKey", seat.operatorKey().toString());
    }

    private static ObjectNode proposal(Proposal proposal) {
        return Json.object()
                .put("number", proposal.number())
                .put("proposer", proposal.proposer())
                .put("time", Json.time(proposal.timeMillis()))
                .set("change", change(proposal.change()))
                .set("approvers", Json.array(proposal.approvers(), JsonNodeFactory.instance::numberNode));
    }

    private static ObjectNode change(Change change) {
        return switch (change) {
            case Change.Bundle bundle ->
                Json.object()
                        .put("reason", bundle.reason())
                        .set("changes", Json.array(bundle.parts(), JsonRecords::change));
            case Change.Admit admit ->
                Json.object().set("admit", seat(admit.candidate().seat()));
            case Change.Replace replace ->
                Json.object().set("replace", seat(replace.candidate().seat()));
            case Change.Upgrade upgrade ->
                Json.object().put("version", upgrade.version()).put("deadline", Json.time(upgrade.deadlineMillis()));
            case Change.Remove remove -> Json.object().put("remove", remove.seat());
            case Change.SetArchive set ->
                Json.object().put("account", AccountName.of(set.account())).put("address", set.address());
            case Change.RequireArchives(int count) -> Json.object().put("count", count);
            case Change.ReleaseHistory _ -> Json.object();
            case Change.SetBudget set -> Json.object().put("coop", set.coop()).set("budget", budget(set.budget()));
            case Change.SetCeiling set ->
                Json.object()
                        .put("creditCeiling", set.ceiling())
                        .set("coops", Json.array(set.coops(), JsonNodeFactory.instance::numberNode));
            case Change.ScaleBudgets scale ->
                Json.object().put("quota", scale.quota().slug()).put("percent", scale.percent());
            case Change.Issue issue ->
                Json.object().put("issue", issue.amount()).put("to", AccountName.of(issue.recipient()));
            case Change.SetFrozen set ->
                Json.object().put(set.frozen() ? "freeze" : "unfreeze", AccountName.of(set.account()));
        };
    }

    private static ObjectNode conviction(Governance.Conviction conviction) {
        return Json.object()
                .put("seat", conviction.seat())
                .put("nodeKey", conviction.nodeKey().toString())
                .put("height", conviction.height());
    }
}
