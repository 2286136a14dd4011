package coop.tidewater.cli.user;

import coop.tidewater.node.api.json.Json;
import coop.tidewater.protocol.block.BlockHeader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Stands in for a command's output under {@code --json}, and prints one object. Lists are printed as they come, since they may not fit in
 * memory. Whatever is printed to it as words goes into {@code text}, so nothing that a command says is lost.
 */
public final class JsonOutput extends PrintWriter {
    /** It is then the same in every locale, and nobody's text can move a terminal's cursor. */
    private static final JsonMapper ASCII =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    private final PrintWriter target;
    private final ObjectNode fields = Json.object();
    private @Nullable BlockHeader asOf;
    private String beforeField = "{";
    private String beforeItem = "";
    private boolean isInList;

    public JsonOutput(PrintWriter target) {
        super(new StringWriter());
        this.target = target;
    }

    synchronized void add(Consumer<ObjectNode> facts) {
        facts.accept(fields);
    }

    synchronized void dateBy(BlockHeader block) {
        asOf = block;
    }

    synchronized void beginList(String name) {
        beginField(name);
        target.print('[');
        isInList = true;
        beforeItem = "";
    }

    synchronized void addItem(Consumer<ObjectNode> facts) {
        if (!isInList) {
            throw new IllegalStateException("an item belongs in a list");
        }
        ObjectNode item = Json.object();
        facts.accept(item);
        target.print(beforeItem + "\n" + ASCII.writeValueAsString(item));
        beforeItem = ",";
    }

    private void beginField(String name) {
        target.print((isInList ? "]" : "") + beforeField + "\n" + ASCII.writeValueAsString(name) + ": ");
        beforeField = ",";
        isInList = false;
    }

    /** After a failure the lists may not be whole. It says whether all was written. */
    public synchronized boolean finish(@Nullable String failure) {
        if (asOf != null) {
            fields.putObject("asOf").put("position", asOf.position()).put("time", Json.time(asOf.timeMillis()));
        }
        out.toString().lines().forEach(fields.putArray("text")::add);
        if (failure != null) {
            fields.put("error", failure);
        }
        for (var field : fields.properties()) {
            beginField(field.getKey());
            JsonNode value = field.getValue();
            target.print(ASCII.writeValueAsString(value));
        }
        target.println("\n}");
        return !target.checkError() && !System.out.checkError();
    }
}
