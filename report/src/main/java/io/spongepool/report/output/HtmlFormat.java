package io.spongepool.report.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spongepool.report.summary.Report;
import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.Objects;

/** The report as one HTML file, whose script renders the embedded JSON. */
public final class HtmlFormat {
    private HtmlFormat() {}

    public static String formatReport(Report report, ZoneId zone) throws IOException {
        // Only '<' can end a script element or start a comment in it, and JSON has it only inside strings.
        String json = JsonFormat.formatReport(report).replace("<", "\\u003c");
        // The JSON goes in last, because users' text in it may contain a placeholder.
        return readResource("report.html")
                .replace("/*STYLE*/", readResource("report.css"))
                .replace("/*SCRIPT*/", readResource("report.js"))
                .replace("/*ZONE*/", zone.getId())
                .replace("/*REPORT*/", json);
    }

    private static String readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(HtmlFormat.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), UTF_8);
        }
    }
}
