package io.spongepool.report.log;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.function.BiConsumer;

/** Parses the {@code history.txt} of Tez's default logging service: one timeline entity per line, ended by U+0001. */
final class TezJsonParser extends TezEventParser {
    TezJsonParser(BiConsumer<String, Task> taskConsumer) {
        super(taskConsumer);
    }

    @Override
    void parseFile(LineInput input) throws IOException {
        parseLines(input, line -> parseEntity(JSON.readTree(new LenientUtf8Reader(line))));
    }

    private void parseEntity(JsonNode entity) {
        for (JsonNode event : entity.path("events")) {
            handleEvent(new Event(
                    event.path("eventtype").asText(),
                    event.path("ts").asLong(),
                    entity.path("entity").asText(),
                    entity.at("/primaryfilters/dagName").asText(),
                    findRelatedEntity(entity, "user"),
                    findRelatedEntity(entity, "nodeId"),
                    entity.at("/otherinfo/status").asText(),
                    entity.at("/otherinfo/counters")));
        }
    }

    private static String findRelatedEntity(JsonNode entity, String type) {
        return entity.path("relatedEntities")
                .valueStream()
                .filter(related -> related.path("entitytype").asText().equals(type))
                .map(related -> related.path("entity").asText())
                .findFirst()
                .orElse("");
    }
}
