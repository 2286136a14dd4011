package coop.tidewater.lab.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Reports and records as JSON. It has no infinity, so that is written as 1e999, which parsers read as infinity. */
public final class ReportJson {
    private static final int DECIMAL_PLACES = 3;
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule()
                    .addSerializer(double.class, new Measurement())
                    .addSerializer(Double.class, new Measurement()))
            .build();

    private static final class Measurement extends ValueSerializer<Double> {
        @Override
        public void serialize(Double value, JsonGenerator out, SerializationContext context) {
            out.writeNumber(
                    value.isInfinite()
                            ? "1e999"
                            : BigDecimal.valueOf(value)
                                    .setScale(DECIMAL_PLACES, RoundingMode.HALF_UP)
                                    .toPlainString());
        }
    }

    private ReportJson() {}

    public static String write(Object value) {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    }

    public static JsonNode tree(Object value) {
        return MAPPER.readTree(write(value));
    }

    public static ShareRecord readRecord(String json) {
        return MAPPER.readValue(json, ShareRecord.class);
    }
}
